#include "common/platform/system_clock.h"

#include <cerrno>

#include "common/base/kernel_clocks.h"
#include "common/base/shortfalls.h"

namespace cotime::platform {

Nanos SystemClock::utc() const { return utc_now(); }
Nanos SystemClock::tai() const { return read_clock(CLOCK_TAI); }

SystemClock::Setting SystemClock::setting() const {
  const Nanos before = read_clock(CLOCK_BOOTTIME);
  const Nanos now = utc();
  const auto tai_offset = std::chrono::round<std::chrono::seconds>(tai() - now);
  return {now - read_clock(CLOCK_BOOTTIME), now - before, tai_offset};
}

SystemClock::Discipline SystemClock::discipline() const {
  Discipline result{};  // With no mode set, the call only reads.
  result.state = ::adjtimex(&result.values);
  note_shortfall(Shortfall::kSystemClock, result.state < 0 ? errno : 0);
  return result;
}

}  // namespace cotime::platform
