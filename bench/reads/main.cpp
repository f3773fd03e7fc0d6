// The cost of a read through libcotime.so, beside clock_gettime and the bare counter, from 1, 4 and 16
// threads that share a handle, and from one that reads now and then.
//
//   bench/with-clock build build/bench/bench_reads
//
// The contenders take turns in short batches, so all meet the same machine. `ns` is the median batch's time
// for a call. The quantiles time single calls, and so include one ordered read of the counter.
#include <array>
#include <barrier>
#include <ctime>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "application.h"
#include "base/errors.h"
#include "platform/counter.h"

namespace cotime::bench {
namespace {

constexpr int kTurns = 100;
constexpr int kBatch = 20'000;

struct Timings {
  std::vector<double> batches;  // Ticks for each call.
  std::vector<std::uint32_t> singles;
};
using Results = std::map<std::string, Timings>;

template <class T>
void keep(const T& value) {
  asm volatile("" : : "r"(&value) : "memory");
}

template <class Call>
[[gnu::noinline]] void take_turn(Timings& timings, std::barrier<>& together, Call call) {
  const std::size_t done = timings.singles.size();
  timings.singles.resize(done + kBatch);
  together.arrive_and_wait();
  const std::uint64_t start = platform::ordered_ticks();
  for (int i = 0; i < kBatch; ++i) keep(call());
  std::uint64_t last = platform::ordered_ticks();
  timings.batches.push_back(static_cast<double>(last - start) / kBatch);
  last = platform::ordered_ticks();
  for (int i = 0; i < kBatch; ++i) {
    keep(call());
    const std::uint64_t ticks = platform::ordered_ticks();
    timings.singles[done + i] = static_cast<std::uint32_t>(ticks - std::exchange(last, ticks));
  }
}

// Shares no memory and keeps the core's adders full, so it slows only when two threads share a physical core.
std::uint64_t arithmetic() {
  std::array<std::uint64_t, 6> sums{};
  asm volatile(".rept 32; add %6, %0; add %6, %1; add %6, %2; add %6, %3; add %6, %4; add %6, %5; .endr"
               : "+r"(sums[0]), "+r"(sums[1]), "+r"(sums[2]), "+r"(sums[3]), "+r"(sums[4]), "+r"(sums[5])
               : "r"(std::uint64_t{1})
               : "cc");
  return sums[0];
}

void run_thread(cotime_clock* clock, std::barrier<>& together, Results& results) {
  for (int turn = 0; turn < kTurns; ++turn) {
    take_turn(results["arithmetic"], together, [] { return arithmetic(); });
    take_turn(results["ordered_counter"], together, [] { return platform::ordered_ticks(); });
    take_turn(results["unordered_counter"], together, [] { return platform::unordered_ticks(); });
    take_turn(results["clock_gettime"], together, [] {
      timespec time;
      return ::clock_gettime(CLOCK_MONOTONIC, &time);
    });
    take_turn(results["cotime_now"], together, [clock] { return cotime_now(clock); });
    take_turn(results["cotime_now_as_utc"], together, [clock] {
      cotime_reading reading = cotime_now(clock);
      return cotime_to_utc(clock, &reading, &reading);
    });
    take_turn(results["cotime_stamp_now"], together, [clock] { return cotime_stamp_now(clock); });
    take_turn(results["cotime_convert"], together, [clock, stamp = cotime_stamp_now(clock)] {
      cotime_reading reading;
      cotime_convert(clock, &stamp, 1, &reading);
      return reading.status;
    });
  }
}

nlohmann::json measure(cotime_clock* clock, int thread_count, double ns_per_tick) {
  std::vector<Results> results(thread_count);
  std::barrier together(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(results.size());
  for (Results& own : results) threads.emplace_back([&] { run_thread(clock, together, own); });
  threads.clear();

  nlohmann::json row{{"threads", thread_count}};
  for (const auto& [name, unused] : results.front()) {
    Timings all;
    for (const Results& own : results) {
      const Timings& part = own.at(name);
      all.batches.insert(all.batches.end(), part.batches.begin(), part.batches.end());
      all.singles.insert(all.singles.end(), part.singles.begin(), part.singles.end());
    }
    row[name] = {{"ns", quantile(all.batches, 0.5) * ns_per_tick},
                 {"p99_ns", std::lround(quantile(all.singles, 0.99) * ns_per_tick)},
                 {"p99_99_ns", std::lround(quantile(all.singles, 0.9999) * ns_per_tick)}};
  }
  const auto cost = [&](const char* name) { return row[name]["ns"].get<double>(); };
  row["now_over_clock_gettime"] = cost("cotime_now") / cost("clock_gettime");
  row["utc_over_clock_gettime"] = cost("cotime_now_as_utc") / cost("clock_gettime");
  row["stamp_over_now"] = cost("cotime_stamp_now") / cost("cotime_now");
  return row;
}

// The median call of a reader that spins in between. It includes one ordered read of the counter.
nlohmann::json measure_paced(cotime_clock* clock, int hertz, double ns_per_tick) {
  std::array<std::vector<std::uint64_t>, 2> spans;
  const auto period = static_cast<std::uint64_t>(1e9 / hertz / ns_per_tick);
  const auto time = [&](std::vector<std::uint64_t>& own, auto call) {
    for (const std::uint64_t due = platform::ordered_ticks() + period; platform::ordered_ticks() < due;) {
    }
    const std::uint64_t start = platform::ordered_ticks();
    keep(call());
    own.push_back(platform::ordered_ticks() - start);
  };
  for (int turn = 0; turn < 10; ++turn) {
    timespec now;
    for (int i = 0; i < hertz / 20; ++i)
      time(spans[0], [&] { return ::clock_gettime(CLOCK_MONOTONIC, &now); });
    for (int i = 0; i < hertz / 20; ++i) time(spans[1], [&] { return cotime_now(clock); });
  }
  const auto median = [&](std::size_t which) {
    return static_cast<double>(quantile(spans[which], 0.5)) * ns_per_tick;
  };
  return {{"hertz", hertz}, {"clock_gettime_ns", median(0)}, {"cotime_now_ns", median(1)}};
}

// For each stamp, in batches of a thousand.
double measure_conversion(cotime_clock* clock, double ns_per_tick) {
  std::vector<cotime_stamp> stamps(1000);
  std::vector<cotime_reading> readings(stamps.size());
  std::vector<double> batches;
  for (int turn = 0; turn < kTurns; ++turn) {
    for (cotime_stamp& stamp : stamps) stamp = cotime_stamp_now(clock);
    const std::uint64_t start = platform::ordered_ticks();
    cotime_convert(clock, stamps.data(), stamps.size(), readings.data());
    batches.push_back(static_cast<double>(platform::ordered_ticks() - start) /
                      static_cast<double>(stamps.size()));
  }
  return quantile(batches, 0.5) * ns_per_tick;
}

int run() {
  const Clock clock = open_clock();
  const double ns_per_tick =
      std::ldexp(static_cast<double>(platform::nominal_tick_scale()), -platform::kTickShift);
  const nlohmann::json report{
      {"cores", std::thread::hardware_concurrency()},
      {"runs",
       {measure(clock.get(), 1, ns_per_tick), measure(clock.get(), 4, ns_per_tick),
        measure(clock.get(), 16, ns_per_tick)}},
      {"paced",
       {measure_paced(clock.get(), 1000, ns_per_tick), measure_paced(clock.get(), 50'000, ns_per_tick)}},
      {"bulk_conversion_ns", measure_conversion(clock.get(), ns_per_tick)}};
  std::cout << report.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main() { return cotime::exit_code_of("bench_reads", cotime::bench::run); }
