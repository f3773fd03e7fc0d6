// Estimates for a shared oscillator, on drawn paths in virtual time: lines with weights of several
// steepnesses, and the own oscillator's filter. Each path is calm for 20 s, and then gains up to 4 us of
// hidden delay.
//
//   compare_line_fits [FIRST SEED]
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <string>

#include "steepness.h"
#include "sync/rig.h"

namespace cotime::sync::rig {
namespace {

constexpr std::array kSteepnesses{0, 2, 4, 5, 8, 12};
constexpr std::size_t kCandidates = kSteepnesses.size() + 1;
constexpr double kCalmSeconds = 20;

void draw_path(World& world) {
  world.walk_ppb = 0;
  world.ppm = world.uniform(-80, 80);
  const double base = world.uniform(50, 250);
  const double jitter = std::exp(world.uniform(3, 7));
  const double ramp = std::exp(world.uniform(3, 12));  // Nanoseconds a second.
  const double direction = world.uniform(0, 3);
  const auto delay = [&](bool congested) {
    return [=, mean = jitter * world.uniform(0.7, 1.4)](World& now, Path) {
      const double hidden = std::clamp((now.elapsed() - kCalmSeconds) * ramp, 0.0, 4000.0);
      return base + now.exponential(mean) + (congested ? hidden : 0);
    };
  };
  world.to_host = delay(direction < 2);
  world.to_guest = delay(direction > 1);
}

// The worst error of each candidate: from 5 s to 20 s, and in the 40 s after.
std::array<std::array<std::int64_t, kCandidates>, 2> try_path(std::uint64_t seed) {
  const Nanos period{seed % 2 == 0 ? 7'812'500 : 125'000'000};
  Rig rig(seed, {.period = period});
  draw_path(rig.world);
  const Nanos origin = offset_between(rig.world.reference(), rig.world.raw());
  std::array<LineFit, kSteepnesses.size()> fits;
  std::array<std::array<std::int64_t, kCandidates>, 2> worst{};
  std::optional<Delays> round;
  RawTime began{};
  rig.on_sample = [&](const ptp::Sample& sample) {
    if (sample.t3 - began > std::chrono::milliseconds{1}) {
      for (std::size_t i = 0; round && i < fits.size(); ++i)
        fits[i].add(began, -round->asymmetry(), experiment::as_if(round->round_trip(), kSteepnesses[i]));
      round.reset();
      began = sample.t3;
    }
    round = least_of(round, {real(offset_between(sample.t4, sample.t3) - origin),
                             -real(offset_between(sample.t1, sample.t2) - origin)});
  };
  while (rig.world.elapsed() < kCalmSeconds + 40) {
    rig.run(0.125);
    const double truth = real(offset_between(rig.world.reference(), rig.world.raw()) - origin);
    auto& phase = worst.at(rig.world.elapsed() < kCalmSeconds ? 0 : 1);
    const bool settled = rig.world.elapsed() > 5;
    for (std::size_t i = 0; i < fits.size(); ++i) {
      const auto line = fits[i].at(rig.world.raw());
      if (settled && line)
        phase[i] = std::max<std::int64_t>(phase[i], std::llround(std::abs(line->offset - truth)));
    }
    if (settled) phase.back() = std::max(phase.back(), std::abs(rig.error()));
  }
  return worst;
}

}  // namespace
}  // namespace cotime::sync::rig

int main(int argc, char** argv) try {
  using namespace cotime::sync::rig;
  const std::uint64_t first = argc > 1 ? std::stoull(argv[1]) : 0;
  std::array<std::array<std::vector<std::int64_t>, kCandidates>, 2> errors;
  for (std::uint64_t seed = first; seed < first + 200; ++seed) {
    const auto worst = try_path(seed);
    for (std::size_t i = 0; i < 2 * kCandidates; ++i) errors[i % 2][i / 2].push_back(worst[i % 2][i / 2]);
  }
  fmt::print("worst error in ns; median and 90th percentile of 200 paths\n{:16}{:>12}{:>12}\n", "", "calm",
             "congested");
  for (std::size_t i = 0; i < kCandidates; ++i) {
    fmt::print("{:16}",
               i < kSteepnesses.size() ? fmt::format("steepness {}", kSteepnesses[i]) : "own filter");
    for (const auto& phase : errors) fmt::print("{:6}{:6}", quantile(phase[i], 0.5), quantile(phase[i], 0.9));
    fmt::print("\n");
  }
} catch (const std::exception&) {
  return 2;
}
