// A 1 kHz controller that prints, in microseconds, each stretch for which another thread took its core.
//
//   held_up_experiment SECONDS BUSY_US PHASE_US
//
// Interrupts and the machine's own hypervisor take the core too, but switch no thread, and are left out.
#include <fmt/ranges.h>
#include <sys/resource.h>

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

void control(Nanos length, Nanos busy, Nanos phase) {
  std::vector<std::int64_t> stretches;
  for (const Nanos end = now() + length; now() < end;) {
    const Nanos tick = (now() - phase) / 1ms * 1ms + 1ms + phase;
    const timespec wake = to_timespec(tick);
    static_cast<void>(::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake, nullptr));
    long seen = preemptions();
    for (Nanos last = now(); last < tick + busy;) {
      const Nanos step = now() - last;
      last += step;
      if (step < 2us) continue;
      if (const long count = preemptions(); std::exchange(seen, count) != count)
        stretches.push_back(step / 1us);
    }
  }
  fmt::print("{}\n", fmt::join(stretches, " "));
}

}  // namespace
}  // namespace cotime

int main(int argc, char** argv) {
  using std::chrono::microseconds;
  if (argc != 4) return 2;
  cotime::control(std::chrono::seconds{std::stoi(argv[1])}, microseconds{std::stoi(argv[2])},
                  microseconds{std::stoi(argv[3])});
}
