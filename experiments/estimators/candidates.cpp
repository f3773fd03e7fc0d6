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
  Interval lead;
};

// The round's best edge in each direction, carried to one moment. Every rival gets this much help.
Point best_edges(std::span<const Bracket> round, double drift) {
  Point point{round.front().received, {-kInfinity, kInfinity}};
  for (const Bracket& bracket : round) {
    point.lead = point.lead.intersect({bracket.lead.low + drift * real(point.at - bracket.received),
                                       bracket.lead.high + drift * real(point.at - bracket.sent)});
  }
  return point;
}

// The control: linuxptp's gains for hardware stamps at 128 Hz, after 0.37 s has given the frequency.
class Pi : public Candidate {
 public:
  Track update(std::span<const Bracket> round, const Proved& /*proved*/) override {
    const Point point = best_edges(round, integral_);
    const double error = point.lead.middle() - track_.lead_at(point.at);
    if (++rounds_ <= kFrequencyRounds) {
      if (rounds_ == 1) first_ = point;
      if (rounds_ > 1) integral_ = (point.lead.middle() - first_.lead.middle()) / real(point.at - first_.at);
      return track_ = {point.at, point.lead.middle(), integral_};
    }
    integral_ += kIntegral * error;
    return track_ = {point.at, track_.lead_at(point.at), integral_ + kProportional * error};
  }

 private:
  static constexpr int kFrequencyRounds = 48;
  static constexpr double kProportional = 3.0 * kPpb;
  static constexpr double kIntegral = 0.0431 * kPpb;

  int rounds_ = 0;
  Point first_{};
  double integral_ = 0;
  Track track_;
};

// The base of those that fit a line to the last rounds.
class Windowed : public Candidate {
 public:
  explicit Windowed(std::size_t rounds) : rounds_(rounds) {}

  Track update(std::span<const Bracket> round, const Proved& proved) final {
    window_.push_back(best_edges(round, track_.drift));
    if (window_.size() > rounds_) window_.pop_front();
    const Point& last = window_.back();
    return track_ = window_.size() == 1 ? Track{last.at, last.lead.middle(), 0} : fit(window_, proved);
  }

 private:
  [[nodiscard]] virtual Track fit(const std::deque<Point>& window, const Proved& proved) const = 0;

  std::size_t rounds_;
  std::deque<Point> window_;
  Track track_;
};

// Least squares on the midpoints, each weighted down by how far its round trip exceeds the window's least.
class Regression : public Windowed {
  using Windowed::Windowed;

  [[nodiscard]] Track fit(const std::deque<Point>& window, const Proved& /*proved*/) const override {
    double least = kInfinity;
    for (const Point& point : window) least = std::min(least, point.lead.width());
    const Point& last = window.back();
    double total = 0;
    double times = 0;
    double leads = 0;
    double squares = 0;
    double products = 0;
    for (const Point& point : window) {
      const double deviation = 30 + (point.lead.width() - least) / 2;
      const double weight = 1 / (deviation * deviation);
      const double time = real(point.at - last.at);
      const double lead = point.lead.middle() - last.lead.middle();
      total += weight;
      times += weight * time;
      leads += weight * lead;
      squares += weight * time * time;
      products += weight * time * lead;
    }
    const double drift = (total * products - times * leads) / (total * squares - times * times);
    return {last.at, last.lead.middle() + (leads - drift * times) / total, drift};
  }
};

// The line with the widest margin to the upper edges above it and the lower edges below it.
class EdgeFit : public Windowed {
  using Windowed::Windowed;

  // The margin is concave in the drift, and the two edges that limit it show which way it grows.
  [[nodiscard]] Track fit(const std::deque<Point>& window, const Proved& proved) const override {
    const RawTime now = window.back().at;
    Interval drifts = proved.drift;
    Interval margin;
    for (int halving = 0; halving < 16; ++halving) {
      margin = {-kInfinity, kInfinity};
      RawTime low_at{};
      RawTime high_at{};
      for (const Point& point : window) {
        const double carried = drifts.middle() * real(now - point.at);
        if (point.lead.low + carried > margin.low) low_at = point.at;
        if (point.lead.high + carried < margin.high) high_at = point.at;
        margin = margin.intersect({point.lead.low + carried, point.lead.high + carried});
      }
      if (low_at == high_at) break;
      (high_at < low_at ? drifts.low : drifts.high) = drifts.middle();
    }
    return {now, margin.middle(), drifts.middle()};
  }
};

// The product's filter alone, on each round's midpoint, weighted by the excess of its round trip.
class PlainKalman : public Candidate {
 public:
  Track update(std::span<const Bracket> round, const Proved& /*proved*/) override {
    const Point point = best_edges(round, kalman_.track().drift);
    if (least_ == kInfinity) kalman_.start({point.at, point.lead.middle(), 0}, 1e12, 1e-8);
    least_ = std::min(least_ + 5, point.lead.width());
    const double excess = (point.lead.width() - least_) / 2;
    kalman_.advance(point.at);
    kalman_.update(point.lead.middle() - kalman_.track().lead, 2500 + excess * excess);
    return kalman_.track();
  }

 private:
  double least_ = kInfinity;
  Kalman kalman_;
};

class Product : public Candidate {
 public:
  Track update(std::span<const Bracket> round, const Proved& proved) override {
    for (const Bracket& bracket : round) estimator_.add(estimator_.delays_of(bracket));
    estimator_.end_round(proved);
    return estimator_.track();
  }

 private:
  Estimator estimator_{Settings{}.period};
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
