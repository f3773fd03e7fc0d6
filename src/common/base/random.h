// Numbers that nobody can guess, from the kernel.
#pragma once

#include <unistd.h>

#include <cstdint>
#include <cstdlib>

namespace cotime {

[[nodiscard]] inline std::uint64_t random_word() {
  std::uint64_t word = 0;
  if (::getentropy(&word, sizeof word) != 0) std::abort();  // Only a sandbox that forbids it can cause this.
  return word;
}

}  // namespace cotime
