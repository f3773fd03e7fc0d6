// A control loop, to be run on one core at a real-time priority. It works for a share of each period, and at
// 100% never sleeps. It prints its hold-ups, as hold_ups.h says.
//
//   bench_controller HZ BUSY_PERCENT PHASE_NS [GUEST CLOCK TALLY]
//
// With a clock it waits on a cycle, takes 50,000 stamps a second, and keeps its counts in the file TALLY.
// Without one it makes no use of cotime.
#include <functional>
#include <string>
#include <vector>

#include "common/base/errors.h"
#include "common/platform/mapping.h"
#include "plant/hold_ups.h"
#include "plant/worker.h"

namespace cotime::bench {
namespace {

constexpr std::int64_t kStampsPerS = 50'000;

// `begin_cycle` waits for a tick of `clock`, and does the work that comes first.
[[noreturn]] void control(const Work& work, std::int64_t busy_percent, clockid_t clock,
                          const std::function<void()>& begin_cycle) {
  const Nanos period{work.period_ns()};
  const Nanos phase{work.phase_ns};
  for (HoldUps hold_ups;;) {
    begin_cycle();
    hold_ups.look();
    Nanos last = read_clock(clock);
    // A cycle's tick may come early by the clock's error.
    const Nanos tick = (last + std::chrono::microseconds{1} - phase) / period * period + phase;
    while (last < tick + period * busy_percent / 100) {
      const Nanos step = read_clock(clock) - last;
      if (step >= kLeastHoldUp) hold_ups.look(step);
      last = step >= kLeastHoldUp ? read_clock(clock) : last + step;
    }
  }
}

void sleep_until_a_tick(const Work& work) {
  const Nanos period{work.period_ns()};
  const Nanos phase{work.phase_ns};
  const timespec wake = to_timespec((read_clock(CLOCK_MONOTONIC) - phase) / period * period + period + phase);
  static_cast<void>(::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake, nullptr));
}

int run(const std::vector<std::string>& arguments) {
  if (arguments.size() != 3 && arguments.size() != 6)
    throw BadInput("give HZ BUSY_PERCENT PHASE_NS [GUEST CLOCK TALLY]");
  const Work work{kStampsPerS, std::stoll(arguments[0]), std::stoll(arguments[2])};
  const std::int64_t busy_percent = std::stoll(arguments[1]);
  if (arguments.size() == 3) {
    control(work, busy_percent, CLOCK_MONOTONIC, [&] {
      if (busy_percent < 100) sleep_until_a_tick(work);
    });
  }
  const platform::Mapping tally(arguments[5], platform::Access::kWrite, sizeof(Tally));
  VisitedGuest guest(std::stoul(arguments[3]), arguments[4].c_str());
  if (!guest.open()) throw std::runtime_error("cannot open " + arguments[4]);
  Worker worker(guest, tally.as<Tally>(), work);
  control(work, busy_percent, CLOCK_MONOTONIC_RAW, [&] {
    worker.fire();
    worker.stamp();
  });
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  return cotime::exit_code_of("bench_controller",
                              [&] { return cotime::bench::run({argv + 1, argv + argc}); });
}
