// A periodic schedule that several threads may wait on. tests/model/cycle.pml checks the claim.
//
// Each waiter looks at the schedule without a lock, to learn how long it may sleep. When a tick seems due, it
// tries to take the hold, and decides again under it, from a fresh reading. So a look that is stale or torn
// costs a wasted try at worst, and a thread that is stalled anywhere outside the hold delays nobody.
#include <cotime.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <utility>

#include "library/hold.h"
#include "library/opening.h"
#include "library/sleeper.h"
#include "library/waiter.h"

namespace cotime::clock {
namespace {

constexpr Nanos kLongestPeriod = std::chrono::days{366};
constexpr std::int64_t kNone = INT64_MIN;
// In ns, for the thread that spins. A backup that has just woken is cold, and would fire later if it won.
constexpr std::int64_t kHeadStart = 10'000;
// About 10 us, in which the winner of a race has moved the schedule on.
constexpr std::uint32_t kSpinsForHolder = 256;

// Written under the hold, which orders it. Other threads read it as a hint.
template <class T>
class Hint {
 public:
  explicit Hint(T value = {}) : value_(value) {}
  [[nodiscard]] T get() const { return value_.load(std::memory_order_relaxed); }
  void set(T value) { value_.store(value, std::memory_order_relaxed); }

 private:
  std::atomic<T> value_;
};

// What cotime_cycle_turn::opaque holds.
struct Turn {
  Approach approach;
  std::int64_t aim;  // That of the approach.
  std::uint32_t refusals;
  std::uint32_t begun;
};

class Cycle {
 public:
  struct Parameters {
    std::int64_t period;
    std::int64_t phase;
    std::int64_t tolerance;
    std::int64_t max_error;
  };

  Cycle(Reader& reader, const Parameters& parameters) : reader_(reader), parameters_(parameters) {}

  int step(Turn& turn, Punctuality punctuality, cotime_tick& tick) {
    if (std::exchange(turn.begun, 1) == 0) {
      done();
      if (const int failure = Hold::enrol()) return -failure;
    }
    Prospect ahead = look(punctuality, tick);
    const auto next_sleep = [&] {
      if (turn.aim != ahead.aim) turn = {.aim = ahead.aim, .begun = 1};
      if (ahead.left > 0) return turn.approach.next_sleep(reader_, Nanos{ahead.left}, punctuality);
      return hold_.taken() ? back_off(turn.refusals) : Nanos::zero();
    };
    if (const Nanos span = next_sleep(); span != Nanos::zero()) {
      if (sleep_in_slices(reader_, span, [&] { return ahead = look(punctuality, tick), next_sleep(); }))
        return COTIME_WAITING;
      tick = {.woke = reader_.now()};
      return -EINTR;
    }
    if (ahead.left > 0 || !hold_.try_take()) return COTIME_WAITING;
    ahead = look(punctuality, tick);
    if (ahead.left <= 0) move_on(ahead, tick);
    if (ahead.result == COTIME_WAITING) done();
    return ahead.result;
  }

  void done() { hold_.release(); }

 private:
  // The next tick, as one reading sees it.
  struct Prospect {
    int result;        // COTIME_WAITING unless it is due.
    std::int64_t aim;  // On the clock if that is trusted, else on the counter.
    std::int64_t left;
  };

  // The holder may need this very CPU, so only the end of a race is spun for.
  static Nanos back_off(std::uint32_t& refusals) {
    if (refusals < kSpinsForHolder + kSlice / kShortestSleep) ++refusals;
    return kShortestSleep * (std::max(refusals, kSpinsForHolder) - kSpinsForHolder);
  }

