#include "library/run/clock_offset.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <span>
#include <tuple>

#include "common/base/time.h"

namespace cotime::run {
namespace {

// A slower loop, such as a timer for chores, is moved by less than the schedule's period, not its own.
constexpr std::int64_t kLongestUnaskedStep = 100'000'000;
// From one of the command's polls to the next, with room to spare.
constexpr std::int64_t kMostDrift = 10'000;

// Returns what was there. std::atomic would take a lock for this size, which other processes do not see.
Leader swap_if(Leader& shared, Leader seen, Leader wanted) {
  return std::bit_cast<Leader>(__sync_val_compare_and_swap(
      reinterpret_cast<Int128*>(&shared), std::bit_cast<Int128>(seen), std::bit_cast<Int128>(wanted)));
}

}  // namespace

std::int64_t raise_to(std::atomic<std::int64_t>& shared, std::int64_t least) {
  std::int64_t seen = shared;
  while (seen < least && !shared.compare_exchange_weak(seen, least)) {
  }
  return std::max(seen, least);
}

// A loop of half the schedule's period may really be one with two sleeps in each period. So it begins on a
// tick of the schedule, and the same sleep falls on the tick in every guest. For a smaller fraction, such a
// step would cause a burst of firings.
std::int64_t ClockOffset::grid(std::int64_t period) const {
  const std::int64_t asked = ledger_.schedule.period;
  if (period < asked) return asked == 2 * period ? asked : period;
  return period <= kLongestUnaskedStep ? period : asked;
}

// Every loop sees the leader's steps, so the fastest leads. Among equals, that which was named.
bool ClockOffset::outranks(std::int64_t period, Leader leader) const {
  const auto rank = [this](std::int64_t each) {
    const std::int64_t span = std::max(each, grid(each));
    return std::tuple(std::max(span, kHarmlessStep), each != ledger_.schedule.period, span);
  };
  return leader.period == 0 || rank(period) < rank(leader.period);
}

Leader ClockOffset::leader() const {
  const Leader stored = swap_if(ledger_.leader, {}, {});
  return {stored.period, stored.shift + ahead_};
}

void ClockOffset::resign(std::int64_t due) const {
  due -= ahead_;
  ledger_.leader_due.compare_exchange_strong(due, 0);
}

// The budget for steps holds two periods, and refills at 500 ppm, which is as much as Linux lets a clock
// drift. Slower loops must not use up a fast one's budget, so the first step for each power of two among the
// periods is free.
bool ClockOffset::afford(std::int64_t period, std::int64_t step, std::int64_t now, bool beside) const {
  constexpr std::int64_t kRefillPerNs = 2000;
  if (step == 0) return true;
  if (ledger_.steered_until != 0) return false;
  now -= ahead_;
  const std::uint64_t size = size_of(grid(period));
  const bool is_first = (ledger_.stepped_for.fetch_or(size) & size) == 0;
  for (std::int64_t paid_off = ledger_.paid_off; !is_first;) {
    const std::int64_t owed = std::max<std::int64_t>(paid_off - now, 0);
    if (beside || owed / kRefillPerNs + step > 2 * grid(period)) return false;
    if (ledger_.paid_off.compare_exchange_weak(paid_off, now + owed + step * kRefillPerNs)) break;
  }
  ledger_.least_slack -= step;
  return true;
}

void ClockOffset::note_starting_thread(std::int64_t length, std::int64_t now) const {
  if (length <= 0 || length >= kLongestUnaskedStep) return;
  raise_to(ledger_.starting_until[std::countr_zero(size_of(length))],
           now - ahead_ + 2 * length + kHarmlessStep);
}

// A step of up to the schedule's period is what the user has asked for.
bool ClockOffset::would_rush_a_thread(std::int64_t step, std::int64_t now) const {
  if (step <= std::max(ledger_.schedule.period, kHarmlessStep)) return false;
  const auto shorter =
      std::span(ledger_.starting_until).first(std::countr_zero(size_of(std::min(step, kLongestUnaskedStep))));
  return std::ranges::any_of(shorter, [&](const auto& until) { return now - ahead_ <= until; });
}

void ClockOffset::note_follower(std::int64_t slack, std::int64_t now, std::int64_t until) const {
  raise_to(ledger_.followed_until, until - ahead_);
  if (now - ahead_ <= ledger_.slack_until && ledger_.least_slack < slack) return;
  ledger_.least_slack = slack;
  ledger_.slack_until = until - ahead_;
}

// The slack may be that of a loop which has since ended. That errs on the safe side, since it was the least.
std::optional<std::int64_t> ClockOffset::followers_slack(std::int64_t now) const {
  return now - ahead_ <= ledger_.followed_until ? std::optional(ledger_.least_slack.load()) : std::nullopt;
}

// The clock steps forward to the next shift that is in step. But one that was in step is as likely to have
// drifted a little ahead, and no loop should fire twice for that.
//
// In holdover the schedule's clock is still a better guide than the kernel's. But it sheds its error in a
// rush, which must not upset the loops' periods.
std::optional<std::int64_t> ClockOffset::follow(const Fix& fix, Leader leader, bool may_step,
                                                bool was_disrupted) const {
  if (leader.period == 0) return std::nullopt;
  const std::int64_t ticks = grid(leader.period);
  const std::int64_t grace = std::min(ticks / 8, kLongestUnaskedStep);
  if (!fix.trusted && fix.now.error_ns > grace) return std::nullopt;
  const std::int64_t rough = rough_shift(fix);
  const std::int64_t correction = modulo(leader.shift - rough + grace, ticks) - grace;
  const bool has_moved = correction > grace || (was_disrupted && std::abs(correction) > kMostDrift);
  if (has_moved && ledger_.steered_until != 0) {
    // The clock stays where it is, and the loops reach their ticks by their delays.
    if (fix.trusted) static_cast<void>(replace_leader(fix, leader, {leader.period, rough}));
    return std::nullopt;
  }
  if (correction > grace && !may_step) return std::nullopt;
  const std::int64_t shift = rough + correction;
  std::int64_t seen = fix.offset;  // Whoever has changed it since had a fix as new.
  ledger_.offset.compare_exchange_strong(seen, fix.now.time_ns + shift - fix.kernel);
  return shift;
}

bool ClockOffset::replace_leader(const Fix& fix, Leader seen, Leader wanted) const {
  const Leader expected{seen.period, seen.shift - ahead_};
  const Leader stored{wanted.period, modulo(wanted.shift - ahead_, grid(wanted.period))};
  const Leader found = swap_if(ledger_.leader, expected, stored);
  // A loop with the same deadlines may have just done the same, and have yet to step the clock.
  if (found != expected && found != stored) return false;
  raise_to(ledger_.offset, fix.now.time_ns + wanted.shift - fix.kernel);
  return true;
}

}  // namespace cotime::run
