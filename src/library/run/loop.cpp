#include "library/run/loop.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "library/run/program_clock.h"
#include "library/run/session.h"
#include "library/run/trust.h"

namespace cotime::run {
namespace {

// A program's loops start in any order, and the fastest must get its step. So a loop this young holds up
// none.
constexpr std::int64_t kStartUp = 1'000'000'000;
constexpr std::int64_t kAnySlack = INT64_MAX;
// A period in trouble counts so much against one that is not. A single stall is no sign of anything.
constexpr int kWeight = 8;
constexpr int kTooMuch = 3 * kWeight;

Starved& starved_here() {
  auto& all = ledger()->starved;
  return all[current_cpu() % all.size()];
}

}  // namespace

void Loop::start(std::int64_t period, std::int64_t origin) {
  resign();
  if (period != period_) stop(0);
  Loop next = period == period_ ? *this : Loop{};
  next.period_ = period;
  next.origin_ = origin;
  next.locked_ = next.has_stepped_ = next.has_made_room_ = false;
  *this = next;
}

void Loop::stop(std::int64_t lost) {
  resign();
  fired_ = 0;
  if (!has_tally()) return;
  tally().counted_until = 0;
  tally().late += lost;
}

void Loop::leave_alone() {
  if (has_tally()) tally().is_left_alone.set(true);
  stop(0);
}

bool Loop::has_tally() const { return number_ != 0 && forks_ == forks(); }

void Loop::resign() const {
  if (forks_ == forks() && company_ == 0) clock_offset().resign(due_);
}

Tally& Loop::tally() const {
  auto& tallies = ledger()->tallies;
  return tallies[std::clamp<std::size_t>(number_, 1, tallies.size()) - 1];
}

void Loop::enrol(int timer) {
  if (!has_tally()) {
    forks_ = forks();
    number_ = ++ledger()->loops;
    if (Tally& own = tally(); number_ <= ledger()->tallies.size()) {
      own.process = ::getpid();
      own.thread = ::gettid();
      own.has_foreign_ids.set(has_foreign_ids());
      own.timer = timer;
      if (own.has_foreign_ids.get() && timer < 0) note_end_of_thread_in(own);
      ::prctl(PR_GET_NAME, own.name.data());
      own.period.store(period_, std::memory_order_release);
    }
  }
  if (timer >= 0) tally().timer.store(timer, std::memory_order_relaxed);
  enrol_for_notice(number_);
}

// By how much it may step the clock as it becomes the leader. Empty if it is not to replace the leader.
std::optional<std::int64_t> Loop::step_to_lead(Leader leader, const Fix& fix, std::int64_t shift) {
  const ClockOffset offset = clock_offset();
  const std::int64_t now = fix.now.time_ns + shift;
  const std::int64_t overdue = now - offset.leader_due();
  const bool outranks = offset.outranks(period_, leader);
  std::int64_t step = modulo(origin_ - ledger()->schedule.phase - shift, offset.grid(period_));
  bool steps = true;
  bool beside = false;
  const std::optional<std::int64_t> slack = offset.followers_slack(now);
  if (!locked_) {
    // A leader that is overdue has ended, or else has lost more already than the step will cost it.
    const bool has_ended = leader.period == 0 || overdue >= step;
    steps = (outranks || has_ended) && step < slack.value_or(INT64_MAX);
    beside = (slack || !has_ended) && period_ != ledger()->schedule.period;
  } else if (wants_room_) {
    // A little in each period, so that a faster loop fires no burst.
    step = std::min(step % period_, std::max(offset.grid(leader.period), kHarmlessStep));
  } else if (step_is_put_off_) {
    steps = leader.period == period_ && step < slack.value_or(INT64_MAX);
  } else {
    // A slower one took it for ended, or had to have room.
    steps = outranks && has_stepped_ && leader.period > period_ && step < slack.value_or(INT64_MAX);
  }
  step_is_put_off_ = steps && (!locked_ || step_is_put_off_) && offset.would_rush_a_thread(step, now);
  if (steps && !step_is_put_off_ && offset.afford(period_, step, now, beside)) return step;
  const bool inherits = leader.period != period_ && overdue > offset.grid(period_);
  return outranks || inherits ? std::optional(0) : std::nullopt;
}

// Only a trusted clock locks a loop, or steps the program's.
void Loop::follow(const Fix& fix, bool may_step) {
  const ClockOffset offset = clock_offset();
  leads_ = settle_leader(offset, fix, may_step && fix.trusted).period == period_;
  if (shift_) {
    lock_to_ticks(offset, *shift_);
  } else if (!locked_) {
    delay_ = 0;  // A loop that has been locked keeps its delay, so that its periods stay even.
  }
}

// Corrects the clock offset, and makes this loop the leader if it should be. Sets `shift_`, and returns the
// leader. No loop waits for another, so it tries again whenever the leader has changed meanwhile.
Leader Loop::settle_leader(const ClockOffset& offset, const Fix& fix, bool may_step) {
  const bool was_disrupted = std::exchange(stretch_, fix.stretch()) != fix.stretch() || !fix.trusted;
  for (;;) {
    const Leader leader = offset.leader();
    shift_ = fix.trusted || locked_ ? offset.follow(fix, leader, may_step, was_disrupted) : std::nullopt;
    if (offset.leader() != leader) continue;  // The new one's step would pass for nearly a period of drift.
    if (!may_step) return leader;

    const std::int64_t shift = shift_.value_or(offset.rough_shift(fix));
    const std::optional<std::int64_t> step = step_to_lead(leader, fix, shift);
    if (!step) return leader;
    const Leader own{period_, shift + *step};
    const bool has_replaced = offset.replace_leader(fix, leader, own);
    if (has_replaced) {
      note_former_leader(offset, leader, fix.now.time_ns + shift, *step);
      has_stepped_ = has_stepped_ || !locked_;
    }
    due_ = offset.leader_due();
    shift_ = own.shift;
    if (has_replaced) return own;
  }
}

// A slower loop that has just been replaced may be asleep. It does not know yet that it follows, so this says
// so for it.
void Loop::note_former_leader(const ClockOffset& offset, Leader former, std::int64_t now,
                              std::int64_t step) const {
  const bool is_slower = former.period > period_ && former.period == offset.grid(former.period);
  if (is_slower && offset.leader_due() > now)
    offset.note_follower(kAnySlack, now, offset.leader_due() + step);
}

// Works out the delay from its deadlines to their ticks.
void Loop::lock_to_ticks(const ClockOffset& offset, std::int64_t shift) {
  delay_ = modulo(ledger()->schedule.phase + shift - origin_, std::min(period_, offset.grid(period_)));
  if (!locked_ && delay_ != 0) has_stepped_ = false;
  locked_ = true;

  const bool has_got_room = std::exchange(wants_room_, false) && delay_ == 0;
  if (!has_got_room) return;
  ledger()->made_room_for |= size_of(period_);
  has_made_room_ = true;
  crowding_ = 0;
}

Aim Loop::aim_at(std::int64_t deadline, const Fix& fix) const {
  const std::int64_t time = deadline + delay();
  const std::int64_t left = shift_ ? time - *shift_ - fix.now.time_ns : time - program_offset() - fix.kernel;
  return {.fix = fix, .time = time, .left = left, .on_tick = shift_ && delay() == delay_};
}

// Its number tells its own entry from that of another loop on the same ticks. Those may come in either order.
void Loop::stay_leader(std::int64_t time) {
  constexpr int kTicksRemembered = 8;
  const std::int64_t now = program_now(CLOCK_MONOTONIC);
  if ((!leads_ || delay_ != 0) && period_ == clock_offset().grid(period_))
    clock_offset().note_follower(now - origin_ > kStartUp ? period_ - delay_ : kAnySlack, now,
                                 std::max(time, now) + 2 * period_);
  if (!leads_) return;
  const auto own_mark = static_cast<std::int64_t>(number_ % ledger()->tallies.size());
  const std::int64_t due = std::max(time, now) + period_ + own_mark;
  if (!bears_delay_ && delay_ == 0) clock_offset().pin_until(due);
  if (due != due_) company_ = std::max(company_ - 1, 0);
  if (clock_offset().set_leader_due(due) != std::exchange(due_, due)) company_ = kTicksRemembered;
}

bool Loop::pass_to(std::int64_t time, const Aim& aim) {
  if (time == fired_) return false;
  const std::int64_t periods = fired_ != 0 ? (time - fired_ + period_ / 2) / period_ : 0;
  Tally& own = tally();
  const std::int64_t for_command = time - ahead_of_command().monotonic;
  own.counted_until.store(for_command, std::memory_order_relaxed);
  if (aim.on_tick && aim.fix.trusted) own.kept_until.store(for_command, std::memory_order_relaxed);
  if (periods > 1) own.late += periods - 1;
  // A loop that is catching up after a stall is late too, but less so each time.
  const std::int64_t lag = std::max<std::int64_t>(-aim.left, 0);
  const bool falls_behind = std::exchange(lag_, lag) < lag && lag > period_;
  note_overrun(periods > 1 || falls_behind, for_command + lag);
  fired_ = time;
  return true;
}

// A faster loop's spins may be why it has overrun from the start.
void Loop::doubt_period() {
  trials_left_ = 3;
  if (!has_tally()) ban_spins(program_now(CLOCK_MONOTONIC) - ahead_of_command().monotonic);
}

void Loop::note_overrun(bool has_overrun, std::int64_t time) {
  overruns_ = std::max(overruns_ + (has_overrun ? kWeight : -1), 0);
  if (overruns_ < kTooMuch) return;
  overruns_ = 0;
  ban_spins(time);
}

// Only a try shows whether the spins are the cause, and costs a few periods. So the tries grow rarer.
void Loop::ban_spins(std::int64_t time) {
  constexpr std::int64_t kShortestBan = 1'000'000'000;
  constexpr std::int64_t kLongestBan = 512 * kShortestBan;
  Starved& starved = starved_here();
  if (time < starved.until && starved.period == period_ && spin_ban_ != 0) {
    // It overruns with no spins too, so they may go on for as long as they were to stop.
    starved.until = time;
    no_ban_until_ = time + spin_ban_;
  }
  const std::int64_t since_ban = time - std::max(starved.until.load(), no_ban_until_);
  if (time < no_ban_until_ || (since_ban < 0 && starved.period >= period_)) return;
  spin_ban_ = since_ban < kShortestBan ? std::clamp(8 * spin_ban_, kShortestBan, kLongestBan) : kShortestBan;
  starved.period = period_;
  starved.until = time + spin_ban_;
}

bool Loop::may_spin(std::int64_t time) const {
  const Starved& starved = starved_here();
  return starved.period <= period_ || time - ahead_of_command().monotonic > starved.until;
}

// A loop is *crowded* if its work fits in a period, but its work and its delay together do not. A stall does
// the same now and then, so it takes three in a short time.
void Loop::note_return(std::int64_t now, std::int64_t deadline, bool regular) {
  const std::int64_t work = now - fired_;
  // A program that makes no call for a deadline which has passed has done the work of several periods.
  const std::int64_t passes = continues_at(deadline) && work >= period_
                                  ? std::max<std::int64_t>((deadline + delay() - fired_) / period_, 1)
                                  : 1;
  const bool lacks_room = work / passes + delay_ > period_ || (passes > 1 && delay() != 0);
  const bool crowded = work / passes < period_ && lacks_room && (let_go_ || !regular);
  crowding_ = std::clamp(crowding_ + (crowded ? kWeight : -1), 0, kTooMuch);
  follow_trial(work, deadline);
  if ((!bears_delay_ && delay_ != 0) || (!regular && took_delay_for_overrun(now, deadline)))
    crowding_ = kTooMuch;

  if (crowding_ == 0) let_go_ = false;
  if (crowding_ < kTooMuch) return;
  let_go_ = true;
  wants_room_ = !has_made_room_ && !clock_offset().is_pinned(now) &&
                (period_ == ledger()->schedule.period || (ledger()->made_room_for & size_of(period_)) == 0);
}

// Begins, continues or ends a trial of a doubtful period. See doubt_period().
void Loop::follow_trial(std::int64_t work, std::int64_t deadline) {
  constexpr int kTrial = 3;  // So many equal steps show a faster loop.
  on_trial_ = std::max(on_trial_ - 1, 0);
  const bool has_time_to_spare = 2 * work < period_;
  if (trials_left_ == 0 || !has_time_to_spare || !continues_at(deadline)) return;
  const bool confirmed = deadline - fired_ >= period_;  // Only a firing with no delay can do that.
  trials_left_ = confirmed ? 0 : trials_left_ - 1;
  on_trial_ = confirmed ? 0 : kTrial;
}

// Some programs count their deadlines anew from the present when they find themselves late. If one does that
// at its first ticks, the delay is the cause, and it would do so at every start.
bool Loop::took_delay_for_overrun(std::int64_t now, std::int64_t deadline) const {
  const std::int64_t counted_from = deadline - period_;
  const bool begins_again = !continues_at(deadline) && counted_from >= fired_ && counted_from <= now;
  const bool has_just_started = fired_ - origin_ < 3 * period_;
  return begins_again && has_just_started && now - fired_ < delay();
}

void Loop::count_off_schedule() const {
  if (has_tally()) ++tally().off_schedule;
}

}  // namespace cotime::run
