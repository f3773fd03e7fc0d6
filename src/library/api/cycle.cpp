// A periodic schedule that several threads may wait on. tests/model/cycle.pml checks the claim.
//
// Each waiter looks at the schedule without a lock, to learn how long it may sleep. When a tick seems due, it
// tries to take the hold, and decides again under it, from a fresh reading. So a peek that is stale or torn
// costs a wasted try at worst, and a thread that is stalled anywhere outside the hold delays nobody.
#include <cotime.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cstring>
#include <memory>
#include <utility>

#include "clock/page/epoch.h"
#include "clock/page/margin.h"
#include "library/api/api.h"
#include "library/api/hold.h"
#include "library/api/place.h"
#include "library/api/scale_reader.h"
#include "library/api/schedule.h"
#include "library/api/sleeper.h"
#include "library/api/tick_timer.h"

namespace cotime::clock {
namespace {

constexpr std::int64_t kNone = INT64_MIN;
// In ns, for the thread that spins. A backup that has just woken is cold, and would fire later if it won.
constexpr std::int64_t kHeadStart = 10'000;
// About 10 us, in which the winner of a race has moved the schedule on.
constexpr std::uint32_t kSpinsForHolder = 256;

// Written under the hold, which orders it. Other threads read it as a hint.
template <class T>
class Hint {
 public:
  Hint() = default;
  explicit Hint(T value) : value_(value) {}
  [[nodiscard]] T get() const { return value_.load(std::memory_order_relaxed); }
  void set(T value) { value_.store(value, std::memory_order_relaxed); }

 private:
  std::atomic<T> value_{};
};

// The same for a Place, word by word.
class PlaceHint {
 public:
  PlaceHint() { set({}); }
  [[nodiscard]] Place get() const {
    Words words{};
    std::ranges::transform(words_, words.begin(), &Hint<std::uint64_t>::get);
    return std::bit_cast<Place>(words);
  }
  void set(const Place& place) {
    const auto words = std::bit_cast<Words>(place);
    for (std::size_t each = 0; each < words.size(); ++each) words_[each].set(words[each]);
  }

 private:
  using Words = std::array<std::uint64_t, sizeof(Place) / sizeof(std::uint64_t)>;
  std::array<Hint<std::uint64_t>, std::tuple_size_v<Words>> words_;
};

// What cotime_cycle_turn::opaque holds.
struct Turn {
  Approach approach;
  std::int64_t aim;  // That of the approach.
  std::uint32_t refusals;
  std::uint16_t begun;
  std::uint16_t rung_for;  // The descriptor called for this wait.

  // An event loop has had some of its sleep already.
  void note_ring(std::optional<Nanos> spare) {
    rung_for = spare ? 1 : 0;
    approach.span_ns = spare.value_or(Nanos::zero()).count();
  }
};

// A reading on a cycle's timescale. It is a type of its own, so that it cannot be given out as one of the
// reference.
struct CycleReading {
  cotime_reading on_scale;
  std::uint64_t run;  // See Place::Moment.
};

class Cycle {
 public:
  struct Parameters {
    Schedule schedule;
    std::int64_t tolerance;
    std::int64_t max_error;
  };

  Cycle(Reader& reader, std::optional<Scale> scale, const Parameters& parameters)
      : reader_(reader),
        parameters_(parameters),
        scale_(scale ? std::make_unique<ScaleReader>(reader, *scale) : nullptr) {}
  Cycle(const Cycle&) = delete;
  Cycle& operator=(const Cycle&) = delete;
  ~Cycle() { delete timer_.load(); }

