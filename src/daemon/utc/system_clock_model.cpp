#include "daemon/utc/system_clock_model.h"

#include <algorithm>
#include <cmath>

#include "daemon/reference/reference.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;
using records::SteeringLimit;

// Twice what spread-spectrum clocking calls for. A faster rate is a slew, which must end, so it keeps no
// limit.
constexpr double kSteadiestPpm = 10'000;

constexpr Nanos kLongestHoldDown = 1h;

constexpr Nanos kLongestKernelTick = 10ms;

Nanos rounded_up(double nanoseconds) { return Nanos{static_cast<std::int64_t>(std::ceil(nanoseconds))}; }

bool ends_a_month(std::chrono::sys_days midnight) {
  return std::chrono::year_month_day{midnight}.day() == std::chrono::day{1};
}

}  // namespace

records::Calendar calendar_of(const platform::SystemClock::Discipline& discipline) {
  const timex& values = discipline.values;
  records::Calendar calendar;
  if (discipline.state < 0) return calendar;
  calendar.tai_offset = std::chrono::seconds{values.tai};

  // The flag stays up after the leap, until the time daemon lowers it. The state tells the two apart, but an
  // unsynchronized kernel hides its state.
  const std::chrono::sys_seconds now{std::chrono::seconds{values.time.tv_sec}};
  const auto midnight = std::chrono::floor<std::chrono::days>(now) + std::chrono::days{1};
  const bool over = discipline.state == TIME_OOP || discipline.state == TIME_WAIT ||
                    (discipline.state == TIME_ERROR && !ends_a_month(midnight));
  if ((values.status & (STA_INS | STA_DEL)) != 0 && !over) {
    calendar.leap = (values.status & STA_INS) != 0 ? 1s : -1s;
    calendar.leap_at = midnight.time_since_epoch();
  }
  return calendar;
}

// The flag may be lowered within the repeated second, which an unsynchronized kernel then hides.
bool may_leap_today(const platform::SystemClock::Discipline& discipline) {
  const std::chrono::sys_seconds now{std::chrono::seconds{discipline.values.time.tv_sec}};
  if ((discipline.values.status & (STA_INS | STA_DEL)) != 0) return true;
  if (discipline.state != TIME_ERROR) return discipline.state != TIME_OK;
  return ends_a_month(std::chrono::floor<std::chrono::days>(now) + std::chrono::days{1});
}

SystemClockModel::SystemClockModel(std::optional<double> steering_limit_ppm)
    : limit_ppm_(steering_limit_ppm) {
  translation_.limit = limit_ppm_ ? SteeringLimit::kInForce : SteeringLimit::kNone;
  translation_.steering_limit_ppm = limit_ppm_.value_or(0);
}

void SystemClockModel::inherit(const records::Translation& last, platform::SystemClock::Setting setting) {
  translation_.steps = last.steps;
  translation_.breaches = last.breaches;
  leap_in_doubt_ = (last.segment.flags & records::Segment::kLeapInDoubt) != 0;
  setting_ = setting;
}

void SystemClockModel::note(platform::SystemClock::Setting setting) {
  // Such a reading was held up, and its offset of TAI may be wrong.
  if (setting.most - setting.least > kSamplePeriod) return;
  const auto agrees = [&](Nanos leap) {
    return std::max(setting.least + leap - setting_->most, setting_->least - setting.most - leap).count() <=
           std::lround(2 * kResolutionNs);
  };
  // A leap second moves UTC alone, and a correction of the offset moves TAI alone.
  just_set_ = setting_ && !agrees(0s) && !agrees(setting.tai_offset - setting_->tai_offset);
  translation_.steps += just_set_ ? 1 : 0;
  leap_in_doubt_ |= just_set_;
  setting_ = setting;
}

bool SystemClockModel::add(const SystemClockSample& sample, const KernelReport& kernel,
                           std::uint64_t timescale) {
  const Nanos half = (sample.after - sample.before) / 2;
  const HostTime at = sample.before + half;
  follow_reference(at, timescale);
  translation_.standing = kernel.word.standing;
  if (kernel.awaits_first_steps && limit_ppm_) translation_.limit = SteeringLimit::kSuspended;

  if (may_be_either_side_of_a_leap(sample, kernel)) return false;
  const bool tai_is_continuous = follow_calendar(sample, kernel.calendar);
  const std::uint64_t doubt = doubt_of_leap(sample);
  // A leap second must not look like a step, so it is taken out of UTC first.
  const Nanos even = sample.utc + (sample.tai_offset - calendar_.tai_offset);
  const OffsetAt point{at, even - at.time_since_epoch(), real(half) * (1 + kKernelSteering) + kResolutionNs};

  const bool is_first = !last_;
  if (is_first) {
    restart_proof(point);
    begin_after_break(point);
  } else {
    add_after_last(point, tai_is_continuous, kernel.broke_limit);
  }
  last_ = point;

  records::Segment& segment = translation_.segment;
  if (sample.settable) segment.flags |= records::Segment::kSettable;
  segment.flags = (segment.flags & ~records::Segment::kLeapInDoubt) | doubt;
  const bool has_served_hold_down =
      translation_.limit == SteeringLimit::kSuspended && at - kept_since_ >= hold_down_;
  if (has_served_hold_down && !kernel.awaits_first_steps) translation_.limit = SteeringLimit::kInForce;
  bound_future(point);
  return !is_first;
}

