// Lateness and CPU of cotime_wait_until, beside a bare spin loop and a plain sleep, at 1 kHz and 100 Hz; the
// skew between four threads on one schedule; and how soon a wait notices a marker.
//
//   bench/with-clock build build/bench/bench_actuator
//
// They take short turns, and all are timed by the same code. Lateness is by a fresh reading after the wait
// has returned; `woke` is by the reading that ended the wait, and `far` by one in a function on another page.
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "application.h"
#include "base/errors.h"
#include "platform/mapping.h"
#include "platform/scheduling.h"
#include "records/marking.h"
#include "transport/regions.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;
using Series = std::vector<std::int64_t>;

constexpr int kFiringsInTurn = 5;

// Each returns the time of the reading that ended it.
using Wait = std::int64_t(cotime_clock*, std::int64_t deadline);

std::int64_t now(cotime_clock* clock) { return cotime_now(clock).time_ns; }

std::int64_t spin(cotime_clock* clock, std::int64_t deadline) {
  for (;;) {
    if (const std::int64_t time = now(clock); time >= deadline) return time;
  }
}

std::int64_t sleep(cotime_clock* clock, std::int64_t deadline) {
  std::this_thread::sleep_for(std::chrono::nanoseconds{deadline - now(clock)});
  return now(clock);
}

std::int64_t wait(cotime_clock* clock, std::int64_t deadline) {
  cotime_reading woke{};
  cotime_wait_until(clock, deadline, 0, COTIME_UNBOUNDED, &woke);
  return woke.time_ns;
}

// As a program calls it that does not compile the header.
std::int64_t wait_by_symbol(cotime_clock* clock, std::int64_t deadline) {
  cotime_reading woke{};
  (cotime_wait_until)(clock, deadline, 0, COTIME_UNBOUNDED, &woke);
  return woke.time_ns;
}

struct Method {
  const char* name;
  Wait* wait;
  std::int64_t rehearsal_ns = 0;  // First goes through it all this much earlier.
  Series woke;
  Series lateness;
  Series far;
  std::int64_t cpu_ns = 0;
  std::int64_t elapsed_ns = 0;
};

struct Firing {
  std::int64_t woke;
  std::int64_t lateness;
  std::int64_t far;
};

std::int64_t thread_cpu_ns() {
  timespec time{};
  static_cast<void>(::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time));
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Stands in for a driver: code and data on pages that nothing else keeps warm.
[[gnu::noinline, gnu::aligned(4096)]] std::int64_t drive(cotime_clock* clock) {
  alignas(4096) static thread_local std::atomic<int> output;
  ++output;
  return now(clock);
}

[[gnu::noinline, gnu::aligned(4096)]] Firing fire_once(cotime_clock* clock, Wait* how,
                                                       std::int64_t deadline) {
  const std::int64_t woke = how(clock, deadline);
  const std::int64_t returned = now(clock);
  return {woke - deadline, returned - deadline, drive(clock) - deadline};
}

// An exact period would keep step with the kernel's tick, which then hits a whole turn or none of it.
std::int64_t about(std::int64_t period_ns) {
  static std::minstd_rand random(std::random_device{}());
  return std::uniform_int_distribution(period_ns * 9 / 10, period_ns * 11 / 10)(random);
}

// The machine's own stalls hit about one firing in a hundred, so the share says more than p99 does.
nlohmann::json summary(Series& values) {
  const auto over = std::ranges::count_if(values, [](std::int64_t value) { return value > 1000; });
  return {{"least_ns", quantile(values, 0)},
          {"p50_ns", quantile(values, 0.5)},
          {"p90_ns", quantile(values, 0.9)},
          {"p99_ns", quantile(values, 0.99)},
          {"worst_ns", quantile(values, 1)},
          {"share_over_1us", static_cast<double>(over) / static_cast<double>(values.size())}};
}

void take_turn(cotime_clock* clock, Method& method, std::int64_t period_ns) {
  method.cpu_ns -= thread_cpu_ns();
  method.elapsed_ns -= now(clock);
  for (int count = 0; count < kFiringsInTurn; ++count) {
    const std::int64_t deadline = now(clock) + about(period_ns);
    if (method.rehearsal_ns != 0) fire_once(clock, method.wait, deadline - method.rehearsal_ns);
    const Firing firing = fire_once(clock, method.wait, deadline);
    method.woke.push_back(firing.woke);
    method.lateness.push_back(firing.lateness);
    method.far.push_back(firing.far);
  }
  method.elapsed_ns += now(clock);
  method.cpu_ns += thread_cpu_ns();
}