  int step(Turn& turn, Punctuality punctuality, cotime_tick& tick) {
    TickTimer* const timer =
        timer_.load(std::memory_order_acquire);  // Pairs with descriptor(), which makes it.
    const bool exact = punctuality == Punctuality::kExact;
    if (std::exchange(turn.begun, 1) == 0) {
      done();
      if (const int failure = Hold::enrol()) return -failure;
      if (timer != nullptr && exact) turn.note_ring(timer->answer());
    }
    NextTick ahead = peek(punctuality, tick);
    // The timer rang only for a poll, which claim() answers.
    if (turn.rung_for != 0 && ahead.paced && Nanos{ahead.left} > kNotice) ahead.aim = kNone, ahead.left = 0;
    const auto next_sleep = [&] {
      if (turn.aim != ahead.aim) begin_approach(turn, ahead, punctuality);
      if (ahead.left > 0) return turn.approach.next_sleep(reader_, Nanos{ahead.left}, punctuality);
      return hold_.taken() ? back_off(turn.refusals) : Nanos::zero();
    };
    if (const Nanos span = next_sleep(); span != Nanos::zero()) {
      if (sleep_in_slices(reader_, span, [&] { return ahead = peek(punctuality, tick), next_sleep(); }))
        return COTIME_WAITING;
      // The tick is still to come, and a loop that waits for edges needs a new one.
      if (timer != nullptr && turn.rung_for != 0) timer->set(ahead.aim, [] { return Nanos::zero(); });
      tick = {.woke = reader_.now()};
      return -EINTR;
    }
    // Before the spin, so that the system call comes neither between the tick and the caller, nor after it.
    // But a loop that still holds the last tick must hear of this one.
    if (timer != nullptr && (exact || ahead.left <= 0) && !hold_.taken()) set_for_following(*timer, ahead);
    return ahead.left <= 0 && hold_.try_take() ? claim(turn, punctuality, timer, tick) : COTIME_WAITING;
  }

  void done() { hold_.release(); }

  // Throws std::system_error or std::bad_alloc.
  [[nodiscard]] int descriptor() {
    TickTimer* timer = timer_.load();
    if (timer != nullptr) return timer->descriptor();
    auto made = std::make_unique<TickTimer>(reader_, Nanos{schedule().period()});
    if (!timer_.compare_exchange_strong(timer, made.get())) return timer->descriptor();
    timer = made.release();
    const bool took = hold_.try_take();
    set_for_next(*timer);
    if (took) done();
    return timer->descriptor();
  }

  // `woke` is the same moment on the reference.
  [[nodiscard, gnu::always_inline]] CycleReading read(cotime_reading& woke) const {
    const cotime_reading now = scale_ ? read_on_scale(woke) : woke = reader_.now();
    return {now, woke.epoch + (now.disruptions - woke.disruptions)};
  }

  [[nodiscard]] int recheck(cotime_tick& tick) {
    if (!hold_.mine() || !fired_.get() || tick.deadline_ns != last_fired_.get()) return COTIME_UNTRUSTED;
    // A new sample of the host's clock may put the present a little before the deadline again.
    for (;;) {
      const CycleReading now = read(tick.woke);
      if (is_disrupted(now) || !trusts(reader_, now.on_scale, parameters_.max_error)) {
        fired_.set(false);
        return COTIME_UNTRUSTED;
      }
      const std::int64_t late = now.on_scale.time_ns - tick.deadline_ns;
      if (late >= 0) return late <= parameters_.tolerance ? COTIME_ON_TIME : COTIME_LATE;
    }
  }

  [[nodiscard]] std::int64_t trusted_until() const {
    const Course course = scale_ ? scale_->course() : Course{};
    const Outlook outlook = reader_.outlook();
    const std::int64_t synced = ns(outlook.synced_until) - outlook.reading.time_ns;
    if (outlook.reading.status != COTIME_SYNCED || synced <= 0) return 0;
    const auto after = [&](std::int64_t span) {
      cotime_reading then = outlook.reading;
      then.time_ns += span;
      const Nanos first =
          std::min(std::max(Nanos{then.error_ns}, outlook.widest) + kRoundingRoom, kSyncedLimit);
      if (span > 0) then.error_ns = widest_error(first, Nanos{span}, Nanos{synced}).count();
      return scale_ ? scale_->along(course, then) : then;
    };
    const cotime_reading now = after(0);
    if (now.status == COTIME_UNSYNCED || now.error_ns > parameters_.max_error) return 0;
    std::int64_t good = 0;
    for (std::int64_t bad = synced + 1; bad - good > 1;) {
      const std::int64_t middle = good + (bad - good) / 2;
      const cotime_reading then = after(middle);
      (then.error_ns <= parameters_.max_error && then.disruptions == now.disruptions ? good : bad) = middle;
    }
    return after(good).time_ns;
  }

 private:
  // The next tick, as one reading sees it.
  struct NextTick {
    int result;        // COTIME_WAITING unless it is due.
    std::int64_t aim;  // On the clock if that is trusted, else on the counter.
    std::int64_t left;
    std::uint32_t disruptions;  // On the cycle's timescale.
    Place::Moment moment;
    bool has_time;
    std::int64_t number;  // That of the tick that would be given now.
    bool paced = false;   // The aim is on the counter.
  };

