#include "sim/judge/provable.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

namespace cotime::sim {
namespace {

// Seconds on the guest's counter, and nanoseconds of offset. So a slope is in ppb.
struct Point {
  double x = 0;
  double y = 0;
};

double slope(const Point& from, const Point& to) { return (to.y - from.y) / (to.x - from.x); }

// The upper convex hull of points that come from left to right.
class Hull {
 public:
  void add(const Point& point) {
    while (points_.size() > 1 &&
           slope(points_[points_.size() - 2], points_.back()) <= slope(points_.back(), point))
      points_.pop_back();
    points_.push_back(point);
  }

  // The least slope from any point so far to one further right. Requires a point.
  [[nodiscard]] double least_slope_to(const Point& point) const {
    std::size_t first = 0;
    for (std::size_t last = points_.size() - 1; first < last;) {
      const std::size_t middle = (first + last) / 2;
      if (slope(points_[middle], point) > slope(points_[middle + 1], point)) {
        first = middle + 1;
      } else {
        last = middle;
      }
    }
    return slope(points_[first], point);
  }

 private:
  std::vector<Point> points_;
};

// An upper limit on the offset and on its frequency. The lower limit is another, with every sign turned.
struct Side {
  double offset = 0;
  double frequency = 0;
  Hull
      opposite;  // The other side's past limits, less ramp x x^2 / 2, which makes the best of them a tangent.
};

// The proof since one fresh start.
class Corridor {
 public:
  Corridor(const sync::Envelope& envelope, const Burst& first)
      : most_(envelope.max_ppm * 1e3),
        step_(envelope.step_ppm * 1e3),
        ramp_(envelope.ramp_ppm_per_s * 1e3),
        origin_(first.low),
        upper_{HUGE_VAL, most_, {}},
        lower_{HUGE_VAL, most_, {}} {}

  // False on a contradiction.
  [[nodiscard]] bool add(const Burst& burst) {
    const double x = in_seconds(burst.low.counter - origin_.counter);
    const bool is_first = upper_.offset == HUGE_VAL;
    if (!is_first && x <= x_) return false;
    for (Side* side : {&upper_, &lower_}) age(*side, x - x_);
    x_ = x;
    const double apart = in_seconds(burst.low.counter - burst.high.counter);
    const double moved = std::max(upper_.frequency * apart, -lower_.frequency * apart);
    upper_.offset = std::min(upper_.offset, from_origin(burst.high) + moved);
    lower_.offset = std::min(lower_.offset, -from_origin(burst.low));
    if (!is_first) {
      for (Side* side : {&upper_, &lower_}) narrow(*side);
    }
    upper_.opposite.add(bent(-lower_.offset));
    lower_.opposite.add(bent(-upper_.offset));
    return width() >= 0 && growth() >= 0;
  }

  [[nodiscard]] double width() const { return upper_.offset + lower_.offset; }
  [[nodiscard]] double growth() const { return upper_.frequency + lower_.frequency; }
  [[nodiscard]] double ramp() const { return ramp_; }

 private:
  [[nodiscard]] double from_origin(const OffsetLimit& limit) const {
    return static_cast<double>((limit.offset - origin_.offset).count());
  }
  [[nodiscard]] Point bent(double offset) const { return {x_, offset - ramp_ * x_ * x_ / 2}; }

  void age(Side& side, double span) const {
    side.offset += (side.frequency + ramp_ * span / 2) * span;
    side.frequency = std::min(side.frequency + ramp_ * span, most_);
  }
  void narrow(Side& side) const {
    side.frequency =
        std::min(side.frequency, side.opposite.least_slope_to(bent(side.offset)) + ramp_ * x_ + step_);
  }

  double most_;
  double step_;
  double ramp_;
  OffsetLimit origin_;
  double x_ = 0;
  Side upper_;
  Side lower_;
};

}  // namespace

Provable::Provable(const GuestSetup& setup, const ExchangeLog& exchanges, const Timeline& timeline) {
  sync::Settings settings = setup.agent_settings();
  settings.envelope.step_ppm += 2 * setup.steering_ppm;  // From one end of the limit to the other.
  const SpanSet boots = timeline.of({Cause::kBoot, Cause::kRogue});
  intervals_.reserve(exchanges.bursts.size());
  std::optional<Corridor> corridor;
  bool shared = setup.trusts_shared();
  Nanos previous{0};
  for (Burst burst : exchanges.bursts) {
    const Span since{std::exchange(previous, burst.at), burst.at};
    if (boots.touches(since)) shared = setup.trusts_shared();
    if (timeline.fresh_starts().touches(since)) corridor.reset();
    if (timeline.disruptions().touches(since)) continue;  // It may have stamps from both sides.
    burst.low.offset += setup.floor_to_guest;
    burst.high.offset -= setup.floor_to_host;
    if (!corridor) corridor.emplace(shared ? setup.trusted_envelope() : settings.envelope, burst);
    if (!corridor->add(burst)) {
      corridor.reset();
      shared = false;
      intervals_.push_back({burst.at, Nanos::min()});
      continue;
    }
    const auto next = timeline.fresh_starts().touching({burst.at, Nanos::max()});
    const Nanos trusted_until = shared ? burst.at + settings.max_unchecked : Nanos::max();
    intervals_.push_back({burst.at, std::min(trusted_until, next.empty() ? Nanos::max() : next.front().at),
                          static_cast<float>(corridor->width()), static_cast<float>(corridor->growth()),
                          static_cast<float>(corridor->ramp())});
  }
}

bool Provable::Interval::holds_at(Nanos time, Nanos limit) const {
  const double age = in_seconds(time - at);
  return time < valid_until && width_ns + (growth_ppb + ramp_ppb_per_s * age) * age <= 2 * real(limit);
}

bool Provable::holds(Nanos known, Nanos time, Nanos limit) const {
  const auto next = std::ranges::upper_bound(intervals_, known, {}, &Interval::at);
  return next != intervals_.begin() && std::prev(next)->holds_at(time, limit);
}

SpanSet Provable::lasting(Nanos margin) const {
  std::vector<Span> spans;
  for (std::size_t i = 0; i + 1 < intervals_.size(); ++i) {
    const Interval& interval = intervals_[i];
    const Span span{interval.at, intervals_[i + 1].at};
    if (!interval.holds_at(span.at + margin) || !interval.holds_at(span.until)) continue;
    if (spans.empty() || spans.back().until != span.at) spans.push_back(span);
    spans.back().until = span.until;
  }
  return SpanSet(std::move(spans));
}

}  // namespace cotime::sim