nlohmann::json fire(cotime_clock* clock, std::int64_t period_ns, int turns) {
  std::vector<Method> methods{{"spin", spin},
                              {"cotime_wait_until", wait},
                              {"sleep", sleep},
                              {"cotime_wait_until_rehearsed", wait, 30'000},
                              {"cotime_wait_until_by_symbol", wait_by_symbol}};
  for (int turn = 0; turn < turns; ++turn) {
    for (Method& method : methods) take_turn(clock, method, period_ns);
  }
  nlohmann::json row{{"period_ns", period_ns}, {"firings", turns * kFiringsInTurn}};
  for (Method& method : methods) {
    nlohmann::json& figures = row[method.name] = summary(method.lateness);
    figures["woke"] = summary(method.woke);
    figures["far"] = summary(method.far);
    figures["cpu_share"] = static_cast<double>(method.cpu_ns) / static_cast<double>(method.elapsed_ns);
  }
  return row;
}

// The threads share one clock, so all of this skew is the machine's and the wait's.
nlohmann::json skew(cotime_clock* clock, const std::vector<int>& cores) {
  constexpr std::size_t kFirings = 10'000;
  const auto spins = [](std::size_t index) { return index / kFiringsInTurn % 2 == 0; };
  Series schedule{now(clock) + 100'000'000};
  while (schedule.size() < kFirings) schedule.push_back(schedule.back() + about(1'000'000));
  std::vector<Series> lateness(cores.size(), Series(kFirings));
  std::vector<std::jthread> threads(cores.size());
  for (std::size_t i = 0; i < cores.size(); ++i) {
    threads[i] = std::jthread([&, i] {
      platform::prepare_timing_thread(cores[i]);
      for (std::size_t index = 0; index < kFirings; ++index)
        lateness[i][index] = fire_once(clock, spins(index) ? spin : wait, schedule[index]).lateness;
    });
  }
  threads.clear();
  Series spun;
  Series waited;
  for (std::size_t index = 0; index < kFirings; ++index) {
    const auto [first, last] =
        std::ranges::minmax_element(lateness, {}, [index](const Series& own) { return own[index]; });
    (spins(index) ? spun : waited).push_back((*last)[index] - (*first)[index]);
  }
  return {{"threads", cores.size()}, {"spin", summary(spun)}, {"cotime_wait_until", summary(waited)}};
}

nlohmann::json notice_marker(cotime_clock* clock, const std::filesystem::path& region) {
  using std::chrono::steady_clock;
  const platform::Mapping mapping(region, platform::Access::kWrite);
  Series delays;
  for (int trial = 0; trial < 300; ++trial) {
    while (cotime_now(clock).error_ns == COTIME_UNBOUNDED) std::this_thread::sleep_for(1ms);
    steady_clock::time_point marked;
    std::jthread marker([&] {
      std::this_thread::sleep_for(3ms + trial * 7us);
      marked = steady_clock::now();
      records::raise_marker(mapping.as<records::HostStatus>(records::kHostStatusOffset));
    });
    cotime_wait_until(clock, INT64_MAX, 0, COTIME_UNBOUNDED - 1, nullptr);
    const auto returned = steady_clock::now();
    marker.join();
    delays.push_back(std::chrono::nanoseconds{returned - marked}.count());
  }
  return {{"p50_ns", quantile(delays, 0.5)},
          {"p99_ns", quantile(delays, 0.99)},
          {"worst_ns", quantile(delays, 1)}};
}

int run() {
  const Clock clock = open_clock();
  nlohmann::json report{{"runs", {fire(clock.get(), 1'000'000, 600), fire(clock.get(), 10'000'000, 200)}}};
  // The daemon and the agent need two more.
  if (const std::vector<int> cores = platform::inherited_cores(); cores.size() >= 6)
    report["skew"] = skew(clock.get(), {cores.end() - 4, cores.end()});
  if (const char* regions = std::getenv("COTIME_REGIONS"))
    report["untrusted_after"] = notice_marker(clock.get(), transport::guest_path(regions, "guest"));
  std::cout << report.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main() { return cotime::exit_code_of("bench_actuator", cotime::bench::run); }
