#include "servo/sync/world.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace cotime::sync::rig {

void World::advance(Nanos span) {
  const Nanos step = std::max<Nanos>(std::chrono::milliseconds{4}, span / 10'000);
  for (; span > Nanos{}; span -= step) {
    const Nanos part = std::min(span, step);
    walked_ppm_ += normal(walk_ppb * 1e-3 * std::sqrt(static_cast<double>(part.count()) * 1e-9));
    varying_ppm_ = walked_ppm_ + wander(elapsed());
    tick(part);
  }
}

ptp::Sample World::exchange(Path path) {
  const auto travel = [&](const Delay& delay) {
    tick(Nanos{std::llround(delay(*this, path))});
    if (stall_share > 0 && chance(stall_share / 2)) advance(seconds(uniform(2e-3, 8e-3)));
  };
  ptp::Sample sample{.path = path, .t3 = raw_};
  travel(to_host);
  sample.t4 = reference_;
  tick(Nanos{150});
  sample.t1 = reference_;
  travel(to_guest);
  sample.t2 = raw_;
  tick(Nanos{150});
  return sample;
}

// The standard's distributions differ between libraries, and a seed should replay anywhere.
double World::uniform(double low, double high) {
  return low + (high - low) * static_cast<double>(random_() >> 11U) * 0x1p-53;
}

double World::exponential(double mean) { return -mean * std::log(1 - uniform(0, 1)); }

double World::normal(double deviation) {
  const double radius = std::sqrt(exponential(2));
  return deviation * radius * std::cos(uniform(0, 2 * std::numbers::pi));
}

void World::tick(Nanos span) {
  uptime_ += span;
  reference_ += span;
  raw_fraction_ += static_cast<double>(span.count()) * (ppm + varying_ppm_) * 1e-6;
  const double whole = std::floor(raw_fraction_);
  raw_ += span + Nanos{static_cast<std::int64_t>(whole)};
  raw_fraction_ -= whole;
}

}  // namespace cotime::sync::rig
