#include "candidates.h"

#include <algorithm>
#include <deque>
#include <limits>

#include "sync/estimator.h"
#include "sync/kalman.h"
#include "sync/settings.h"

namespace cotime::sync::experiment {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

struct Point {
  RawTime at;
  Interval offset;
};

// The round's best edge in each direction, carried to one moment. Every rival gets this much help.
Point best_edges(std::span<const Bracket> round, double frequency) {
  Point point{round.front().received, {-kInfinity, kInfinity}};
  for (const Bracket& bracket : round) {
    point.offset = point.offset.intersect({bracket.offset.low + frequency * real(point.at - bracket.received),
                                           bracket.offset.high + frequency * real(point.at - bracket.sent)});
  }
  return point;
}

// The control: linuxptp's gains for hardware stamps at 128 Hz, after 0.37 s has given the frequency.
class Pi : public Candidate {
 public:
  StateEstimate update(std::span<const Bracket> round, const Proved& /*proved*/) override {
    const Point point = best_edges(round, integral_);
    const double error = point.offset.middle() - state_.offset_at(point.at);
    if (++rounds_ <= kFrequencyRounds) {
      if (rounds_ == 1) first_ = point;
      if (rounds_ > 1)
        integral_ = (point.offset.middle() - first_.offset.middle()) / real(point.at - first_.at);
      return state_ = {point.at, point.offset.middle(), integral_};
    }
    integral_ += kIntegral * error;
    return state_ = {point.at, state_.offset_at(point.at), integral_ + kProportional * error};
  }

 private:
  static constexpr int kFrequencyRounds = 48;
  static constexpr double kProportional = 3.0 * kPpb;
  static constexpr double kIntegral = 0.0431 * kPpb;

  int rounds_ = 0;
  Point first_{};
  double integral_ = 0;
  StateEstimate state_;
};

// The base of those that fit a line to the last rounds.
class Windowed : public Candidate {
 public:
  explicit Windowed(std::size_t rounds) : rounds_(rounds) {}

  StateEstimate update(std::span<const Bracket> round, const Proved& proved) final {
    window_.push_back(best_edges(round, state_.frequency));
    if (window_.size() > rounds_) window_.pop_front();
    const Point& last = window_.back();
    return state_ =
               window_.size() == 1 ? StateEstimate{last.at, last.offset.middle(), 0} : fit(window_, proved);
  }

 private:
  [[nodiscard]] virtual StateEstimate fit(const std::deque<Point>& window, const Proved& proved) const = 0;

  std::size_t rounds_;
  std::deque<Point> window_;
  StateEstimate state_;
};

// Least squares on the midpoints, each weighted down by how far its round trip exceeds the window's least.
class Regression : public Windowed {
  using Windowed::Windowed;

  [[nodiscard]] StateEstimate fit(const std::deque<Point>& window, const Proved& /*proved*/) const override {
    double least = kInfinity;
    for (const Point& point : window) least = std::min(least, point.offset.width());
    const Point& last = window.back();
    double total = 0;
    double times = 0;
    double offsets = 0;
    double squares = 0;
    double products = 0;
    for (const Point& point : window) {
      const double deviation = 30 + (point.offset.width() - least) / 2;
      const double weight = 1 / (deviation * deviation);
      const double time = real(point.at - last.at);
      const double offset = point.offset.middle() - last.offset.middle();
      total += weight;
      times += weight * time;
      offsets += weight * offset;
      squares += weight * time * time;
      products += weight * time * offset;
    }
    const double frequency = (total * products - times * offsets) / (total * squares - times * times);
    return {last.at, last.offset.middle() + (offsets - frequency * times) / total, frequency};
  }
};

// The line with the widest margin to the upper edges above it and the lower edges below it.
class EdgeFit : public Windowed {
  using Windowed::Windowed;

  // The margin is concave in the frequency, and the two edges that limit it show which way it grows.
  [[nodiscard]] StateEstimate fit(const std::deque<Point>& window, const Proved& proved) const override {
    const RawTime now = window.back().at;
    Interval frequencies = proved.frequency;
    Interval margin;
    for (int halving = 0; halving < 16; ++halving) {
      margin = {-kInfinity, kInfinity};
      RawTime low_at{};
      RawTime high_at{};
      for (const Point& point : window) {
        const double carried = frequencies.middle() * real(now - point.at);
        if (point.offset.low + carried > margin.low) low_at = point.at;
        if (point.offset.high + carried < margin.high) high_at = point.at;
        margin = margin.intersect({point.offset.low + carried, point.offset.high + carried});
      }
      if (low_at == high_at) break;
      (high_at < low_at ? frequencies.low : frequencies.high) = frequencies.middle();
    }
    return {now, margin.middle(), frequencies.middle()};
  }
};

// The product's filter alone, on each round's midpoint, weighted by the excess of its round trip.
class PlainKalman : public Candidate {
 public:
  StateEstimate update(std::span<const Bracket> round, const Proved& /*proved*/) override {
    const Point point = best_edges(round, kalman_.state().frequency);
    if (least_ == kInfinity) kalman_.start({point.at, point.offset.middle(), 0}, 1e12, 1e-8);
    least_ = std::min(least_ + 5, point.offset.width());
    const double excess = (point.offset.width() - least_) / 2;
    kalman_.advance(point.at);
    kalman_.update(point.offset.middle() - kalman_.state().offset, 2500 + excess * excess);
    return kalman_.state();
  }

 private:
  double least_ = kInfinity;
  Kalman kalman_;
};

class Product : public Candidate {
 public:
  StateEstimate update(std::span<const Bracket> round, const Proved& proved) override {
    for (const Bracket& bracket : round) estimator_.add(estimator_.delays_of(bracket));
    estimator_.end_round(proved, kDefaultPeriod);
    return estimator_.state();
  }

 private:
  Estimator estimator_;
};

}  // namespace

std::vector<Entry> candidates() {
  return {{"PI", [] { return std::make_unique<Pi>(); }},
          {"regression", [] { return std::make_unique<Regression>(192); }},
          {"edge fit", [] { return std::make_unique<EdgeFit>(192); }},
          {"plain Kalman", [] { return std::make_unique<PlainKalman>(); }},
          {"product", [] { return std::make_unique<Product>(); }}};
}

}  // namespace cotime::sync::experiment