  // Fills in the tick that would be given now. The spin runs it too, which keeps it warm for the claim.
  [[nodiscard, gnu::noinline]] Prospect look(Punctuality punctuality, cotime_tick& tick) const {
    const cotime_reading& now = tick.woke = reader_.now();
    const std::int64_t period = parameters_.period;
    const bool same_epoch = now.epoch == epoch_.get();
    const bool disrupted = had_time_.get() && (!same_epoch || now.disruptions != disruptions_.get());
    const bool good = trusts(reader_, now, parameters_.max_error);
    const bool trusted = good && !disrupted;
    const std::int64_t last = same_epoch ? last_.get() : kNone;
    const std::int64_t past = (now.time_ns - parameters_.phase) % period;
    const std::int64_t newest = now.time_ns - past - (past < 0 ? period : 0);
    tick.deadline_ns = trusted ? newest : std::max(newest, (last == kNone ? newest : last) + period);
    tick.missed = last == kNone ? 0 : (tick.deadline_ns - last) / period - 1;

    if (!trusted) {
      // Ticks that were used up further ahead of a slow clock would be lacking once it is trusted again.
      if (tick.deadline_ns > newest + period || now.status == COTIME_UNSYNCED) tick.deadline_ns = 0;
      const std::int64_t paced = paced_.get();
      if (paced == kNone) return {COTIME_UNTRUSTED, kNone, 0};
      if (good) {  // Only a clock that stays untrusted is paced. This one can fire at its next tick.
        tick = {.woke = now};
        return {COTIME_UNTRUSTED, kNone, 0};
      }
      const std::int64_t left = paced - ns(reader_.counter().now());
      if (left > period) return {COTIME_UNTRUSTED, kNone, 0};  // The counter has jumped back.
      return {left > 0 ? int{COTIME_WAITING} : COTIME_UNTRUSTED, paced, left};
    }
    const std::int64_t next = next_.get();
    if (next == kNone) return {COTIME_WAITING, next, 0};
    const std::int64_t left = next - now.time_ns + (punctuality == Punctuality::kBackup ? kHeadStart : 0);
    const int result = now.time_ns - newest <= parameters_.tolerance ? COTIME_ON_TIME : COTIME_LATE;
    return {left > 0 ? COTIME_WAITING : result, next, left};
  }

  // Under the hold: notes that the tick is given out, or starts the schedule.
  void move_on(const Prospect& ahead, const cotime_tick& tick) {
    const std::int64_t period = parameters_.period;
    if (tick.woke.epoch != epoch_.get()) last_.set(kNone);
    if (ahead.result == COTIME_UNTRUSTED) {
      const bool keeps_pace = ahead.aim != kNone && ahead.left > -period;
      paced_.set((keeps_pace ? ahead.aim : ns(reader_.counter().now())) + period);
      next_.set(kNone);
      if (tick.deadline_ns != 0) last_.set(tick.deadline_ns);
    } else {
      paced_.set(kNone);
      next_.set(std::max(last_.get(), tick.deadline_ns) + period);
      if (ahead.result != COTIME_WAITING) last_.set(tick.deadline_ns);
    }
    epoch_.set(tick.woke.epoch);
    disruptions_.set(tick.woke.disruptions);
    if (tick.woke.status != COTIME_UNSYNCED) had_time_.set(true);
  }

  Reader& reader_;
  const Parameters parameters_;

  // One cache line, so that a claim fetches no other.
  alignas(64) Hold hold_;
  Hint<std::int64_t> last_{kNone};   // The deadline of the last tick given out.
  Hint<std::int64_t> next_{kNone};   // kNone until a trusted reading starts the schedule, or starts it again.
  Hint<std::int64_t> paced_{kNone};  // On the counter: when a clock that stays untrusted is next told of.
  Hint<std::uint64_t> epoch_;        // These two are as they were at the last tick or start.
  Hint<std::uint32_t> disruptions_;
  Hint<bool> had_time_;  // The clock's first setting is no disruption.
};

}  // namespace
}  // namespace cotime::clock

using cotime::clock::Cycle;

struct cotime_cycle : Cycle {
  using Cycle::Cycle;
};

int cotime_cycle_open(cotime_clock* clock, int64_t period_ns, int64_t phase_ns, int64_t tolerance_ns,
                      int64_t max_error_ns, cotime_cycle** cycle) {
  if (cycle == nullptr) return -EINVAL;
  *cycle = nullptr;
  if (clock == nullptr || phase_ns < 0 || phase_ns >= period_ns ||
      period_ns > cotime::clock::kLongestPeriod.count() || tolerance_ns < 0 || max_error_ns < 0)
    return -EINVAL;
  return cotime::clock::result_of(
      [&] { *cycle = new cotime_cycle(clock->reader, {period_ns, phase_ns, tolerance_ns, max_error_ns}); });
}

void cotime_cycle_close(cotime_cycle* cycle) { delete cycle; }

int cotime_cycle_step(cotime_cycle* cycle, cotime_cycle_turn* turn, cotime_tick* tick) {
  using cotime::clock::Punctuality;
  auto notes = std::bit_cast<cotime::clock::Turn>(turn->opaque);
  const int result =
      cycle->step(notes, turn->backup != 0 ? Punctuality::kBackup : Punctuality::kExact, *tick);
  std::memcpy(turn->opaque, &notes, sizeof notes);
  return result;
}

// For callers that do not compile the header.
int(cotime_cycle_wait)(cotime_cycle* cycle, cotime_tick* tick) { return cotime_cycle_here(cycle, 0, tick); }

int cotime_cycle_back_up(cotime_cycle* cycle, cotime_tick* tick) { return cotime_cycle_here(cycle, 1, tick); }

void cotime_cycle_done(cotime_cycle* cycle) {
  if (cycle != nullptr) cycle->done();
}
