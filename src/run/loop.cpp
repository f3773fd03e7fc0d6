#include "run/loop.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>

#include "run/program_clock.h"
#include "run/session.h"
#include "run/trust.h"

namespace cotime::run {

void Loop::start(std::int64_t period, std::int64_t origin) {
  if (forks_ == forks()) pace().resign(due_);
  Loop next = period == period_ ? *this : Loop{};
  next.period_ = period;
  next.origin_ = origin;
  next.locked_ = next.has_stepped_ = false;
  *this = next;
}

void Loop::stop(std::int64_t lost) {
  if (number_ != 0 && forks_ == forks()) {
    pace().resign(due_);
    tally().late += lost;
  }
  fired_ = 0;
}

Tally& Loop::tally() const {
  auto& tallies = ledger()->tallies;
  return tallies[std::clamp<std::size_t>(number_, 1, tallies.size()) - 1];
}

void Loop::enrol() {
  if (number_ == 0 || forks_ != forks()) {
    forks_ = forks();
    number_ = ++ledger()->loops;
    if (Tally& own = tally(); number_ <= ledger()->tallies.size()) {
      own.process = ::getpid();
      own.thread = ::gettid();
      ::prctl(PR_GET_NAME, own.name.data());
      own.period.store(period_, std::memory_order_release);
    }
  }
  enrol_for_notice(number_);
}

// By how much it may step the clock as it takes the lead. Empty if it is to leave the lead alone.
std::optional<std::int64_t> Loop::step_to_lead(Lead lead, const Fix& fix, std::int64_t shift,
                                               bool repeated) const {
  const Pace run = pace();
  const std::int64_t grid = run.grid(period_);
  const std::int64_t step = modulo(origin_ - ledger()->schedule.phase - shift, grid);
  const std::int64_t overdue = fix.now.time_ns + shift - run.lead_due();
  const bool outranks = run.outranks(period_, lead);
  if (locked_) {
    if (plea_ == Plea::kDue && step % period_ < std::max(run.grid(lead.period), kHarmlessStep))
      return step % period_;
    if (outranks && has_stepped_) return step;  // Another took it for ended, or had to have room.
    return outranks || (lead.period != period_ && overdue > grid) ? std::optional(0) : std::nullopt;
  }
  // A leader that is overdue has ended, or else has lost more already than the step will cost it.
  if (!outranks && overdue < step) return std::nullopt;
  // A timer that is set anew after each expiry would step the clock every time.
  if (!repeated && ledger()->lead_unproven.exchange(true) && !outranks) return std::nullopt;
  return step;
}

// Only a trusted clock locks a loop, or steps the program's.
void Loop::follow(const Fix& fix, bool repeated) {
  const Pace run = pace();
  Lead lead{};
  for (bool settled = false; !settled;) {
    lead = run.lead();
    shift_ = fix.trusted || locked_ ? run.follow(fix, lead, fix.trusted) : std::nullopt;
    if (!fix.trusted) break;
    const std::int64_t shift = shift_.value_or(run.rough_shift(fix));
    const auto step = step_to_lead(lead, fix, shift, repeated);
    if (!step) break;
    const Lead own{period_, shift + *step};
    settled = run.take_lead(fix, lead, own);
    has_stepped_ = has_stepped_ || (settled && !locked_);
    lead = own;
    shift_ = own.shift;
  }
  leads_ = lead.period == period_;
  if (!locked_) delay_ = 0;  // One that has been locked keeps its pace.
  if (shift_)
    delay_ = modulo(ledger()->schedule.phase + *shift_ - origin_, std::min(period_, run.grid(period_)));
  if (!fix.trusted || !shift_) return;
  if (plea_ == Plea::kDue) plea_ = Plea::kSpent, crowding_ = 0;
  if (repeated && leads_ && ledger()->lead_unproven) ledger()->lead_unproven = false;
  // With nobody to follow, it waits until it may lead.
  locked_ = locked_ || repeated || delay_ == 0 || fix.now.time_ns + *shift_ <= run.lead_due();
  if (!locked_) shift_.reset(), delay_ = 0, leads_ = false;
}

Aim Loop::aim_at(std::int64_t deadline, const Fix& fix) const {
  const std::int64_t time = deadline + delay();
  const std::int64_t left = shift_ ? time - *shift_ - fix.now.time_ns : time - program_offset() - fix.kernel;
  return {.fix = fix, .time = time, .left = left, .on_tick = shift_ && delay() == delay_};
}

void Loop::keep_lead(std::int64_t time) {
  if (leads_) pace().set_lead_due(due_ = std::max(time, program_now(CLOCK_MONOTONIC)) + period_);
}

bool Loop::pass_to(std::int64_t time) {
  if (time == fired_) return false;
  const std::int64_t periods = fired_ != 0 ? (time - fired_ + period_ / 2) / period_ : 0;
  if (periods > 1) tally().late += periods - 1;
  fired_ = time;
  return true;
}

// A stall does the same now and then, so it takes three in a short time.
void Loop::note_return(std::int64_t now, bool regular) {
  constexpr int kWeight = 8;
  constexpr int kTooMuch = 3 * kWeight;
  const std::int64_t work = now - fired_;
  const bool crowded = work < period_ && work + delay_ > period_ && (let_go_ || !regular);
  crowding_ = std::clamp(crowding_ + (crowded ? kWeight : -1), 0, kTooMuch);
  if (crowding_ == 0) let_go_ = false;
  if (crowding_ < kTooMuch) return;
  let_go_ = plea_ == Plea::kSpent;
  if (!let_go_) plea_ = Plea::kDue;
}

void Loop::count_off_schedule() const {
  if (number_ != 0 && forks_ == forks()) ++tally().off_schedule;
}

}  // namespace cotime::run
