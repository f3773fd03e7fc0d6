// Words that no two callers share, for code that may make no system call. They are not secret.
#pragma once

#include <sched.h>

#include <cstdint>

#include "common/platform/counter.h"

namespace cotime::platform {

// No two processes are on one core in the same tick. The address tells threads and virtual cores apart.
[[nodiscard]] inline std::uint64_t nonce() {
  const auto mixed = [](std::uint64_t word) {
    word = (word ^ word >> 32U) * 0xBF58'476D'1CE4'E5B9U;
    return (word ^ word >> 29U) * 0x94D0'49BB'1331'11EBU;
  };
  const int core = ::sched_getcpu();
  const std::uint64_t place = mixed(reinterpret_cast<std::uintptr_t>(&core)) + static_cast<unsigned>(core);
  return mixed(mixed(place) + ordered_ticks());
}

}  // namespace cotime::platform
