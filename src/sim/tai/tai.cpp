// Preloaded into cotime's programs when the reference is `tai`. Their CLOCK_TAI becomes the simulator's
// truth, CLOCK_MONOTONIC_RAW, which this machine's time daemon cannot steer or step.
#include <dlfcn.h>

#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  return real(clock == CLOCK_TAI ? CLOCK_MONOTONIC_RAW : clock, time);
}
