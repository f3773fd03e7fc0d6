// The cost of a read through libcotime.so, beside clock_gettime and the bare counter, from 1, 4 and 16
// threads that share a handle or have an observer each, and from members that read now and then.
//
//   bench/with-clock build build/bench/bench_reads
//
// The contenders take turns in short batches, so all meet the same machine. `ns` is the median batch's time
// for a call. The quantiles time single calls, and so include one ordered read of the counter.
#include <dlfcn.h>
#include <sched.h>

#include <array>
#include <barrier>
#include <ctime>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <thread>

#include "application.h"
#include "common/base/errors.h"
#include "common/platform/counter.h"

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

// Null under an earlier release's library, which this program measures too.
Clock open_observer() {
  const auto open =
      reinterpret_cast<decltype(&cotime_open_observer)>(::dlsym(RTLD_DEFAULT, "cotime_open_observer"));
  cotime_clock* clock = nullptr;
  if (open != nullptr && open(nullptr, &clock) != 0) throw std::runtime_error("cannot open an observer");
  return {clock, cotime_close};
}

void run_thread(cotime_clock* clock, std::barrier<>& together, Results& results) {
  const Clock observer = open_observer();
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
    if (!observer) continue;
    take_turn(results["observer_now"], together, [own = observer.get()] { return cotime_now(own); });
    take_turn(results["observer_now_as_utc"], together, [own = observer.get()] {
      cotime_reading reading = cotime_now(own);
      return cotime_to_utc(own, &reading, &reading);
    });
  }
}

Timings pooled(const std::vector<Results>& results, const std::string& name) {
  Timings all;
  for (const Results& own : results) {
    const Timings& part = own.at(name);
    all.batches.insert(all.batches.end(), part.batches.begin(), part.batches.end());
    all.singles.insert(all.singles.end(), part.singles.begin(), part.singles.end());
  }
  return all;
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
    Timings all = pooled(results, name);
    row[name] = {{"ns", quantile(all.batches, 0.5) * ns_per_tick},
                 {"p99_ns", std::lround(quantile(all.singles, 0.99) * ns_per_tick)},
                 {"p99_99_ns", std::lround(quantile(all.singles, 0.9999) * ns_per_tick)}};
  }
  const auto cost = [&](const char* name) { return row[name]["ns"].get<double>(); };
  row["now_over_clock_gettime"] = cost("cotime_now") / cost("clock_gettime");
  row["utc_over_clock_gettime"] = cost("cotime_now_as_utc") / cost("clock_gettime");
  row["stamp_over_now"] = cost("cotime_stamp_now") / cost("cotime_now");
  if (row.contains("observer_now")) {
    row["observer_over_clock_gettime"] = cost("observer_now") / cost("clock_gettime");
    row["observer_utc_over_clock_gettime"] = cost("observer_now_as_utc") / cost("clock_gettime");
  }
  return row;
}

// Leaves this thread on the allowed core of that rank, if there are so many.
void take_core(int rank) {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0 || rank >= CPU_COUNT(&cores)) return;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && rank-- != 0) CPU_CLR(core, &cores);
  }
  ::sched_setaffinity(0, sizeof cores, &cores);
}

// Single calls of one reader, which has its own handle and spins in between. Its period varies, so that
// readers meet at every distance.
void read_at_a_pace(int rank, double period, std::barrier<>& together, int calls, Results& results) {
  take_core(rank);
  const Clock clock = open_clock();
  std::minstd_rand dice(rank + 1);
  std::uniform_real_distribution<double> pause(0.9 * period, 1.1 * period);
  const auto time = [&](Timings& own, auto call) {
    const std::size_t done = own.singles.size();
    own.singles.resize(done + calls);
    together.arrive_and_wait();
    for (int i = 0; i < calls; ++i) {
      const auto due = platform::ordered_ticks() + static_cast<std::uint64_t>(pause(dice));
      while (platform::ordered_ticks() < due) {
      }
      const std::uint64_t start = platform::ordered_ticks();
      keep(call());
      own.singles[done + i] = static_cast<std::uint32_t>(platform::ordered_ticks() - start);
    }
  };
  for (int turn = 0; turn < 10; ++turn) {
    timespec now;
    time(results["nothing"], [] { return 0; });
    time(results["clock_gettime"], [&] { return ::clock_gettime(CLOCK_MONOTONIC, &now); });
    time(results["cotime_now"], [&] { return cotime_now(clock.get()); });
  }
}

// Each figure includes one ordered read of the counter, which is all that `nothing` has. The mean leaves out
// the slowest thousandth, which are interrupts.
nlohmann::json measure_paced(int members, int hertz, double ns_per_tick) {
  std::vector<Results> results(members);
  std::barrier together(members);
  std::vector<std::jthread> threads;
  threads.reserve(results.size());
  for (int rank = 0; rank < members; ++rank) {
    threads.emplace_back(read_at_a_pace, rank, 1e9 / hertz / ns_per_tick, std::ref(together), hertz / 20,
                         std::ref(results[rank]));
  }
  threads.clear();

  nlohmann::json row{{"members", members}, {"hertz", hertz}};
  for (const auto& [name, unused] : results.front()) {
    std::vector<std::uint32_t> all = pooled(results, name).singles;
    std::ranges::sort(all);
    const std::size_t usual = all.size() - all.size() / 1000;
    row[name + "_ns"] = all[all.size() / 2] * ns_per_tick;
    all.resize(usual);
    row[name + "_mean_ns"] =
        std::reduce(all.begin(), all.end(), 0.0) / static_cast<double>(usual) * ns_per_tick;
  }
  return row;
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
  const nlohmann::json report{{"cores", std::thread::hardware_concurrency()},
                              {"runs",
                               {measure(clock.get(), 1, ns_per_tick), measure(clock.get(), 4, ns_per_tick),
                                measure(clock.get(), 16, ns_per_tick)}},
                              {"paced",
                               {measure_paced(1, 1000, ns_per_tick), measure_paced(1, 50'000, ns_per_tick),
                                measure_paced(4, 50'000, ns_per_tick)}},
                              {"bulk_conversion_ns", measure_conversion(clock.get(), ns_per_tick)}};
  std::cout << report.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main() { return cotime::exit_code_of("bench_reads", cotime::bench::run); }
