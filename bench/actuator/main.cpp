// Lateness and CPU of cotime_wait_until, beside a bare spin loop and a plain sleep, at 1 kHz and 100 Hz; and
// how soon a wait notices a marker.
//
//   bench/with-clock build build/bench/bench_actuator
//
// They take turns on one thread. Lateness is by a fresh reading after the wait has returned;
// `woke` is by the reading that ended the wait.
#include <chrono>
#include <cstdlib>
#include <ctime>
#include <functional>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "application.h"
#include "base/errors.h"
#include "platform/mapping.h"
#include "platform/notice.h"
#include "transport/regions.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;

struct Method {
  const char* name;
  std::function<std::int64_t(std::int64_t)> wait;  // Returns the time of the reading that ended it.
  std::int64_t rehearsal_ns = 0;                   // First goes through it all this much earlier.
  std::vector<std::int64_t> lateness;
  std::vector<std::int64_t> woke;
  std::int64_t cpu_ns = 0;
};

std::int64_t thread_cpu_ns() {
  timespec time{};
  static_cast<void>(::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time));
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

[[gnu::noinline]] std::pair<std::int64_t, std::int64_t> fire_once(cotime_clock* clock, const Method& method,
                                                                  std::int64_t deadline) {
  const std::int64_t woke = method.wait(deadline);
  return {woke - deadline, cotime_now(clock).time_ns - deadline};
}

nlohmann::json fire(cotime_clock* clock, std::int64_t period_ns, int turns) {
  constexpr std::int64_t kTurnNs = 200'000'000;
  const auto now = [clock] { return cotime_now(clock).time_ns; };
  const auto spin = [&](std::int64_t deadline) {
    for (;;) {
      if (const std::int64_t time = now(); time >= deadline) return time;
    }
  };
  const auto sleep = [&](std::int64_t deadline) {
    std::this_thread::sleep_for(std::chrono::nanoseconds{deadline - now()});
    return now();
  };
  const auto wait = [clock](std::int64_t deadline) {
    cotime_reading woke{};
    cotime_wait_until(clock, deadline, 0, COTIME_UNBOUNDED, &woke);
    return woke.time_ns;
  };
  std::vector<Method> methods{{"spin", spin},
                              {"sleep", sleep},
                              {"cotime_wait_until", wait},
                              {"cotime_wait_until_rehearsed", wait, 30'000}};
  for (int turn = 0; turn < turns; ++turn) {
    for (Method& method : methods) {
      method.cpu_ns -= thread_cpu_ns();
      const std::int64_t start = now();
      for (std::int64_t deadline = start + period_ns; deadline <= start + kTurnNs; deadline += period_ns) {
        if (method.rehearsal_ns != 0) fire_once(clock, method, deadline - method.rehearsal_ns);
        const auto [woke, late] = fire_once(clock, method, deadline);
        method.woke.push_back(woke);
        method.lateness.push_back(late);
      }
      method.cpu_ns += thread_cpu_ns();
    }
  }
  nlohmann::json row{{"period_ns", period_ns}, {"firings", methods.front().lateness.size()}};
  for (Method& method : methods) {
    row[method.name] = {
        {"least_ns", quantile(method.lateness, 0)},
        {"p50_ns", quantile(method.lateness, 0.5)},
        {"p99_ns", quantile(method.lateness, 0.99)},
        {"worst_ns", quantile(method.lateness, 1)},
        {"woke_p50_ns", quantile(method.woke, 0.5)},
        {"woke_p99_ns", quantile(method.woke, 0.99)},
        {"cpu_share", static_cast<double>(method.cpu_ns) / static_cast<double>(kTurnNs * turns)}};
  }
  return row;
}

nlohmann::json notice_marker(cotime_clock* clock, const std::filesystem::path& region) {
  using std::chrono::steady_clock;
  const platform::Mapping mapping(region, platform::Access::kWrite);
  std::vector<std::int64_t> delays;
  for (int trial = 0; trial < 300; ++trial) {
    while (cotime_now(clock).error_ns == COTIME_UNBOUNDED) std::this_thread::sleep_for(1ms);
    steady_clock::time_point marked;
    std::jthread marker([&] {
      std::this_thread::sleep_for(3ms + trial * 7us);
      marked = steady_clock::now();
      ++mapping.as<platform::Notice>(platform::kNoticeOffset).marker;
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
  nlohmann::json report{{"runs", {fire(clock.get(), 1'000'000, 15), fire(clock.get(), 10'000'000, 25)}}};
  if (const char* regions = std::getenv("COTIME_REGIONS"))
    report["untrusted_after"] = notice_marker(clock.get(), transport::guest_path(regions, "guest"));
  std::cout << report.dump(2) << '\n';
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main() { return cotime::exit_code_of("bench_actuator", cotime::bench::run); }
