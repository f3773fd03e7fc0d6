// One periodic loop of the program, and how its deadlines are laid on the schedule's ticks.
#pragma once

#include <cotime.h>

#include <cstdint>

#include "run/ledger.h"

namespace cotime::run {

class Loop {
 public:
  // Whether a loop of this period can be put on the schedule. The report names one that cannot.
  [[nodiscard]] static bool admits(std::int64_t period);

  // With another period it is another loop. That of a new object is 0.
  void set_period(std::int64_t period);

  [[nodiscard]] std::int64_t period() const { return period_; }

  // Whether this deadline is a whole number of periods from the last.
  [[nodiscard]] bool continues_at(std::int64_t deadline) const {
    return period_ != 0 && (deadline - deadline_) % period_ == 0;
  }

  // Lays a deadline of the program's clock on a tick. Returns that clock's offset from the kernel's.
  std::int64_t aim_at(std::int64_t deadline);

  // Does that too, and waits for the tick. False if a signal ended the wait.
  [[nodiscard]] bool wait(std::int64_t deadline);

  void count_off_schedule() const;

 private:
  struct Fix;

  [[nodiscard]] static Fix take_fix();
  [[nodiscard]] Tally& tally() const;
  [[nodiscard]] std::int64_t choose_tick(const Fix& fix) const;
  [[nodiscard]] std::int64_t widest_bound() const;
  void enrol();
  void follow(std::int64_t deadline, const Fix& fix);
  void count(std::atomic<std::uint64_t>& verdicts);

  std::int64_t period_ = 0;
  std::uint64_t number_ = 0;  // From 1, in the order of the run's loops' first waits.
  unsigned forks_ = 0;        // A forked child's copy is another loop.
  std::int64_t deadline_ = 0;
  std::int64_t counted_ = 0;  // The last deadline that is in the tally, or 0.
  std::int64_t offset_ = 0;
  std::int64_t until_ = 0;  // On the kernel's clock: when the loop counts as given up.

  // While it is locked, a deadline's tick is `shift_` earlier, on the timescale that the last two name.
  bool locked_ = false;
  bool steers_ = false;  // Its thread's clock.
  std::int64_t shift_ = 0;
  std::uint64_t epoch_ = 0;
  std::uint32_t disruptions_ = 0;
};

}  // namespace cotime::run