  [[nodiscard]] const Schedule& schedule() const { return parameters_.schedule; }

  [[nodiscard, gnu::noinline]] cotime_reading read_on_scale(cotime_reading& woke) const {
    const Course course = scale_->course();
    woke = reader_.now();
    return scale_->along(course, woke);
  }

  [[gnu::noinline]] void begin_approach(Turn& turn, const NextTick& ahead, Punctuality punctuality) const {
    turn = {{turn.rung_for * turn.approach.span_ns}, ahead.aim, 0, 1, turn.rung_for};
    if (ahead.aim == kNone) return;
    // An event loop has slept already, and the descriptor has just woken it.
    const Nanos left{ahead.left};
    const Nanos spare = std::max(left, Nanos{turn.approach.span_ns});
    const Nanos lead = std::max(lead_for(reader_, spare, punctuality), turn.rung_for * left);
    tell_agent(reader_, {Nanos{schedule().period()}, schedule().time_of(0), left, spare, lead});
  }

  // Under the hold, which it keeps unless the wait goes on. Whoever moves the schedule sets the timer by it.
  int claim(const Turn& turn, Punctuality punctuality, TickTimer* timer, cotime_tick& tick) {
    const bool polled = turn.rung_for != 0 && paced_.get() != kNone && schedule().period() > kNotice.count();
    const bool had_no_schedule = next_.get() == kNone;
    const NextTick ahead = peek(punctuality, tick);
    if (timer != nullptr && ahead.moment.run != run_.get()) timer->forget_aim();
    if (ahead.left <= 0) move_on(ahead, tick);
    if (polled) offer_unless_polled_past(tick);
    // The timer is set already, unless this is a later tick than the thread had foreseen.
    if (ahead.result == COTIME_ON_TIME || ahead.result == COTIME_LATE) {
      if (punctuality == Punctuality::kExact) turn.approach.end(Nanos{-ahead.left});
      if (timer == nullptr || timer->is_set_for(next_.get())) return ahead.result;
      set_for_next(*timer);
      return recheck(tick);
    }
    const bool distant = timer != nullptr && set_for_next(*timer) > kNotice;
    if (ahead.result == COTIME_UNTRUSTED) return COTIME_UNTRUSTED;
    // The timer rang at the pace of an untrusted clock. A loop must not be held up until a distant first
    // tick.
    if (distant && had_no_schedule && turn.rung_for != 0) {
      tick = {.woke = tick.woke};
      return COTIME_UNTRUSTED;
    }
    done();
    return COTIME_WAITING;
  }

  // The clock may have been trusted since the last poll. The return from a private epoch is told first, as
  // a disruption.
  void offer_unless_polled_past(cotime_tick newest) {
    if (next_.get() == kNone) {
      const NextTick ahead = peek(Punctuality::kExact, newest);
      if (ahead.result != COTIME_WAITING || ahead.aim != kNone) return;
      move_on(ahead, newest);
    }
    if (schedule().newest_at(newest.deadline_ns) > place_.get().last &&
        newest.deadline_ns != last_fired_.get() &&
        Nanos{read(newest.woke).on_scale.time_ns - newest.deadline_ns} <= kRecoveryPollPeriod)
      next_.set(newest.deadline_ns);
  }

  [[nodiscard]] bool is_disrupted(const CycleReading& now) const {
    return had_time_.get() && (now.run != run_.get() || now.on_scale.disruptions != disruptions_.get());
  }

  // For the moment that is `on` after the prospect's.
  void set_timer(TickTimer& timer, const NextTick& ahead, std::int64_t on) const {
    timer.set(ahead.aim + on, [&] {
      if (ahead.aim == kNone) return Nanos::zero();
      cotime_reading woke{};
      const std::int64_t now = ahead.paced ? ns(reader_.counter().now()) : read(woke).on_scale.time_ns;
      return Nanos{std::min(ahead.left, ahead.aim - now) + on};
    });
  }

  // For the tick after the one that is about to be given out.
  void set_for_following(TickTimer& timer, const NextTick& ahead) const {
    if (ahead.aim == kNone) return;
    const std::int64_t late = std::max<std::int64_t>(-ahead.left, 0);
    const std::int64_t on = ahead.paced
                                ? (late / schedule().period() + 1) * schedule().period()
                                : schedule().time_of(schedule().newest_at(ahead.aim + late) + 1) - ahead.aim;
    set_timer(timer, ahead, on);
  }

