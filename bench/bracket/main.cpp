// The true error that would be reported for a perfect clock: the floor under the simulator's error figures.
//
// It reads the reference itself between two reads of the reference, in batches after a sleep as the
// simulator's readers do, and takes the far end of each bracket that is narrow enough to count.
#include <chrono>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "application.h"
#include "common/base/errors.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;

constexpr int kBatches = 250;
constexpr int kReadsInBatch = 200;
constexpr std::int64_t kWidestNs = 150;

std::int64_t reference_ns() {
  timespec now{};
  static_cast<void>(::clock_gettime(CLOCK_MONOTONIC_RAW, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

int run() {
  std::vector<std::int64_t> errors;
  for (int batch = 0; batch < kBatches; ++batch) {
    std::this_thread::sleep_for(4ms);
    for (int i = 0; i < kReadsInBatch; ++i) {
      const std::int64_t before = reference_ns();
      const std::int64_t reading = reference_ns();
      const std::int64_t after = reference_ns();
      if (after - before <= kWidestNs) errors.push_back(std::max(reading - before, after - reading));
    }
  }
  if (errors.empty()) throw std::runtime_error("this machine's reference is too slow to bracket a reading");
  const nlohmann::json report{{"p50_ns", quantile(errors, 0.5)},
                              {"p99_ns", quantile(errors, 0.99)},
                              {"worst_ns", quantile(errors, 1)}};
  std::cout << report.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main() { return cotime::exit_code_of("bench_bracket", cotime::bench::run); }
