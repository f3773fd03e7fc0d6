// The one clock of a run: the kernel's, plus an offset that keeps it in step with the schedule. Every loop
// and the command may correct that offset, and none waits for another. See journal/one-clock-for-a-run.md.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>

#include "library/run/ledger.h"
#include "library/run/schedule_clock.h"

namespace cotime::run {

// Any loop meets a delay of this length from the scheduler now and then.
constexpr std::int64_t kHarmlessStep = 1'000'000;

[[nodiscard]] constexpr std::int64_t modulo(std::int64_t time, std::int64_t period) {
  return (time % period + period) % period;
}

// Periods of one size are within a factor of two.
[[nodiscard]] constexpr std::uint64_t size_of(std::int64_t period) {
  return std::bit_floor(static_cast<std::uint64_t>(period));
}

// Returns what it then holds.
std::int64_t raise_to(std::atomic<std::int64_t>& shared, std::int64_t least);

class ClockOffset {
 public:
  // The caller's CLOCK_MONOTONIC is `ahead` of the command's, on which the ledger's times are.
  ClockOffset(Ledger& ledger, std::int64_t ahead) : ledger_(ledger), ahead_(ahead) {}

  // The distance between the ticks on which a loop of this period may begin, if it leads.
  [[nodiscard]] std::int64_t grid(std::int64_t period) const;
  [[nodiscard]] bool outranks(std::int64_t period, Leader leader) const;

  [[nodiscard]] Leader leader() const;
  [[nodiscard]] std::int64_t leader_due() const { return ledger_.leader_due + ahead_; }
  // Returns what it was.
  [[nodiscard]] std::int64_t set_leader_due(std::int64_t time) const {
    return ledger_.leader_due.exchange(time - ahead_) + ahead_;
  }
  // Undoes that, unless another loop has set a time since.
  void resign(std::int64_t due) const;

  // Loops that begin again and again must not make the clock fast, nor ever later for others that run
  // `beside` them. If the step is within their budget, this books it. None is while the run has a steered
  // loop.
  [[nodiscard]] bool afford(std::int64_t period, std::int64_t step, std::int64_t now, bool beside) const;

  // The leader cannot bear a delay, so no other loop may step the clock to make room for itself.
  void pin_until(std::int64_t time) const { ledger_.pinned_until = time - ahead_; }
  [[nodiscard]] bool is_pinned(std::int64_t now) const { return now - ahead_ <= ledger_.pinned_until; }

  // A thread that may be a loop, but is not yet known for one, has begun a sleep of that length.
  void note_starting_thread(std::int64_t length, std::int64_t now) const;
  // Whether that step would make such a thread fire a burst.
  [[nodiscard]] bool would_rush_a_thread(std::int64_t step, std::int64_t now) const;

  void note_follower(std::int64_t slack, std::int64_t now, std::int64_t until) const;
  // Empty if no follower runs.
  [[nodiscard]] std::optional<std::int64_t> followers_slack(std::int64_t now) const;

  // By how much the program's clock is ahead of the schedule's timescale, give or take the fix's error.
  [[nodiscard]] std::int64_t rough_shift(const Fix& fix) const {
    return fix.kernel + ledger_.offset - fix.now.time_ns;
  }

  // Corrects the offset for drift, and with `may_step` for a disruption too. Returns the exact shift, or
  // nothing if the clock is not in step. It then runs at the kernel's rate. `was_disrupted` is false if the
  // caller's last fix was of the same trusted stretch.
  [[nodiscard]] std::optional<std::int64_t> follow(const Fix& fix, Leader leader, bool may_step,
                                                   bool was_disrupted) const;

  // Replaces the leader, and steps the clock forward to its shift. False if it is no longer `seen`.
  [[nodiscard]] bool replace_leader(const Fix& fix, Leader seen, Leader wanted) const;

 private:
  Ledger& ledger_;
  std::int64_t ahead_;
};

}  // namespace cotime::run
