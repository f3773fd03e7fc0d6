#include "agent/report_dates.h"

#include <algorithm>
#include <utility>

namespace cotime::guest {
namespace {

void shift_wrong_stretch(records::WrongStretches& wrong, Nanos step) {
  if (wrong.count == 0) return;
  wrong.from += step;
  wrong.until += step;
}

}  // namespace

ReportDates::Saved ReportDates::save(std::uint64_t agent_id) const {
  return {agent_id, utc_.value_or(UtcOffset{}), moved_since_utc_, before_alarm_.value_or(BeforeAlarm{})};
}

void ReportDates::restore(const Saved& saved, bool same_counter) {
  if (saved.utc == UtcOffset{}) return;
  utc_ = saved.utc;
  moved_since_utc_ = saved.moved_since_utc;
  if (saved.before_alarm != BeforeAlarm{} && same_counter) before_alarm_ = saved.before_alarm;
}

// The clock's step to a new timescale includes any pause for which the counter stood still. The dates must
// not move by that part, so it is taken out again.
void ReportDates::note_utc(records::GuestReport& report, const UtcOffset& utc) {
  if (utc_ && (utc_->timescale != utc.timescale || moved_since_utc_ != Nanos{})) {
    shift(report, std::min(step_to(utc) - moved_since_utc_, Nanos::zero()));
  } else if (before_alarm_) {
    shift_wrong_stretch(report.wrong, step_to(utc));
  }
  utc_ = utc;
  moved_since_utc_ = {};
}

void ReportDates::note_alarm(RawTime counter) {
  if (utc_) before_alarm_ = {counter, *utc_};
}

void ReportDates::end_dropout(records::GuestReport& report, HostTime ended, RawTime counter) {
  records::Dropout& last = report.history.numbered(report.dropouts);
  if (last.length != kUnbounded) return;
  last.length = std::max(ended - last.began, Nanos::zero());
  const auto before = std::exchange(before_alarm_, std::nullopt);
  if (!before || !utc_) return;
  // The counter may have stood in a suspend, so a step forward is left out only if UTC shows it too.
  const Nanos step = std::max(before->utc.offset - utc_->offset, Nanos::zero());
  last.length = std::max(counter - before->counter, last.length - step);
  last.began = ended - last.length;
}

void ReportDates::shift(records::GuestReport& report, Nanos step) {
  before_alarm_.reset();
  for (records::Dropout& dropout : report.history.recent) dropout.began += step;
  shift_wrong_stretch(report.wrong, step);
  moved_since_utc_ += step;
}

void keep_dates_before(records::GuestReport& report, HostTime now) {
  for (records::Dropout& dropout : report.history.recent) dropout.began = std::min(dropout.began, now);
  report.wrong.from = std::min(report.wrong.from, now);
  report.wrong.until = std::min(report.wrong.until, now);
}

}  // namespace cotime::guest
