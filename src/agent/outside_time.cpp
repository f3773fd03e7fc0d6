#include "agent/outside_time.h"

#include <algorithm>
#include <utility>

#include "clock/page/epoch.h"

namespace cotime::guest {
namespace {

// A shorter gap is added at once, so that the total rises during an outage too.
constexpr Nanos kLongestUncheckedGap = std::chrono::seconds{3};

}  // namespace

Nanos OutsideTime::most_passed(const std::optional<Fix>& now) const {
  if (!now || !last_ || !clock::names_timescale(last_->epoch, now->epoch)) return kUnbounded;
  return now->time < last_->time ? kUnbounded : now->time - last_->time;  // Or it is on another timescale.
}

void OutsideTime::book(records::GuestReport& report, Nanos outside, Nanos gap,
                       const std::optional<Fix>& now) {
  if (now) {
    const Nanos most = most_passed(now);
    const Nanos booked = std::exchange(report.booked_since_paired, {}) + gap;
    const Nanos room = most == kUnbounded ? Nanos{} : std::max(most - booked, Nanos::zero());
    report.outside_synced += outside + std::min(std::exchange(report.unbooked, {}), room);
    last_ = now;
  } else if (gap > kLongestUncheckedGap) {
    report.unbooked += outside;
  } else {
    report.outside_synced += outside;
    report.booked_since_paired += gap;
  }
}

void OutsideTime::follow_timescale(std::uint64_t from, std::uint64_t epoch, Nanos step) {
  if (last_ && clock::names_timescale(last_->epoch, from)) last_ = {epoch, last_->time + step};
}

}  // namespace cotime::guest
