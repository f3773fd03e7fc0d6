// The inspector's checks of a cycle in an event loop, on any timescale, and of a loop under `cotime run`.
#pragma once

#include <optional>
#include <utility>

#include "tally.h"

namespace audit {

class EventLoopInspector {
 public:
  void take_opening() {
    calm_looks_ = -1;
    promised_ = previous_ = 0;
    unexplained_.reset();
  }

  void take_look(const Record& record) {
    const Reading now(record);
    const Ns at = record[kPreviousAt];
    if (now.bounded()) bound_.check(at, now.wrong_by());
    calm_looks_ = now.disruptions == last_.disruptions && now.epoch == last_.epoch ? calm_looks_ + 1 : 0;
    if (calm_looks_ == 0) promised_ = 0;
    const bool owed = now.after + record[kMaxError] < promised_;
    if (owed) trusted_until_.check(at, now.error - record[kMaxError]);
    // A disruption counts from the tick before, which is two looks back.
    if (unexplained_ && owed && calm_looks_ >= 2) result_.check(at, *unexplained_ ? 1 : 0);
    if (calm_looks_ > 0) promised_ = record[kDeadline];
    last_ = now;
  }

  void take_tick(const Record& tick) {
    const Reading call(tick);
    const Ns at = tick[kPreviousAt];
    const Ns deadline = tick[kDeadline];
    const Ns period = tick[kPeriod];
    const Ns error = tick[kMaxError];
    const bool trusted = tick[kResult] != COTIME_UNTRUSTED;
    const Ns previous = std::exchange(previous_, trusted ? deadline : 0);
    unexplained_ = !trusted && previous != 0;
    descriptor_.check(at, tick[kHolders]);
    if (!trusted) return;
    // A thread that is held up within the call gets a later tick than it was woken for.
    const Ns rung_for = deadline - tick[kMissed] * period;
    if (previous != 0) descriptor_.check(at, rung_for - error - call.before - 1'000'000 - period / 1000);
    early_.check(at, deadline - error - call.after);
    const bool in_turn = previous == 0 || deadline == previous + (tick[kMissed] + 1) * period;
    const bool may_be_on_time = call.before <= deadline + tick[kTolerance] + error;
    const bool may_be_late = call.after > deadline + tick[kTolerance] - error;
    const bool fits =
        tick[kResult] == COTIME_ON_TIME ? may_be_on_time : tick[kResult] == COTIME_LATE && may_be_late;
    result_.check(at, in_turn && fits && deadline % period == tick[kPhase] ? 0 : 1);
  }

 private:
  Tally bound_{"cycle_bound"}, trusted_until_{"trusted_until"}, descriptor_{"cycle_descriptor"};
  Tally early_{"polled_tick_early"}, result_{"polled_tick_result"};
  Reading last_;
  std::int64_t calm_looks_ = -1;  // Since the last disruption.
  Ns promised_ = 0;
  Ns previous_ = 0;                  // The last tick's deadline, if it was trusted.
  std::optional<bool> unexplained_;  // Whether the last tick was untrusted, after one that was not.
};

// A record's time is that of the program's own CLOCK_MONOTONIC.
class UnchangedInspector {
 public:
  void take(const Record& record) {
    const Reading woke(record);
    const Ns period = record[kPeriod];
    const Ns late = woke.time - record[kDeadline];
    clock_.check(woke.after, std::max(last_.time - woke.time, -late));
    // Where the deadline lay on the reference, however late the thread woke. The clock may be 1 us off, its
    // pairing with the kernel's another, and the kernel's drifts by up to 500 ppm from that pairing on.
    const Ns past = ((woke.before - late - record[kPhase]) % period + period) % period;
    const Ns allowed = 2000 + record[kWidth] + (late + period) / 2000;
    if (repeats_ >= 2) phase_.check(woke.after, std::min(past, period - past) - allowed);
    if (repeats_ < 2) repeats_ = record[kDeadline] - deadline_ == period ? repeats_ + 1 : 0;
    deadline_ = record[kDeadline];
    if (last_.after == 0) {
      seen_from_ = woke.after;
      signals_ = record[kResult];
    } else if (woke.after - last_.after > kSilence) {
      finish();
      seen_from_ = woke.after;
    }
    if (std::exchange(signals_, record[kResult]) != record[kResult])
      std::cout << "signalled " << last_.before << ' ' << woke.after << '\n';
    if (repeats_ == 2 && !std::exchange(locked_, true)) std::cout << "locked " << woke.after << '\n';
    last_ = woke;
  }

  void finish() const {
    if (seen_from_ != 0) std::cout << "seen " << seen_from_ << ' ' << last_.after << '\n';
  }

 private:
  Tally clock_{"run_clock"}, phase_{"run_phase"};
  Reading last_;
  Ns deadline_ = 0, seen_from_ = 0;
  std::int64_t repeats_ = 0, signals_ = 0;
  bool locked_ = false;
};

}  // namespace audit
