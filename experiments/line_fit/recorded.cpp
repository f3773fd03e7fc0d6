// Lines through rounds that were recorded live, as they are and with drawn congestion laid over them.
//
//   compare_recorded_fits experiments/line_fit/recorded/*.txt
//
// A file's line is one round: microseconds since the guest's first, the least delay to the host and to the
// guest in nanoseconds, and 1 if the guest was SYNCED. Each guest starts again from 0.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <random>
#include <span>
#include <vector>

#include "steepness.h"
#include "sync/rig.h"

namespace cotime::sync::experiment {
namespace {

struct Round {
  Nanos at;
  Delays least;
  bool judged;
};
using Trace = std::vector<Round>;

struct Candidate {
  double steepness;
  bool robust;  // A round also loses weight by its distance from the line so far.
};
constexpr std::array kCandidates{Candidate{2, false}, Candidate{4, false}, Candidate{5, false},
                                 Candidate{6, false}, Candidate{8, false}, Candidate{2, true}};

// The true offset is 0 throughout.
std::int64_t worst_error(const Trace& trace, const Candidate& candidate) {
  LineFit fit;
  double worst = 0;
  std::size_t rounds = 0;
  for (const Round& round : trace) {
    const RawTime at = RawTime{} + round.at;
    const auto line = fit.at(at);
    if (line && round.judged) worst = std::max(worst, std::abs(line->offset));
    double round_trip = as_if(std::max(round.least.round_trip(), 0.0), candidate.steepness);
    if (constexpr std::size_t kYoung = 32; candidate.robust && line && ++rounds > kYoung) {
      const double residual = (round.least.asymmetry() - line->offset) / 100;
      const double distrust = std::pow(1 + residual * residual, 4 / LineFit::kSteepness);
      round_trip = (round_trip + LineFit::kStampNoiseNs) * distrust - LineFit::kStampNoiseNs;
    }
    fit.add(at, round.least.asymmetry(), round_trip);
  }
  return std::llround(worst);
}

class Congestion {
 public:
  // It ramps up after a calm time, and lasts as long.
  Trace later(Trace trace) {
    const double calm = uniform(5, 22);
    const double ramp = std::exp(uniform(3, 12));
    const double most = std::exp(uniform(std::log(200), std::log(4000)));
    const double direction = uniform(0, 3);
    for (Round& round : trace) {
      const double second = real(round.at) / 1e9;
      const double hidden = std::clamp((second - calm) * ramp, 0.0, most);
      round.least.to_host += direction < 2 ? hidden : 0;
      round.least.to_guest += direction > 1 ? hidden : 0;
      round.judged = round.judged && calm < second && second < 2 * calm;
    }
    return trace;
  }

  // It is there from the start, in one direction, and the error counts from 3 s after it has gone.
  Trace at_first(Trace trace) {
    const double until = uniform(1, 10);
    const double hidden = std::exp(uniform(std::log(100), std::log(1200)));
    const auto direction = uniform(0, 1) < 0.5 ? &Delays::to_host : &Delays::to_guest;
    for (Round& round : trace) {
      const double second = real(round.at) / 1e9;
      round.least.*direction += second < until ? hidden : 0;
      round.judged = round.judged && second > until + 3;
    }
    return trace;
  }

 private:
  double uniform(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }

  std::mt19937_64 random_{std::random_device{}()};
};

std::vector<Trace> read_traces(std::span<char*> paths) {
  std::vector<Trace> traces;
  for (const char* path : paths) {
    std::ifstream file(path);
    Round round{};
    for (std::int64_t us = 0; file >> us >> round.least.to_host >> round.least.to_guest >> round.judged;) {
      round.at = std::chrono::microseconds{us};
      if (us == 0 || traces.empty()) traces.emplace_back();
      traces.back().push_back(round);
    }
  }
  return traces;
}

}  // namespace
}  // namespace cotime::sync::experiment

int main(int argc, char** argv) try {
  using namespace cotime::sync::experiment;
  std::array<std::vector<Trace>, 3> loads{read_traces(std::span(argv, argc).subspan(1))};
  if (loads[0].empty()) return 2;
  Congestion congestion;
  for (const Trace& trace : loads[0]) {
    for (int draw = 0; draw < 20 && trace.back().at > std::chrono::seconds{40}; ++draw) {
      loads[1].push_back(congestion.later(trace));
      loads[2].push_back(congestion.at_first(trace));
    }
  }
  fmt::print("a guest's worst error in ns; median, 90th and 99th percentile\n{:22}{:>18}{:>18}{:>18}\n", "",
             "as recorded", "congested later", "congested first");
  for (const Candidate& candidate : kCandidates) {
    fmt::print("steepness {}{:11}", candidate.steepness, candidate.robust ? ", robust" : "");
    for (const std::vector<Trace>& traces : loads) {
      std::vector<std::int64_t> errors;
      errors.reserve(traces.size());
      for (const Trace& trace : traces) errors.push_back(worst_error(trace, candidate));
      for (const double share : {0.5, 0.9, 0.99})
        fmt::print("{:6}", cotime::sync::rig::quantile(errors, share));
    }
    fmt::print("\n");
  }
} catch (const std::exception&) {
  return 2;
}
