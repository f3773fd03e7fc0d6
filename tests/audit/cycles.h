// Two threads that race for the ticks of one cycle after another.
#pragma once

#include <barrier>

#include "application.h"

namespace audit {

class Race {
 public:
  explicit Race(cotime_clock* clock) : clock_(clock) {}

  // Each thread takes a core of its own, if the guest has two.
  [[noreturn]] void run(Application application, int runner) {
    take_core(runner);
    for (;;) {
      if (runner == 0) open();
      turn_.arrive_and_wait();
      while (left_.fetch_sub(1) > 0) take_tick(application, runner == 1 && backs_up_);
      cotime_cycle_done(cycle_);
      turn_.arrive_and_wait();
      if (runner == 0) cotime_cycle_close(cycle_);
    }
  }

 private:
  static void take_core(int runner) {
    cpu_set_t cores;
    if (::sched_getaffinity(0, sizeof cores, &cores) != 0) fail("sched_getaffinity");
    const int chosen = (::getpid() + runner) % CPU_COUNT(&cores);
    for (int core = 0, place = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &cores) && place++ != chosen) CPU_CLR(core, &cores);
    }
    if (::sched_setaffinity(0, sizeof cores, &cores) != 0) fail("sched_setaffinity");
  }

  void open() {
    period_ = std::llround(spread(2.5e5, 2e8));
    phase_ = truth() % period_;
    tolerance_ = std::llround(spread(100, 1e5));
    max_error_ = draw_max_error();
    backs_up_ = !backs_up_;
    left_ = 30;
    previous_ = 0;
    if (cotime_cycle_open(clock_, period_, phase_, tolerance_, max_error_, &cycle_) != 0)
      fail("cotime_cycle_open");
  }

  // A tick is held until the record is written, and sometimes for longer than the period.
  void take_tick(Application& application, bool backs_up) {
    cotime_tick tick{};
    int result = 0;
    Record record = application.observe(kTick, [&] {
      result = backs_up ? cotime_cycle_back_up(cycle_, &tick) : cotime_cycle_wait(cycle_, &tick);
      return tick.woke;
    });
    record[kHolders] = holders_++;
    // A tick with no deadline uses up none, and deadlines compare only within an epoch.
    if (tick.woke.status != COTIME_UNSYNCED && schedule_epoch_.exchange(tick.woke.epoch) != tick.woke.epoch)
      previous_ = 0;
    record[kPrevious] = tick.deadline_ns == 0 ? previous_.load() : previous_.exchange(tick.deadline_ns);
    record[kPreviousDisruptions] = previous_disruptions_.exchange(tick.woke.disruptions);
    record[kPreviousEpoch] = previous_epoch_.exchange(record[kEpoch]);
    record[kPreviousAt] = previous_at_.exchange(record[kBefore] + record[kWidth]);
    record[kDeadline] = tick.deadline_ns;
    record[kMissed] = static_cast<std::int64_t>(tick.missed);
    record[kResult] = result;
    record[kPeriod] = period_;
    record[kPhase] = phase_;
    record[kTolerance] = tolerance_;
    record[kMaxError] = max_error_;
    application.write(record);
    if (spread(1, 1000) < 2) nap(spread(1e-4, 3e-2));
    --holders_;
    if (spread(1, 100) < 10) cotime_cycle_done(cycle_);
  }

  cotime_clock* clock_;
  cotime_cycle* cycle_ = nullptr;
  std::int64_t period_ = 0, phase_ = 0, tolerance_ = 0, max_error_ = 0;
  std::atomic<std::int64_t> left_ = 0, holders_ = 0, previous_ = 0, previous_disruptions_ = 0;
  std::atomic<std::int64_t> previous_epoch_ = 0, previous_at_ = 0;
  std::atomic<std::uint64_t> schedule_epoch_ = 0;
  bool backs_up_ = false;
  std::barrier<> turn_{2};
};

}  // namespace audit
