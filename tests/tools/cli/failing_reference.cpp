// Preloaded into the daemon: its reference cannot be read while the first byte of $REFERENCE_SWITCH is set.
#include <dlfcn.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <ctime>

#include "common/platform/mapping.h"

namespace {

using cotime::platform::Mapping;

// Never unmapped, since the daemon's threads read the time until the very end.
const Mapping* const kSwitch = new Mapping(std::getenv("REFERENCE_SWITCH"), cotime::platform::Access::kRead);

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  if (clock != CLOCK_MONOTONIC_RAW || kSwitch == nullptr || kSwitch->as<std::atomic<char>>() == 0)
    return real(clock, time);
  errno = ENODEV;
  return -1;
}
