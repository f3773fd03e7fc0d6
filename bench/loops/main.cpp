// Times what a controller does each period, through C and C++: converting the kernel's stamps, and firing
// from a plain loop or from epoll. It checks every answer, and prints JSON: ns a call, or ns late.
//
//   bench/with-clock build build/bench/bench_loops
#include <sys/epoll.h>
#include <unistd.h>

#include <cotime.hpp>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "application.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;
using Figures = nlohmann::ordered_json;

std::int64_t machine_ns(clockid_t id = CLOCK_MONOTONIC_RAW) {
  timespec now{};
  static_cast<void>(::clock_gettime(id, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

struct Sample {
  std::int64_t before;
  std::int64_t kernel;
  std::int64_t after;
};

// Each call gets fresh stamps. Shuffled ones are spread over up to 1,000 pairs.
template <class Time, class Reading>
double time_bridge(std::size_t count, bool shuffled, const auto& convert) {
  std::mt19937 random{std::random_device{}()};
  std::vector<Sample> samples(count);
  std::vector<Time> times(count);
  std::vector<Reading> readings(count);
  std::vector<double> costs(count < 1000 ? 5000 : 3);
  for (double& cost : costs) {
    for (std::size_t i = 0; i < count; ++i) {
      if (i % 1000 == 0) convert(times.data(), 0, readings.data());
      samples[i] = {machine_ns(), machine_ns(CLOCK_REALTIME), machine_ns()};
    }
    if (shuffled) std::ranges::shuffle(samples, random);
    for (std::size_t i = 0; i < count; ++i) times[i] = Time{samples[i].kernel};
    const std::int64_t began = machine_ns();
    convert(times.data(), count, readings.data());
    cost = static_cast<double>(machine_ns() - began);
    for (std::size_t i = 0; i < count; ++i) {
      const auto reading = std::bit_cast<cotime_reading>(readings[i]);
      if (reading.error_ns == COTIME_UNBOUNDED ||
          std::max(samples[i].before - reading.time_ns, reading.time_ns - samples[i].after) >
              reading.error_ns)
        throw std::runtime_error("from_kernel gave a wrong answer, or no bound");
    }
  }
  return quantile(costs, 0.5);
}

void time_bridges(const cotime::Clock& clock, Figures& figures) {
  cotime::Clock::Bridge typed(clock, CLOCK_REALTIME);
  cotime_bridge* plain = nullptr;
  if (cotime_bridge_open(clock.handle(), CLOCK_REALTIME, 0, &plain) != 0)
    throw std::runtime_error("no bridge");
  const auto time = [&](std::size_t count, bool shuffled) {
    const std::string name = " from_kernel of " + std::to_string(count) + (shuffled ? ", shuffled" : "");
    figures["C" + name] = time_bridge<std::int64_t, cotime_reading>(
        count, shuffled, [&](auto... arguments) { cotime_from_kernel(plain, arguments...); });
    figures["C++" + name] = time_bridge<cotime::Clock::duration, cotime::Clock::Reading>(
        count, shuffled, [&](auto... arguments) { typed.from_kernel(arguments...); });
  };
  for (const std::size_t count : {1, 50, 1'000'000}) time(count, false);
  time(1'000'000, true);
  cotime_bridge_close(plain);
}

// By the cycle's own clock, read as soon as the wait is back. The C++ wait is C's, inlined.
template <class Cycle>
void time_firing(const cotime::Clock& clock, const std::string& name, bool polls, Figures& figures) {
  Cycle cycle(clock, 1ms, 0ms, 50us, cotime::Clock::unbounded);
  const int loop = ::epoll_create1(0);
  epoll_event event{.events = EPOLLIN};
  if (polls && ::epoll_ctl(loop, EPOLL_CTL_ADD, cycle.fd(), &event) != 0)
    throw std::runtime_error("no epoll");
  std::vector<double> lateness(2000);
  const std::int64_t began = machine_ns();
  const std::int64_t cpu = machine_ns(CLOCK_THREAD_CPUTIME_ID);
  for (double& late : lateness) {
    if (polls) ::epoll_wait(loop, &event, 1, -1);
    const auto tick = cycle.wait();
    late = static_cast<double>((cycle.now().time - tick.deadline).count());
    if (tick.outcome == cotime::Clock::Outcome::untrusted) throw std::runtime_error("a tick was untrusted");
  }
  figures[name + ", CPU a tick"] = static_cast<double>(machine_ns(CLOCK_THREAD_CPUTIME_ID) - cpu) * 1e6 /
                                   static_cast<double>(machine_ns() - began);
  figures[name + ", median lateness"] = quantile(lateness, 0.5);
  figures[name + ", p99 lateness"] = quantile(lateness, 0.99);
  ::close(loop);
}

Figures measure() {
  const cotime::Clock clock;
  Figures figures;
  time_bridges(clock, figures);
  time_firing<cotime::Clock::Cycle>(clock, "C++ plain loop", false, figures);
  time_firing<cotime::Clock::Cycle>(clock, "C++ epoll", true, figures);
  time_firing<cotime::Clock::UtcCycle>(clock, "C++ epoll on UTC", true, figures);
  return figures;
}

}  // namespace
}  // namespace cotime::bench

int main() try { std::cout << cotime::bench::measure() << '\n'; } catch (const std::exception& error) {
  std::cerr << "bench_loops: " << error.what() << '\n';
  return 1;
}
