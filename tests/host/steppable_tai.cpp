// Preloaded into the daemon. Its CLOCK_TAI becomes CLOCK_MONOTONIC_RAW plus the 64-bit count of nanoseconds
// in the file $TAI_OFFSET, and cannot be read while that is negative. The machine's own clocks are untouched.
#include <dlfcn.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <ctime>

#include "platform/mapping.h"

namespace {

using cotime::platform::Mapping;

// Never unmapped, since the daemon reads the time until the very end.
const Mapping* const kOffset = new Mapping(std::getenv("TAI_OFFSET"), cotime::platform::Access::kRead);

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  if (clock != CLOCK_TAI) return real(clock, time);
  const std::int64_t offset = kOffset->as<std::atomic<std::int64_t>>();
  if (offset < 0) {
    errno = ENODEV;
    return -1;
  }
  real(CLOCK_MONOTONIC_RAW, time);
  const auto split = std::lldiv(time->tv_nsec + offset, 1'000'000'000);
  *time = {time->tv_sec + split.quot, split.rem};
  return 0;
}
