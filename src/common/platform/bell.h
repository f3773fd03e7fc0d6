// A word of shared memory that never changes. One thread sleeps on it, and whoever maps it can end that
// sleep.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace cotime::platform {

struct Bell {
  const void* word = nullptr;  // Null for a bell that nobody can ring.
  std::uint32_t value = 0;

  // True if a ring ended the sleep. If the word is gone or has another value, it sleeps for the whole time.
  [[nodiscard]] bool sleep_for(Nanos time) const;

  // A ring is lost unless the thread is asleep just then. This makes a system call, and may change errno.
  void ring() const noexcept;
};

}  // namespace cotime::platform
