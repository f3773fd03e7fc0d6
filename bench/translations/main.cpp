// Times translation to and from UTC, in nanoseconds a sample, on two seconds of readings. Prints JSON.
//
//   bench/with-clock build build/bench/bench_translations
//
// Run as the --app of scenarios/utc/steps.toml, it finds the readings spread over many segments.
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "application.h"

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSamples = 100'000;

template <class Work>
double median_cost(const Work& work) {
  std::vector<double> costs;
  for (int run = 0; run < 9; ++run) {
    const auto began = std::chrono::steady_clock::now();
    work();
    costs.push_back(
        std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count());
  }
  return cotime::bench::quantile(costs, 0.5) / kSamples;
}

nlohmann::json measure(cotime_clock* clock, const std::vector<cotime_reading>& readings) {
  std::vector<cotime_reading> results(kSamples);
  if (const int failure = cotime_to_utc_many(clock, readings.data(), kSamples, results.data()))
    throw std::runtime_error(cotime_strerror(failure));
  std::vector<std::int64_t> times(kSamples);
  std::ranges::transform(results, times.begin(), &cotime_reading::time_ns);
  return {{"to_utc_ns", median_cost([&] {
             for (std::size_t i = 0; i < kSamples; ++i) cotime_to_utc(clock, &readings[i], &results[i]);
           })},
          {"to_utc_many_ns",
           median_cost([&] { cotime_to_utc_many(clock, readings.data(), kSamples, results.data()); })},
          {"from_utc_many_ns",
           median_cost([&] { cotime_from_utc_many(clock, times.data(), kSamples, results.data()); })}};
}

}  // namespace

int main() try {
  const auto clock = cotime::bench::open_clock();
  while (cotime_now(clock.get()).status != COTIME_SYNCED) std::this_thread::sleep_for(10ms);
  std::vector<cotime_reading> readings;
  while (readings.size() < kSamples) {
    std::this_thread::sleep_for(2ms);
    for (int i = 0; i < 100; ++i) readings.push_back(cotime_now(clock.get()));
  }
  nlohmann::json figures{{"in_order", measure(clock.get(), readings)}};
  std::ranges::shuffle(readings, std::mt19937{std::random_device{}()});
  figures["shuffled"] = measure(clock.get(), readings);
  std::cout << figures << '\n';
} catch (const std::exception& error) {
  std::cerr << "bench_translations: " << error.what() << '\n';
  return 3;
}
