// Most of the error after 30 s of silence is the oscillator's own walk, which no clock can foresee. So the
// worst of five seeds says more about the seeds than about the clock, and clocks are compared on the same
// runs:
//
//   oracle      knows the exact offset and frequency when the server falls silent
//   regression  works as the tuned chrony does, on each round's first exchange
#include "silence.h"

#include <algorithm>
#include <array>
#include <boost/math/statistics/linear_regression.hpp>
#include <cmath>
#include <future>
#include <vector>

#include "servo/sync/rig.h"

namespace cotime::sync::rig {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kGroups = 100;
constexpr std::size_t kSeedsInGroup = 5;
constexpr std::size_t kWorkers = 4;
constexpr std::int64_t kMeasuredChronyNs = 213;

enum Clock : std::uint8_t { kCotime, kOracle, kRegression, kClocks };
constexpr std::array<const char*, kClocks> kNames{"cotime", "oracle", "regression"};
using Errors = std::array<std::int64_t, kClocks>;

Nanos round_trip(const ptp::Sample& sample) { return (sample.t2 - sample.t3) - (sample.t1 - sample.t4); }

// Least squares through the last 64 of the quickest tenth: chrony's `maxdelayquant 0.1 minsamples 64`.
// Offsets are relative to `origin`.
StateEstimate regression_at(RawTime now, HostTime origin, const std::vector<ptp::Sample>& samples) {
  constexpr std::size_t kKept = 64;
  std::vector<std::int64_t> round_trips(samples.size());
  std::ranges::transform(samples, round_trips.begin(),
                         [](const ptp::Sample& sample) { return round_trip(sample).count(); });
  const Nanos longest{quantile(round_trips, 0.1)};
  std::vector<double> times;
  std::vector<double> offsets;
  for (auto sample = samples.rbegin(); sample != samples.rend() && times.size() < kKept; ++sample) {
    if (round_trip(*sample) > longest) continue;
    times.push_back(real((sample->t2 - now) + (sample->t3 - now)) / 2);
    offsets.push_back(real((sample->t1 - origin) + (sample->t4 - origin)) / 2 - times.back());
  }
  const auto [offset, frequency] = boost::math::statistics::simple_ordinary_least_squares(times, offsets);
  return {now, offset, frequency};
}

Errors one_run(std::uint64_t seed, std::size_t exchanges) {
  Rig rig(seed);
  rig.exchanges = exchanges;
  std::vector<ptp::Sample> firsts;
  std::size_t seen = 0;
  rig.on_sample = [&](const ptp::Sample& sample) {
    if (seen++ % exchanges == 0) firsts.push_back(sample);
  };
  rig.run(60);

  const RawTime start = rig.world.raw();
  const HostTime origin = rig.world.reference();
  const StateEstimate oracle{start, 0, reciprocal_error(rig.world.present_ppm() * kPpm)};
  const StateEstimate regression = regression_at(start, origin, firsts);
  Errors worst{};
  for (int step = 0; step < 120; ++step) {
    rig.run_without_daemon(0.25);
    const RawTime now = rig.world.raw();
    const double offset = real((rig.world.reference() - origin) - (now - start));
    const Errors errors{rig.error(), std::llround(oracle.offset_at(now) - offset),
                        std::llround(regression.offset_at(now) - offset)};
    for (std::size_t clock = 0; clock < kClocks; ++clock)
      worst[clock] = std::max(worst[clock], std::abs(errors[clock]));
  }
  return worst;
}

Json distribution(const std::vector<Errors>& runs, std::size_t clock) {
  std::vector<std::int64_t> groups(kGroups);
  double squares = 0;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    groups[i / kSeedsInGroup] = std::max(groups[i / kSeedsInGroup], runs[i][clock]);
    squares += std::pow(runs[i][clock], 2);
  }
  return {{"first_group_ns", groups.front()},
          {"p10_ns", quantile(groups, 0.1)},
          {"median_ns", quantile(groups, 0.5)},
          {"p90_ns", quantile(groups, 0.9)},
          {"groups_within_measured_chrony",
           std::ranges::count_if(groups, [](std::int64_t worst) { return worst <= kMeasuredChronyNs; })},
          {"rms_of_seeds_ns", std::round(10 * std::sqrt(squares / static_cast<double>(runs.size()))) / 10}};
}

}  // namespace

Json compare_through_silence(std::size_t exchanges) {
  std::vector<Errors> runs(kGroups * kSeedsInGroup);
  std::array<std::future<void>, kWorkers> workers;
  for (std::size_t worker = 0; worker < kWorkers; ++worker) {
    workers[worker] = std::async(std::launch::async, [&, worker] {
      for (std::size_t i = worker; i < runs.size(); i += kWorkers) runs[i] = one_run(i + 1, exchanges);
    });
  }
  for (auto& worker : workers) worker.get();
  Json result{{"groups", kGroups}};
  for (std::size_t clock = 0; clock < kClocks; ++clock) result[kNames[clock]] = distribution(runs, clock);
  return result;
}

}  // namespace cotime::sync::rig
