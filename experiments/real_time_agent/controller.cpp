// A controller that notes how late each of its ticks ends, and prints a line of JSON.
//
//   controller_experiment spin|sleep SECONDS
//
// `spin` ticks at 50 kHz and never yields. `sleep` ticks at 1 kHz: it sleeps until 100 us before each tick,
// spins, and then works for 300 us. Its lateness is that of the work's end. A cloud VM makes many ticks
// late by itself, so those in which another thread took the core are counted apart.
#include <cotime.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "base/kernel_clocks.h"

namespace cotime {
namespace {

using namespace std::chrono_literals;

Nanos now() { return read_clock(CLOCK_MONOTONIC); }

long preemptions() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

void spin_until(Nanos time) {
  while (now() < time) {
  }
}

// Time that is taken from the thread meanwhile does not count as work.
void work(Nanos time) {
  for (Nanos last = now(); time > 0ns;) {
    const Nanos step = now() - last;
    last += step;
    if (step < 1us) time -= step;
  }
}

void control(cotime_clock* clock, bool sleeps, std::chrono::seconds length) {
  const Nanos period = sleeps ? 1ms : 20us;
  const Nanos job = sleeps ? 300us : 0us;
  std::vector<Nanos> lateness(static_cast<std::size_t>(length / period));
  std::vector<Nanos> preempted;
  preempted.reserve(lateness.size());
  long seen = preemptions();
  std::int64_t outside = 0;
  std::int64_t least_margin_ns = INT64_MAX;
  Nanos tick = now() + 1ms;
  for (Nanos& late : lateness) {
    tick += period;
    if (const timespec wake = to_timespec(tick - 100us); sleeps)
      static_cast<void>(::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake, nullptr));
    spin_until(tick);
    work(job);
    const long count = preemptions();
    late = now() - tick - job;
    if (std::exchange(seen, count) != count) preempted.push_back(late);
    const cotime_reading reading = cotime_now(clock);
    outside += reading.status != COTIME_SYNCED;
    least_margin_ns = std::min(least_margin_ns, std::max(cotime_synced_until(clock) - reading.time_ns, 0L));
  }
  const auto over = [](const std::vector<Nanos>& delays, Nanos limit) {
    return std::ranges::count_if(delays, [limit](Nanos late) { return late > limit; });
  };
  fmt::print(R"({{"any_over_100us": {}, "preempted": {}, "over_20us": {}, "over_100us": {}, "lost_us": {}, )"
             R"("worst_us": {}, "outside": {}, "least_margin_ms": {}}})",
             over(lateness, 100us), preempted.size(), over(preempted, 20us), over(preempted, 100us),
             std::reduce(preempted.begin(), preempted.end()) / 1us,
             preempted.empty() ? 0 : std::ranges::max(preempted) / 1us, outside, least_margin_ns / 1'000'000);
}

}  // namespace
}  // namespace cotime

int main(int argc, char** argv) {
  cotime_clock* clock = nullptr;
  if (argc != 3 || cotime_open(nullptr, &clock) != 0) return 2;
  cotime::control(clock, std::string_view{argv[1]} == "sleep", std::chrono::seconds{std::stoi(argv[2])});
}
