#include "library/api/course.h"

#include "clock/page/epoch.h"

namespace cotime::clock {

Course Course::of(const records::Translation& translation, Scale scale) {
  const records::Segment& segment = translation.segment;
  const records::Calendar& calendar = segment.calendar;
  Course course;
  if (!in_range(ns(segment.from)) || !in_range(ns(segment.until)) || !(std::abs(segment.rate) < 1) ||
      (scale == Scale::kTai && !knows_tai(calendar)))
    return course;
  const Int128 even = even_time(segment, segment.until);
  const Int128 time = on_scale(scale, calendar, even);
  if (!in_range(time)) return course;
  course.timescale_ = segment.timescale;
  course.sampled_at_ = segment.until;
  course.time_ = static_cast<std::int64_t>(time);
  course.error_ = segment.edge_error == kUnbounded ? kNoLineBound : real(segment.edge_error);
  course.rate_ = segment.rate;
  course.rate_error_ = segment.rate_error;
  course.drift_ = segment.drift;
  if (scale == Scale::kUtc && !has_leapt(calendar, even)) {
    course.leap_at_ = calendar.instant().count();
    course.leap_ = Nanos{calendar.leap}.count();
    course.leap_in_doubt_ = segment.flags & records::Segment::kLeapInDoubt;
  }
  if (translation.limit == records::SteeringLimit::kInForce)
    course.limit_ppm_ = translation.steering_limit_ppm;
  return course;
}

Int128 Course::even_at(HostTime time) const {
  const Nanos age = time - sampled_at_;
  return Int128{time_} + age.count() + static_cast<std::int64_t>(rate_ * real(age));
}

Nanos Course::reach(Watch watch) const {
  return limit_ppm_ != kNoLimit && watch == Watch::kKept ? kLeastLeapNotice : records::kLongestUnwatched;
}

Course Course::followed_by(const std::optional<records::Translation>& latest, Scale scale) const {
  Course next = latest ? of(*latest, scale) : Course{};
  if (!latest || timescale_ == 0 || next.timescale_ != timescale_) {
    next.breaks_ = breaks_ + (timescale_ != 0 ? 1 : 0);
    return next;
  }
  // What happened while no daemon ran shows only against this line, and the widest bound that it gave then.
  const double age = std::abs(real(next.sampled_at_ - sampled_at_));
  const bool watched = latest->segment.unbroken_since <= sampled_at_;
  const double allowed = error_at(watched ? age : std::min(age, real(reach(Watch::kKept))));
  const double apart = std::abs(static_cast<double>(next.time_ - time_at(next.sampled_at_)));
  bool broken = error_ == kNoLineBound || apart > allowed + next.error_ + kRoundings ||
                (limit_ppm_ != kNoLimit && latest->limit == records::SteeringLimit::kSuspended);
  if (!broken && limit_ppm_ != kNoLimit && next.limit_ppm_ == limit_ppm_) {
    const double spread = rate_error_ + drift_ * age;
    const double least = std::max(rate_ - spread, next.rate_ - next.rate_error_);
    const double most = std::min(rate_ + spread, next.rate_ + next.rate_error_);
    broken = !(least <= most && least > -1 && most < 1);
    if (!broken) {
      next.rate_ = (least + most) / 2;
      next.rate_error_ = (most - least) / 2;
    }
  }
  next.breaks_ = breaks_by(next.sampled_at_) + (broken ? 1 : 0);
  return next;
}

cotime_reading Course::at(const cotime_reading& reading, Watch watch) const {
  const HostTime time = host_time(reading.time_ns);
  cotime_reading result = reading;
  if (timescale_ == 0 || reading.status == COTIME_UNSYNCED || !is_translatable(reading, timescale_) ||
      !in_range(reading.time_ns) || !in_range(even_at(time))) {
    result.disruptions += static_cast<std::uint32_t>(breaks_);
    return {0, COTIME_UNBOUNDED, COTIME_UNSYNCED, result.disruptions, reading.epoch};
  }
  result.disruptions += static_cast<std::uint32_t>(breaks_by(time));

  const auto uncertainty = static_cast<double>(reading.error_ns);
  const double age = real(time - sampled_at_) + uncertainty;
  double error = error_at(age) + uncertainty * (1 + std::abs(rate_));
  // The truth may lie on the other side of the leap.
  const auto past_leap = static_cast<double>(even_at(time) - leap_at_);
  if (leap_ != 0 && past_leap >= -error && (past_leap <= error || leap_in_doubt_ != 0))
    error += std::abs(static_cast<double>(leap_));
  return bounded(result, time_at(time), age >= 0 && age <= real(reach(watch)) ? error : kNoLineBound);
}

}  // namespace cotime::clock
