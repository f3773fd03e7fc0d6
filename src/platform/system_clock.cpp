#include "platform/system_clock.h"

#include <ctime>

namespace cotime::platform {
namespace {

Nanos read(clockid_t clock) {
  timespec time{};
  static_cast<void>(::clock_gettime(clock, &time));  // Both clocks always exist.
  return std::chrono::seconds{time.tv_sec} + Nanos{time.tv_nsec};
}

}  // namespace

Nanos SystemClock::utc() const { return read(CLOCK_REALTIME); }
Nanos SystemClock::tai() const { return read(CLOCK_TAI); }

SystemClock::Discipline SystemClock::discipline() const {
  Discipline result{};  // With no mode set, the call only reads.
  result.state = ::adjtimex(&result.values);
  return result;
}

}  // namespace cotime::platform