  // For the next return, and says how far off that is. The holder starts the schedule if it can.
  Nanos set_for_next(TickTimer& timer) {
    cotime_tick tick{};
    NextTick ahead = peek(Punctuality::kExact, tick);
    if (ahead.result == COTIME_WAITING && ahead.aim == kNone && hold_.mine()) {
      move_on(ahead, tick);
      ahead = peek(Punctuality::kExact, tick);
    }
    set_timer(timer, ahead,
              ahead.paced ? std::min<std::int64_t>(kRecoveryPollPeriod.count() - ahead.left, 0) : 0);
    return Nanos{ahead.left};
  }

  // The holder may need this very CPU, so only the end of a race is spun for.
  static Nanos back_off(std::uint32_t& refusals) {
    if (refusals < kSpinsForHolder + kSlice / kShortestSleep) ++refusals;
    return kShortestSleep * (std::max(refusals, kSpinsForHolder) - kSpinsForHolder);
  }

  // Fills in the tick that would be given now. The spin runs it too, which keeps it warm for the claim.
  [[nodiscard, gnu::noinline]] NextTick peek(Punctuality punctuality, cotime_tick& tick) const {
    const CycleReading reading = read(tick.woke);
    const std::int64_t now = reading.on_scale.time_ns;
    const std::int64_t newest = schedule().newest_at(now);
    const Place::Moment moment{newest, tick.woke.epoch, reading.run};
    const bool has_time = reading.on_scale.status != COTIME_UNSYNCED;
    const Place place = place_.get().at(moment);
    const bool good = trusts(reader_, reading.on_scale, parameters_.max_error);
    const bool trusted = good && !is_disrupted(reading);
    const std::int64_t number = place.next(moment, trusted);
    const auto prospect = [&](int result, std::int64_t aim, std::int64_t left, bool paced = false) {
      return NextTick{result, aim, left, reading.on_scale.disruptions, moment, has_time, number, paced};
    };
    const NextTick at_once = prospect(COTIME_UNTRUSTED, kNone, 0);
    tick.deadline_ns = schedule().time_of(number);
    tick.missed = has_time ? place.missed_before(number, moment) : 0;

    if (!trusted) {
      // Ticks that were used up further ahead of a slow clock would be lacking once it is trusted again.
      if (number > newest + 1 || !has_time) tick.deadline_ns = 0, tick.missed = 0;
      const std::int64_t paced = paced_.get();
      if (paced == kNone) return at_once;
      if (good) {  // Only a clock that stays untrusted is paced. This one can fire at its next tick.
        tick = {.woke = tick.woke};
        return at_once;
      }
      const std::int64_t left = paced - ns(reader_.counter().now());
      if (left > schedule().period()) return at_once;  // The counter has jumped back.
      return prospect(left > 0 ? int{COTIME_WAITING} : COTIME_UNTRUSTED, paced, left, true);
    }
    const std::int64_t next = next_.get();
    if (next == kNone) return prospect(COTIME_WAITING, next, 0);
    const std::int64_t left = next - now + (punctuality == Punctuality::kBackup ? kHeadStart : 0);
    const int result = now - tick.deadline_ns <= parameters_.tolerance ? COTIME_ON_TIME : COTIME_LATE;
    return prospect(left > 0 ? COTIME_WAITING : result, next, left);
  }

  // Under the hold: notes that the tick is given out, or starts the schedule.
  void move_on(const NextTick& ahead, const cotime_tick& tick) {
    const std::int64_t period = schedule().period();
    const Place place = ahead.has_time ? place_.get().at(ahead.moment) : place_.get();
    const bool gives_tick =
        ahead.result == COTIME_UNTRUSTED ? tick.deadline_ns != 0 : ahead.result != COTIME_WAITING;
    place_.set(gives_tick ? place.after(ahead.number, ahead.moment) : place);
    if (ahead.result == COTIME_UNTRUSTED) {
      const bool keeps_pace = ahead.aim != kNone && ahead.left > -period;
      paced_.set((keeps_pace ? ahead.aim : ns(reader_.counter().now())) + period);
      next_.set(kNone);
    } else {
      paced_.set(kNone);
      next_.set(schedule().time_of(std::max(place.last, ahead.number) + 1));
      if (gives_tick) last_fired_.set(tick.deadline_ns);
    }
    if (ahead.result != COTIME_WAITING) fired_.set(ahead.result != COTIME_UNTRUSTED);
    run_.set(ahead.moment.run);
    disruptions_.set(ahead.disruptions);
    if (tick.woke.status != COTIME_UNSYNCED) had_time_.set(true);
  }