// The last sample is no use if the reference has a new timescale, or has gone back. Some of its times may
// then come twice. A new region has no history that would show that, so it must be remembered here as well.
void SystemClockModel::follow_reference(HostTime at, std::uint64_t timescale) {
  records::Segment& segment = translation_.segment;
  if (segment.timescale != timescale) {
    last_.reset();
    passed_twice_ = set_back_ > 0ns ? at + std::exchange(set_back_, {}) : HostTime{};
    segment.timescale = timescale;
    return;
  }
  if (last_ && at <= last_->at) last_.reset();
  if (at < segment.until) passed_twice_ = std::max(passed_twice_, segment.until + records::kLongestUnwatched);
}

// Joins the point to the last one, unless something may have happened between them that no line can bound.
void SystemClockModel::add_after_last(const OffsetAt& point, bool tai_is_continuous, bool broke_limit) {
  const double hidden = hidden_step(point);
  const bool was_only_steered = check_steering(point, broke_limit);
  const bool was_watched = point.at - last_->at <= records::kLongestUnwatched;
  if (!tai_is_continuous || !was_only_steered || !was_watched) return begin_after_break(point);

  if (translation_.segment.calendar == calendar_ && extend_segment(point, hidden)) return;
  // The new segment starts at the last point, so that no time is left uncovered.
  open_segment(*last_);
  static_cast<void>(extend_segment(point, hidden));  // Any two points lie on a line.
}

// False if the clock has been stepped since the last sample, or has broken a limit that readers relied on.
bool SystemClockModel::check_steering(const OffsetAt& point, bool broke_limit) {
  const double most_steered = kKernelSteering * real(point.at - last_->at) + point.error + last_->error;
  const bool stepped = std::abs(real(point.offset - last_->offset)) > most_steered;
  // The proof takes the point even while the limit is suspended, since it must show when that can end.
  if (keeps_limit(point, broke_limit)) return !stepped;
  if (!limit_in_force()) {
    hold_down_ = std::max(hold_down_, kLimitSpan);
    return !stepped;
  }
  note_breach(point.at);
  // A step breaks the limit too, but says nothing of how the clock is steered. So it is not counted here.
  if (!stepped && !just_set_) ++translation_.breaches;
  return false;
}

// Opens a segment that claims nothing of the time before `point`.
void SystemClockModel::begin_after_break(const OffsetAt& point) {
  translation_.segment.unbroken_since = std::max(point.at, passed_twice_);
  open_segment(point);
}

bool SystemClockModel::break_off() {
  if (!last_) return false;
  last_.reset();
  translation_.segment.edge_error = kUnbounded;
  return true;
}

// A correction of the TAI offset can look like the leap. It is told apart by coming before midnight.
bool SystemClockModel::has_leapt(const SystemClockSample& sample) const {
  if (!last_ || calendar_.leap == 0s || sample.tai_offset != calendar_.tai_offset + calendar_.leap)
    return false;
  const Nanos steered = rounded_up(kKernelSteering * real(sample.after - last_->at) + last_->error);
  const Nanos latest_unstepped = sample.after.time_since_epoch() + last_->offset + steered;
  return std::min(sample.utc + calendar_.leap, latest_unstepped) >= calendar_.instant();
}

std::uint64_t SystemClockModel::doubt_of_leap(const SystemClockSample& sample) {
  leap_in_doubt_ = leap_in_doubt_ && calendar_.leap != 0s && !has_leapt(sample);
  return leap_in_doubt_ ? records::Segment::kLeapInDoubt : 0;
}

bool SystemClockModel::leap_is_due(const SystemClockSample& sample) const {
  return calendar_.leap != 0s && sample.tai_offset == calendar_.tai_offset &&
         sample.utc >= calendar_.instant();
}

bool SystemClockModel::may_be_either_side_of_a_leap(const SystemClockSample& sample,
                                                    const KernelReport& kernel) const {
  // A day's last second may come twice, and only an earlier sample tells which time this is.
  if (!last_ && kernel.may_leap != 0 && sample.utc % 24h >= 24h - 1s) return true;
  // The kernel applies a leap at its next tick. Until then, a sample cannot tell whether it will.
  return leap_is_due(sample) && sample.utc < calendar_.instant() + kLongestKernelTick;
}

