// Times each call of the C and C++ interfaces on the clock as it stands, and checks the answers against the
// machine's own clocks. Prints JSON: nanoseconds a call, or a sample for arrays.
//
//   bench/with-clock build build/bench/bench_calls
//
// Arrays hold stamps from bursts of uneven length over two seconds, in order and shuffled. Translations are
// left out if the host has published none.
#include <chrono>
#include <cotime.hpp>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "application.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;
using Figures = nlohmann::ordered_json;

constexpr std::size_t kSamples = 1'000'000;
constexpr std::size_t kCalls = 50'000;
constexpr int kThreads = 16;

std::int64_t machine_ns(clockid_t id) {
  timespec now{};
  static_cast<void>(::clock_gettime(id, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// When something happened, by one of the machine's clocks.
struct Bracket {
  std::int64_t from = 0;
  std::int64_t until = 0;

  [[nodiscard]] bool admits(const cotime_reading& reading) const {
    return reading.status != COTIME_UNSYNCED && from - reading.time_ns <= reading.error_ns &&
           reading.time_ns - until <= reading.error_ns;
  }
};

struct Sample {
  cotime_stamp stamp;
  Bracket reference;
  Bracket utc;
};

void require(bool right, const std::string& call) {
  if (!right) throw std::runtime_error(call + " gave a wrong answer");
}

// The median of several runs of `work`, which does `count` things.
template <class Work>
double cost(std::size_t count, const Work& work) {
  std::vector<double> costs;
  for (int run = 0; run < 7; ++run) {
    const std::int64_t began = machine_ns(CLOCK_MONOTONIC_RAW);
    work();
    costs.push_back(static_cast<double>(machine_ns(CLOCK_MONOTONIC_RAW) - began));
  }
  return quantile(costs, 0.5) / static_cast<double>(count);
}

template <class Call>
double cost_of_each(std::size_t count, const Call& call) {
  return cost(count, [&] {
    for (std::size_t i = 0; i < count; ++i) {
      const auto result = call(i);
      asm volatile("" : : "r"(&result) : "memory");
    }
  });
}

template <class Call>
double cost_among_threads(const Call& call) {
  std::vector<double> costs(kThreads);
  std::vector<std::jthread> threads;
  threads.reserve(costs.size());
  for (double& own : costs) threads.emplace_back([&] { own = cost_of_each(4 * kCalls, call); });
  threads.clear();
  return quantile(costs, 0.5);
}

std::vector<Sample> take_samples(cotime_clock* clock, std::mt19937& random) {
  std::vector<Sample> samples;
  samples.reserve(kSamples);
  std::geometric_distribution<std::size_t> burst(1e-3);
  while (samples.size() < kSamples) {
    std::this_thread::sleep_for(2ms);
    for (std::size_t left = std::min(burst(random), kSamples - samples.size()); left > 0; --left) {
      const std::int64_t utc = machine_ns(CLOCK_REALTIME);
      const std::int64_t reference = machine_ns(CLOCK_MONOTONIC_RAW);
      const cotime_stamp stamp = cotime_stamp_now(clock);
      samples.push_back(
          {stamp, {reference, machine_ns(CLOCK_MONOTONIC_RAW)}, {utc, machine_ns(CLOCK_REALTIME)}});
    }
  }
  return samples;
}

void time_reads(const cotime::Clock& typed, Figures& figures) {
  cotime_clock* const clock = typed.handle();
  const auto now = [clock](std::size_t) { return cotime_now(clock); };
  const auto synced_until = [clock](std::size_t) { return cotime_synced_until(clock); };
  const auto peer = [](std::size_t) { return machine_ns(CLOCK_MONOTONIC); };
  figures["clock_gettime"] = cost_of_each(kCalls, peer);
  figures["now"] = cost_of_each(kCalls, now);
  figures["clock_gettime, 16 threads"] = cost_among_threads(peer);
  figures["now, 16 threads"] = cost_among_threads(now);
  figures["C++ now"] = cost_of_each(kCalls, [&](std::size_t) { return typed.now(); });
  const cotime::Clock observer = cotime::Clock::observer();
  figures["observer's now"] =
      cost_of_each(kCalls, [own = observer.handle()](std::size_t) { return cotime_now(own); });
  figures["C++ observer's now"] = cost_of_each(kCalls, [&](std::size_t) { return observer.now(); });
  figures["stamp_now"] = cost_of_each(kCalls, [clock](std::size_t) { return cotime_stamp_now(clock); });
  figures["synced_until"] = cost_of_each(kCalls, synced_until);
  figures["synced_until, 16 threads"] = cost_among_threads(synced_until);
  cotime::Clock::Watch watch(typed, 1ms, 1s);
  figures["watch_check"] = cost_of_each(kCalls / 10, [&](std::size_t) { return watch.check(); });

  for (std::size_t i = 0; i < kCalls; ++i) {
    const std::int64_t until = cotime_synced_until(clock);
    const std::int64_t before = machine_ns(CLOCK_MONOTONIC_RAW);
    const cotime_reading reading = cotime_now(clock);
    require(Bracket{before, machine_ns(CLOCK_MONOTONIC_RAW)}.admits(reading), "now");
    require(reading.time_ns >= until || reading.status == COTIME_SYNCED, "synced_until");
  }
}

void time_handles(Figures& figures) {
  const auto open_and_read = [](std::size_t) { return cotime::Clock().now(); };
  figures["open, read and close"] = cost_of_each(100, open_and_read);
  figures["open an observer, read and close"] =
      cost_of_each(100, [](std::size_t) { return cotime::Clock::observer().now(); });
  std::vector<cotime::Clock> others(4000);
  figures["open, read and close, beside 4,000 handles"] = cost_of_each(100, open_and_read);
  others.clear();
  figures["open, read and close, after 4,000 closed"] = cost_of_each(100, open_and_read);
}

// A tick is due at every wait, so that only the library's own work is timed.
void time_cycles(const cotime::Clock& clock, Figures& figures) {
  constexpr std::int64_t kHz = 480'000'000;
  cotime::Clock::Cycle by_period(clock, 2ns, 0ns, 1s, cotime::Clock::unbounded);
  cotime::Clock::Cycle by_rate(clock, cotime::Clock::Hz{kHz}, 0ns, 1s, cotime::Clock::unbounded);
  figures["C++ wait for a due tick of a period"] =
      cost_of_each(kCalls, [&](std::size_t) { return by_period.wait(); });
  figures["C++ wait for a due tick of a rate"] =
      cost_of_each(kCalls, [&](std::size_t) { return by_rate.wait(); });
  cotime_cycle* cycle = nullptr;
  const auto open = [&] {
    cotime_cycle_close(cycle);
    return cotime_cycle_open_hz(clock.handle(), COTIME_REFERENCE, kHz, 0, 0, COTIME_UNBOUNDED, &cycle);
  };
  figures["cycle_open_hz and close"] = cost_of_each(1000, [&](std::size_t) { return open(); });
  cotime_tick tick{};
  figures["wait for a due tick of a rate"] =
      cost_of_each(kCalls, [&](std::size_t) { return cotime_cycle_wait(cycle, &tick); });
  cotime_cycle_close(cycle);
  const std::int64_t into_second = tick.deadline_ns % 1'000'000'000;
  require((into_second * kHz + 999'999'999) / 1'000'000'000 * 1'000'000'000 / kHz == into_second,
          "cycle_open_hz");
}

// The first `count` samples, `length` at a call.
void time_arrays(cotime_clock* clock, const std::vector<Sample>& samples, std::size_t length,
                 const std::string& label, Figures& figures) {
  const std::size_t count = std::max(length, 2 * kCalls);
  const auto time = [&](const std::string& call, const auto& each) {
    figures[call + ", " + label] =
        cost_of_each(count / length, [&](std::size_t i) { return each(i * length); }) /
        static_cast<double>(length);
  };
  const auto check = [&](const std::string& call, const auto& results, Bracket Sample::* truth) {
    for (std::size_t i = 0; i < count; ++i) require((samples[i].*truth).admits(results[i]), call);
  };
  std::vector<cotime_stamp> stamps(count);
  for (std::size_t i = 0; i < count; ++i) stamps[i] = samples[i].stamp;
  std::vector<cotime_reading> readings(count);
  time("convert", [&](std::size_t at) {
    cotime_convert(clock, &stamps[at], length, &readings[at]);
    return 0;
  });
  check("convert", readings, &Sample::reference);

  std::vector<cotime_reading> results(count);
  if (cotime_to_utc(clock, readings.data(), results.data()) != 0) return;
  time("to_utc", [&](std::size_t at) {
    return length == 1 ? cotime_to_utc(clock, &readings[at], &results[at])
                       : cotime_to_utc_many(clock, &readings[at], length, &results[at]);
  });
  check("to_utc", results, &Sample::utc);

  std::vector<std::int64_t> times(count);
  std::ranges::transform(results, times.begin(), &cotime_reading::time_ns);
  time("from_utc", [&](std::size_t at) {
    return length == 1 ? cotime_from_utc(clock, times[at], &results[at])
                       : cotime_from_utc_many(clock, &times[at], length, &results[at]);
  });
  for (std::size_t i = 0; i < count; ++i)
    require(Bracket{readings[i].time_ns, readings[i].time_ns}.admits(results[i]), "from_utc");
}

void time_typed_translations(const cotime::Clock& clock, Figures& figures) {
  cotime_standing standing{};
  if (cotime_host_standing(clock.handle(), &standing) != 0) return;
  figures["host_standing"] = cost_of_each(kCalls, [&](std::size_t) { return clock.host_standing(); });
  figures["host_quality"] = cost_of_each(kCalls, [&](std::size_t) {
    cotime_quality quality{};
    return cotime_host_quality(clock.handle(), 500, 1000, &quality) + quality.smp_synch;
  });
  figures["C++ host_quality"] = cost_of_each(kCalls, [&](std::size_t) {
    return clock.host_quality(std::chrono::nanoseconds{500}, std::chrono::microseconds{1});
  });
  std::vector<cotime::Clock::Reading> readings(kCalls);
  std::ranges::generate(readings, [&] { return clock.now(); });
  std::vector<cotime::Clock::Utc> results(kCalls);
  figures["C++ to_utc, one"] = cost_of_each(kCalls, [&](std::size_t i) { return clock.to_utc(readings[i]); });
  figures["C++ to_utc, 50,000"] = cost(
      kCalls, [&] { require(clock.to_utc(readings.data(), kCalls, results.data()) == 0, "C++ to_utc"); });
}

Figures measure() {
  const cotime::Clock clock;
  Figures figures;
  time_reads(clock, figures);
  time_handles(figures);
  time_cycles(clock, figures);
  time_typed_translations(clock, figures);
  std::mt19937 random{std::random_device{}()};
  std::vector<Sample> samples = take_samples(clock.handle(), random);
  time_arrays(clock.handle(), samples, 1, "one", figures);
  time_arrays(clock.handle(), samples, 10, "10", figures);
  time_arrays(clock.handle(), samples, kSamples, "a million", figures);
  std::ranges::shuffle(samples, random);
  time_arrays(clock.handle(), samples, kSamples, "a million, shuffled", figures);
  return figures;
}

}  // namespace
}  // namespace cotime::bench

int main() try { std::cout << cotime::bench::measure() << '\n'; } catch (const std::exception& error) {
  std::cerr << "bench_calls: " << error.what() << '\n';
  return 1;
}