  Reader& reader_;
  const Parameters parameters_;
  const std::unique_ptr<ScaleReader> scale_;  // Null on the reference.
  std::atomic<TickTimer*> timer_{nullptr};    // Made when it is first asked for.

  // Two cache lines, both of which the spin reads. So a claim fetches no other.
  alignas(64) Hold hold_;
  Hint<std::int64_t> last_fired_{kNone};  // A deadline, which outlasts the run.
  Hint<std::int64_t> next_{kNone};   // A deadline, or kNone until a trusted reading starts the schedule anew.
  Hint<std::int64_t> paced_{kNone};  // On the counter: when a clock that stays untrusted is next told of.
  Hint<std::uint64_t> run_;          // These two are as they were at the last tick or start.
  Hint<std::uint32_t> disruptions_;
  Hint<bool> fired_;     // The last return was ON_TIME or LATE.
  Hint<bool> had_time_;  // The clock's first setting is no disruption.
  PlaceHint place_;
};

}  // namespace
}  // namespace cotime::clock

using cotime::Nanos;
using cotime::clock::Cycle;
using cotime::clock::Schedule;

struct cotime_cycle : Cycle {
  using Cycle::Cycle;
};

namespace {

int open_cycle(cotime_clock* clock, int timescale, const std::optional<Schedule>& schedule,
               int64_t tolerance_ns, int64_t max_error_ns, cotime_cycle** cycle) {
  using cotime::clock::Scale;
  if (cycle == nullptr) return -EINVAL;
  *cycle = nullptr;
  std::optional<Scale> scale;
  if (timescale == COTIME_UTC) scale = Scale::kUtc;
  if (timescale == COTIME_TAI) scale = Scale::kTai;
  if (clock == nullptr || (!scale && timescale != COTIME_REFERENCE) || !schedule || tolerance_ns < 0 ||
      max_error_ns < 0)
    return -EINVAL;
  const Cycle::Parameters parameters{*schedule, tolerance_ns, max_error_ns};
  return cotime::clock::result_of([&] { *cycle = new cotime_cycle(clock->reader, scale, parameters); });
}

}  // namespace

int cotime_cycle_open(cotime_clock* clock, int64_t period_ns, int64_t phase_ns, int64_t tolerance_ns,
                      int64_t max_error_ns, cotime_cycle** cycle) {
  return cotime_cycle_open_on(clock, COTIME_REFERENCE, period_ns, phase_ns, tolerance_ns, max_error_ns,
                              cycle);
}

int cotime_cycle_open_on(cotime_clock* clock, int timescale, int64_t period_ns, int64_t phase_ns,
                         int64_t tolerance_ns, int64_t max_error_ns, cotime_cycle** cycle) {
  return open_cycle(clock, timescale, Schedule::of_period(Nanos{period_ns}, Nanos{phase_ns}), tolerance_ns,
                    max_error_ns, cycle);
}

int cotime_cycle_open_hz(cotime_clock* clock, int timescale, int64_t hz, int64_t phase_ns,
                         int64_t tolerance_ns, int64_t max_error_ns, cotime_cycle** cycle) {
  return open_cycle(clock, timescale, Schedule::of_rate(hz, Nanos{phase_ns}), tolerance_ns, max_error_ns,
                    cycle);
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

int cotime_cycle_fd(cotime_cycle* cycle) {
  if (cycle == nullptr) return -EINVAL;
  int descriptor = -1;
  const int failure = cotime::clock::result_of([&] { descriptor = cycle->descriptor(); });
  return failure < 0 ? failure : descriptor;
}

cotime_reading cotime_cycle_now(cotime_cycle* cycle) {
  cotime_reading on_reference{};
  return cycle->read(on_reference).on_scale;
}

int cotime_cycle_recheck(cotime_cycle* cycle, cotime_tick* tick) {
  return cycle != nullptr && tick != nullptr ? cycle->recheck(*tick) : -EINVAL;
}

int64_t cotime_cycle_trusted_until(cotime_cycle* cycle) { return cycle->trusted_until(); }

void cotime_cycle_done(cotime_cycle* cycle) {
  if (cycle != nullptr) cycle->done();
}
