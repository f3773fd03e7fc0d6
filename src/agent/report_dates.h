// Keeps the dates of the report's dropouts and wrong stretch right when the reference steps, or the clock
// goes over to another timescale. UTC is all that two timescales have in common, so it carries the dates from
// one to the next. No I/O and no clock.
#pragma once

#include <optional>

#include "protocol/records/dating.h"
#include "protocol/records/guest_report.h"

namespace cotime::guest {

class ReportDates {
 public:
  using UtcOffset = records::UtcOffset;
  using BeforeAlarm = records::BeforeAlarm;
  using Saved = records::Dating;

  [[nodiscard]] Saved save(std::uint64_t agent_id) const;
  void restore(const Saved& saved, bool same_counter);

  [[nodiscard]] const std::optional<UtcOffset>& utc() const { return utc_; }
  [[nodiscard]] bool awaits_end_of_alarm() const { return before_alarm_.has_value(); }

  // How much later the times are under `utc` than under the last offset.
  [[nodiscard]] Nanos step_to(const UtcOffset& utc) const { return utc_.value_or(utc).offset - utc.offset; }
  void note_utc(records::GuestReport& report, const UtcOffset& utc);

  // Call this when a dropout has begun at `counter` because the reference broke.
  void note_alarm(RawTime counter);
  // Call this if the counter may have jumped, since it can then no longer measure that dropout.
  void forget_alarm() { before_alarm_.reset(); }

  // Ends the newest dropout if it is open. `ended` and `counter` are the same moment.
  void end_dropout(records::GuestReport& report, HostTime ended, RawTime counter);

  // Call this when the clock has moved to a timescale whose times are later by `step`.
  void shift(records::GuestReport& report, Nanos step);

 private:
  std::optional<UtcOffset> utc_;
  std::optional<BeforeAlarm> before_alarm_;
  Nanos moved_since_utc_{};  // How far shift() has moved the dates since `utc_` was noted.
};

// Pulls the report's dates back to `now` at the latest. A clock that had jumped ahead gave dates that lie in
// the future once it has been set back.
void keep_dates_before(records::GuestReport& report, HostTime now);

}  // namespace cotime::guest
