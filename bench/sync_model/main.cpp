// The synchronizer, with its default settings, in virtual time on the model that chrony and ptp4l were
// measured on under clknetsim: 128 Hz, +50 ppm, a walk of 1 ppb per root second, and each way 300 ns plus an
// exponential of mean 100 ns. Each figure is the worst of 5 seeds over seconds 60 to 180. Prints JSON.
//
// The peers made one exchange a round and cotime makes eight, so both are reported.
#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <iostream>
#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "servo/sync/rig.h"
#include "silence.h"

namespace cotime::sync::rig {
namespace {

using Json = nlohmann::ordered_json;
using Script = std::function<Tally(Rig&)>;  // Takes over at second 60.

constexpr int kSeeds = 5;

double in_seconds(Nanos span) { return std::chrono::duration<double>(span).count(); }

Json worst_of_seeds(std::size_t exchanges, const Script& script) {
  std::int64_t error = 0;
  Nanos wrong{};
  Nanos settled{};
  int broken = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    Rig rig(seed);
    rig.exchanges = exchanges;
    rig.run(60);
    const Tally tally = script(rig);
    error = std::max(error, tally.worst());
    wrong = std::max(wrong, tally.synced_while_wrong);
    settled = std::max(settled, tally.within_1us_after);
    broken += tally.broken();
  }
  return {{"worst_error_ns", error},
          {"synced_while_wrong_s", in_seconds(wrong)},
          {"within_1us_after_s", in_seconds(settled)},
          {"broken_promises", broken}};
}

// `shape` gives the hidden delay, by the seconds since it began.
Script hidden(World::Delay World::* direction, const std::function<double(double)>& shape) {
  return [=](Rig& rig) {
    rig.world.*direction = [shape, usual = rig.world.*direction](World& world, Path path) {
      return usual(world, path) + shape(world.elapsed() - 60);
    };
    return rig.run(120);
  };
}

double square_wave(double time) { return std::fmod(time, 40) < 20 ? 4000 : 0; }

std::function<double(double)> ramps(double rise_s) {
  return [rise_s](double time) {
    const double phase = std::fmod(time, 40);
    return 4000 * std::clamp(std::min(phase, 20 + rise_s - phase) / rise_s, 0.0, 1.0);
  };
}

Json rows(std::size_t exchanges) {
  const auto row = [&](const Script& script) { return worst_of_seeds(exchanges, script); };
  return {{"calm", row([](Rig& rig) { return rig.run(120); })},
          {"stalls", row([](Rig& rig) {
             rig.world.stall_share = 0.001;
             return rig.run(120);
           })},
          {"hidden_square_to_host", row(hidden(&World::to_host, square_wave))},
          {"hidden_square_to_guest", row(hidden(&World::to_guest, square_wave))},
          {"hidden_5s_ramps_to_host", row(hidden(&World::to_host, ramps(5)))},
          {"hidden_5s_ramps_to_guest", row(hidden(&World::to_guest, ramps(5)))},
          {"hidden_20s_ramps_to_host", row(hidden(&World::to_host, ramps(20)))},
          {"silent_30s", row([](Rig& rig) { return rig.run_without_daemon(30); })},
          {"frozen_30s", row([](Rig& rig) {
             rig.freeze(30);
             return rig.run(90);
           })}};
}

// Real time, on samples made beforehand.
double nanoseconds_per_round() {
  constexpr std::size_t kRounds = 100'000;
  constexpr std::size_t kExchanges = 8;
  const Settings settings;
  World world(1);
  std::vector<ptp::Sample> samples;
  for (std::size_t i = 0; i < kRounds * kExchanges; ++i) {
    if (i % kExchanges == 0) world.advance(settings.period);
    samples.push_back(world.exchange(Path::kLane));
  }
  Synchronizer synchronizer(settings);
  clock::ClockModel model;
  const auto start = std::chrono::steady_clock::now();
  for (std::size_t i = 0; i < samples.size(); ++i) {
    synchronizer.observe(samples[i]);
    if (i % kExchanges == kExchanges - 1) model = synchronizer.steer(model, samples[i].t2 + Nanos{1000});
  }
  return real(std::chrono::steady_clock::now() - start) / kRounds;
}

int run() {
  const Json result{{"time", "virtual"},
                    {"eight_exchanges_a_round", rows(8)},
                    {"one_exchange_a_round", rows(1)},
                    {"silent_30s_over_seeds",
                     {{"eight_exchanges_a_round", compare_through_silence(8)},
                      {"one_exchange_a_round", compare_through_silence(1)}}},
                    {"real_cpu_ns_per_round", nanoseconds_per_round()}};
  std::cout << result.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::sync::rig

int main() { return cotime::exit_code_of("bench_sync_model", cotime::sync::rig::run); }
