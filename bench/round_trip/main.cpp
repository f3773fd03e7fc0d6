// The bare round trip between two spinning cores: the floor under a bound that is proved by messages.
//
// The last of the inherited cores answers, as the simulator's daemon does, and each other core asks in turn.
// With `two_lines` each side writes a cache line of its own, as a lane does. With `one_line` they share one.
#include <atomic>
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "application.h"
#include "base/errors.h"
#include "platform/process.h"

namespace cotime::bench {
namespace {

constexpr int kBatches = 200;
constexpr int kTripsInBatch = 100;

struct alignas(128) Line {  // Processors fetch lines in pairs.
  std::atomic<int> value{0};
};

void await(const Line& line, int value) {
  while (line.value.load(std::memory_order_acquire) != value) {
  }
}

// The median batch's time for one trip. Questions are odd and answers even, so one line can carry both.
double round_trip_ns(int asking_core, int answering_core, Line& question, Line& answer) {
  question.value = answer.value = 0;
  const std::jthread answerer([&] {
    platform::prepare_timing_thread(answering_core);
    for (int trip = 0; trip < kBatches * kTripsInBatch; ++trip) {
      await(question, 2 * trip + 1);
      answer.value.store(2 * trip + 2, std::memory_order_release);
    }
  });
  platform::prepare_timing_thread(asking_core);
  std::vector<double> batches;
  for (int trip = 0; std::ssize(batches) < kBatches;) {
    const auto start = std::chrono::steady_clock::now();
    for (const int end = trip + kTripsInBatch; trip < end; ++trip) {
      question.value.store(2 * trip + 1, std::memory_order_release);
      await(answer, 2 * trip + 2);
    }
    const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
    batches.push_back(took.count() / kTripsInBatch);
  }
  return quantile(batches, 0.5);
}

nlohmann::json over_pairs(const std::vector<int>& cores, Line& question, Line& answer) {
  std::vector<double> pairs;
  for (int pass = 0; pass < 3; ++pass) {
    for (const int core : cores) {
      if (core != cores.back()) pairs.push_back(round_trip_ns(core, cores.back(), question, answer));
    }
  }
  return {{"nearest_ns", quantile(pairs, 0)},
          {"median_ns", quantile(pairs, 0.5)},
          {"farthest_ns", quantile(pairs, 1)}};
}

int run() {
  const std::vector<int> cores = platform::inherited_cores();
  if (cores.size() < 2) throw std::runtime_error("a round trip needs two cores");
  Line first;
  Line second;
  const nlohmann::json report{{"two_lines", over_pairs(cores, first, second)},
                              {"one_line", over_pairs(cores, first, first)}};
  std::cout << report.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main() { return cotime::exit_code_of("bench_round_trip", cotime::bench::run); }
