// The bare round trip between two spinning cores, which is the floor under a bound that is proved by
// messages, beside the bounds of the clocks whose pages are the arguments.
//
// The first of the inherited cores asks and the last answers; the agents and the daemon should be on those.
// A hypervisor may move a core to another die whenever it sleeps. So each look comes after a sleep, as a
// round does, borrows the daemon's core for a moment, and is compared only with the bounds of that moment.
// With `two_lines` each side writes a cache line of its own, as a lane does. With `one_line` they share one.
#include <atomic>
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>
#include <span>
#include <thread>

#include "application.h"
#include "base/errors.h"
#include "platform/process.h"

namespace cotime::bench {
namespace {

constexpr int kLooks = 150;
constexpr std::chrono::milliseconds kBetweenLooks{27};
constexpr int kBatches = 9;
constexpr int kTripsInBatch = 20;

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

nlohmann::json spread_of(std::vector<double> values) {
  return {{"p10", quantile(values, 0.1)}, {"p50", quantile(values, 0.5)}, {"p90", quantile(values, 0.9)}};
}

struct Guest {
  Clock clock;
  std::vector<double> bounds;
  std::vector<double> ratios;  // Of its bound to half the round trip.
};

int run(std::span<char*> pages) {
  const std::vector<int> cores = platform::inherited_cores();
  if (cores.size() < 2) throw std::runtime_error("a round trip needs two cores");
  std::vector<Guest> guests;
  for (const char* page : pages) guests.push_back({.clock = open_clock(page)});

  Line first;
  Line second;
  std::vector<double> two_lines;
  std::vector<double> one_line;
  for (int look = 0; look < kLooks; ++look) {
    platform::sleep_for(kBetweenLooks);
    for (Guest& guest : guests)
      guest.bounds.push_back(static_cast<double>(cotime_now(guest.clock.get()).error_ns));
    two_lines.push_back(round_trip_ns(cores.front(), cores.back(), first, second));
    one_line.push_back(round_trip_ns(cores.front(), cores.back(), first, first));
    for (Guest& guest : guests) guest.ratios.push_back(guest.bounds.back() / (two_lines.back() / 2));
  }

  nlohmann::json report{{"two_lines_ns", spread_of(two_lines)}, {"one_line_ns", spread_of(one_line)}};
  for (const Guest& guest : guests)
    report["guests"].push_back({{"bound_ns", spread_of(guest.bounds)}, {"ratio", spread_of(guest.ratios)}});
  std::cout << report.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  return cotime::exit_code_of("bench_round_trip",
                              [&] { return cotime::bench::run({argv + 1, argv + argc}); });
}
