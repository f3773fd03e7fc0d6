// Preloaded into a daemon or its standby, to give it the system clock whose course is in the file
// $STEERED_CLOCK. The machine's own clock is untouched.
#include <dlfcn.h>
#include <sys/timex.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "cell/steered_clock.h"

namespace {

using cotime::bench::SteeredClock;

constexpr std::int64_t kSecond = 1'000'000'000;

const SteeredClock& steered() try {
  static const SteeredClock clock(std::getenv("STEERED_CLOCK"));
  return clock;
} catch (const std::exception& error) {
  static_cast<void>(std::fprintf(stderr, "bench_steered_host: %s\n", error.what()));
  std::abort();
}

int machines_clock(clockid_t clock, timespec* time) {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  return real(clock, time);
}

std::int64_t raw_ns() {
  timespec now{};
  machines_clock(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const bool is_a_date = clock == CLOCK_REALTIME || clock == CLOCK_TAI;
  if (!is_a_date && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME) return machines_clock(clock, time);
  const SteeredClock& mock = steered();
  const std::int64_t raw = raw_ns();
  std::int64_t now = mock.since_boot(raw);
  if (is_a_date) now = clock == CLOCK_TAI ? mock.tai(raw) : mock.utc(raw);
  *time = {now / kSecond, now % kSecond};
  return 0;
}

extern "C" int adjtimex(timex* values) noexcept {
  const std::int64_t raw = raw_ns();
  const bool follows = steered().has_grandmaster(raw);
  *values = {.maxerror = 250, .esterror = 1, .status = follows ? 0 : STA_UNSYNC};
  values->time.tv_sec = steered().utc(raw) / kSecond;
  values->tai = SteeredClock::kTaiOffsetS;
  return follows ? TIME_OK : TIME_ERROR;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