// False if the TAI offset has changed by anything but the announced leap, or that leap has not come.
bool SystemClockModel::follow_calendar(const SystemClockSample& sample, const records::Calendar& announced) {
  if (has_leapt(sample)) {
    // The leap stays in the calendar until no segment to come can hold a repeated second.
    if (last_->at.time_since_epoch() + last_->offset > calendar_.leap_at + 2s) {
      last_->offset -= calendar_.leap;
      proof_origin_ -= calendar_.leap;
      calendar_ = {sample.tai_offset};
    }
    return true;
  }
  // A step makes the kernel forget the leap, but it goes on announcing one until the flag is lowered.
  leap_cancelled_ = leap_is_due(sample) || (leap_cancelled_ && announced.leap != 0s);
  const bool continuous = sample.tai_offset == calendar_.tai_offset && !leap_is_due(sample);
  if (!continuous) calendar_ = {sample.tai_offset};
  // The report was not taken with the sample, and may be from the other side of a leap.
  if (announced.tai_offset == sample.tai_offset && !leap_cancelled_) calendar_ = announced;
  return continuous;
}

sync::Bracket SystemClockModel::bracket_of(const OffsetAt& point) const {
  const double offset = real(point.offset - proof_origin_);
  const RawTime at = raw_time(ns(point.at));  // Here the reference plays the counter's part.
  return {at, at, {offset - point.error, offset + point.error}};
}

void SystemClockModel::restart_proof(const OffsetAt& point) {
  const double limit = limit_ppm_.value_or(0);
  proof_.restart({kSteadiestPpm, limit, limit / std::chrono::duration<double>(kLimitSpan).count()}, 0);
  proof_origin_ = point.offset;
  proof_.begin(bracket_of(point));
  static_cast<void>(proof_.end_round());  // One sample contradicts nothing.
  kept_since_ = point.at;
}

bool SystemClockModel::keeps_limit(const OffsetAt& point, bool broke_limit) {
  if (!limit_ppm_ || (!broke_limit && proof_.add(bracket_of(point)) && proof_.end_round())) return true;
  restart_proof(point);
  return false;
}

// The largest step since the last sample that would pass for steering. Call it before the proof takes
// `point`.
double SystemClockModel::hidden_step(const OffsetAt& point) const {
  if (!limit_in_force()) return 0;  // The kernel's limit covers it.
  const double gap = real(point.at - last_->at);
  const sync::Interval rates = proof_.at(raw_time(ns(point.at))).frequency;
  return rates.farthest_from(real(point.offset - last_->offset) / gap) * gap;
}

// Each breach doubles the time for which the limit must be kept before it is relied on again. So a limit that
// is simply wrong misleads readers ever more rarely.
void SystemClockModel::note_breach(HostTime now) {
  translation_.limit = SteeringLimit::kSuspended;
  hold_down_ = std::clamp(hold_down_ * 2, kLimitSpan, kLongestHoldDown);
  kept_since_ = now;
}

bool SystemClockModel::limit_in_force() const { return translation_.limit == SteeringLimit::kInForce; }

// It keeps the rate of the segment before, until it has a second sample.
void SystemClockModel::open_segment(const OffsetAt& start) {
  start_ = start;
  rates_ = {-1, 1};
  records::Segment& segment = translation_.segment;
  segment.from = segment.until = start.at;
  segment.offset = start.offset;
  segment.error = rounded_up(start.error);
  segment.calendar = calendar_;
  segment.flags = last_ ? 0 : records::Segment::kFirst;
}

// The line may miss a sample by one sample's error. Allowing for the start's as well would double the true
// error under gentle steering, and is not needed: the system clock is read near the middle of its bracket.
bool SystemClockModel::extend_segment(const OffsetAt& point, double hidden_step) {
  records::Segment& segment = translation_.segment;
  const double span = real(point.at - start_.at);
  const double rise = real(point.offset - start_.offset);
  const double miss = std::max(point.error, start_.error);
  const sync::Interval rates = rates_.intersect({(rise - miss) / span, (rise + miss) / span});

  // Between two samples the clock strays from their chord by less than the gap times half the range of its
  // rate.
  const double gap = real(std::max(point.at - segment.until, kSamplePeriod));
  const double stray = limit_in_force() ? *limit_ppm_ * sync::kPpm * (1 + gap / real(kLimitSpan)) * gap / 2
                                        : kKernelSteering * gap;
  const Nanos error = rounded_up(std::max(2 * std::max(miss, last_->error) + stray, hidden_step));

  // One bound serves the whole segment, so a much better or worse stretch of time gets one of its own.
  const bool alike =
      segment.until == segment.from || (error <= 2 * segment.error && segment.error <= 4 * error);
  if (rates.empty() || !alike) return false;
  rates_ = rates;
  segment.until = point.at;
  segment.rate = rates.middle();
  segment.error = std::max(segment.error, error);
  return true;
}

void SystemClockModel::bound_future(const OffsetAt& point) {
  records::Segment& segment = translation_.segment;
  const double miss = real(point.offset - start_.offset) - segment.rate * real(point.at - start_.at);
  segment.edge_error = rounded_up(std::abs(miss) + point.error);
  const sync::Proved& proved = proof_.latest();
  const sync::Interval rates =
      limit_in_force() ? proved.frequency : sync::Interval{-kKernelSteering, kKernelSteering};
  segment.rate_error = rates.farthest_from(segment.rate);
  segment.drift = limit_in_force() ? proved.drift : 0;
}

}  // namespace cotime::host
