// The whole synchronizer on delays that were recorded live, with drawn one-way delay laid over them.
//
//   compare_asymmetry SEED experiments/line_fit/recorded/*.txt
//
// experiments/line_fit/recorded.cpp describes the files. To compare another learner, build this against it.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <numbers>
#include <span>
#include <string>
#include <vector>

#include "sync/rig.h"

namespace cotime::sync::experiment {
namespace {

using rig::World;

struct Round {
  double second = 0;
  Delays least;
};
using Trace = std::vector<Round>;

enum class Overlay : std::uint8_t { kNone, kStep, kRamp, kAtFirst, kRampAndReboot };
constexpr std::array kOverlays{std::pair{Overlay::kNone, "as recorded"}, std::pair{Overlay::kStep, "a step"},
                               std::pair{Overlay::kRamp, "a ramp"},
                               std::pair{Overlay::kAtFirst, "only at first"},
                               std::pair{Overlay::kRampAndReboot, "ramp, reboot"}};

struct Guest {
  const char* name;
  bool shared;
  bool auto_rate;
};
constexpr std::array kGuests{Guest{"own", false, false}, Guest{"shared, 128 Hz", true, false},
                             Guest{"shared, auto", true, true}};

constexpr int kDraws = 120;
constexpr double kJudgedSeconds = 15;

std::vector<Trace> read_traces(std::span<char*> paths) {
  constexpr double kLeastSeconds = 10;
  std::vector<Trace> traces;
  for (const char* path : paths) {
    std::ifstream file(path);
    Round round;
    bool synced = false;
    for (double us = 0; file >> us >> round.least.to_host >> round.least.to_guest >> synced;) {
      round.second = us / 1e6;
      if (us == 0 || traces.empty()) traces.emplace_back();
      traces.back().push_back(round);
    }
  }
  std::erase_if(traces, [](const Trace& trace) { return trace.back().second < kLeastSeconds; });
  return traces;
}

// One guest's 90th percentile of error, in every status, from when the overlay has had its effect.
std::int64_t error_of(const Trace& trace, const Guest& guest, Overlay overlay, std::uint64_t seed) {
  World dice(seed);
  const double from = dice.uniform(5, 15);
  // With more, the clock leaves even a right estimate so as to stay SYNCED.
  const double most = overlay == Overlay::kNone ? 0 : dice.uniform(300, 700);
  const bool ramps = overlay == Overlay::kRamp || overlay == Overlay::kRampAndReboot;
  const double rising = ramps ? most / std::exp(dice.uniform(std::log(100), std::log(1000))) : 1e-9;
  const auto dirty = dice.chance(0.5) ? &Delays::to_host : &Delays::to_guest;
  double start = dice.uniform(0, trace.back().second);
  double booted = 0;

  const auto boot = [&] {
    rig::Rig rig(seed, {.auto_rate = guest.auto_rate});
    rig.assurances.shared_oscillator = guest.shared;
    rig.world.walk_ppb = guest.shared ? 0 : 2;
    rig.world.wander = [&guest, phase = dice.uniform(0, 1)](double time) {
      return guest.shared ? 0 : 0.2 * std::sin(2 * std::numbers::pi * (time / 40 + phase));
    };
    const auto delay = [&](double Delays::* direction) {
      return [&, direction](World& world, Path) {
        const double second = booted + world.elapsed();
        const auto round = std::ranges::lower_bound(trace, std::fmod(start + second, trace.back().second), {},
                                                    &Round::second);
        const double risen = std::clamp((second - from) / rising, 0.0, 1.0);
        const double hidden =
            direction == dirty ? most * (overlay == Overlay::kAtFirst ? 1 - risen : risen) : 0;
        return std::max(round->least.*direction, 0.0) + hidden + world.exponential(20);
      };
    };
    rig.world.to_host = delay(&Delays::to_host);
    rig.world.to_guest = delay(&Delays::to_guest);
    return rig;
  };

  rig::Rig rig = boot();
  rig.run(from + rising + 1);
  double judged = kJudgedSeconds;
  if (overlay == Overlay::kRampAndReboot) {
    rig.run(1);
    const Calibration saved = rig.synchronizer().diagnostics().calibration;
    booted = rig.world.elapsed();
    rig = boot();
    rig.synchronizer().adopt(saved);
    rig.run(1);
    judged = 3;
  }
  std::vector<std::int64_t> errors;
  for (const double end = rig.world.elapsed() + judged; rig.world.elapsed() < end;) {
    rig.run(0.05);
    errors.push_back(std::abs(rig.error()));
  }
  return rig::quantile(errors, 0.9);
}

}  // namespace
}  // namespace cotime::sync::experiment

int main(int argc, char** argv) try {
  using namespace cotime::sync::experiment;
  const std::span words(argv, argc);
  if (words.size() < 3) return 2;
  const std::uint64_t seed = std::stoull(words[1]);
  const std::vector<Trace> traces = read_traces(words.subspan(2));
  if (traces.empty()) return 2;
  fmt::print("{} guests. Of a guest's p90 error in ns: the median, 90th percentile and worst\n{:16}",
             traces.size(), "");
  for (const auto& overlay : kOverlays) fmt::print("{:>16}", overlay.second);
  for (const Guest& guest : kGuests) {
    fmt::print("\n{:16}", guest.name);
    for (const auto& overlay : kOverlays) {
      std::vector<std::int64_t> errors;
      errors.reserve(kDraws);
      for (int draw = 0; draw < kDraws; ++draw)
        errors.push_back(error_of(traces[draw % traces.size()], guest, overlay.first, seed + draw));
      fmt::print(" ");
      for (const double share : {0.5, 0.9, 1.0})
        fmt::print("{:5}", cotime::sync::rig::quantile(errors, share));
    }
  }
  fmt::print("\n");
} catch (const std::exception&) {
  return 2;
}
