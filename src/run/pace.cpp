#include "run/pace.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/time.h"
#include "library/api.h"

namespace cotime::run {
namespace {

// A slower loop, such as a timer for chores, is moved by less than the schedule's period, not its own.
constexpr std::int64_t kLongestUnaskedStep = 100'000'000;
// Reads that took longer were interrupted.
constexpr std::int64_t kWidestFix = 1000;
constexpr int kTriesForFix = 4;

// Returns what was there. std::atomic would take a lock for this size, which other processes do not see.
Lead swap_if(Lead& shared, Lead seen, Lead wanted) {
  return std::bit_cast<Lead>(__sync_val_compare_and_swap(
      reinterpret_cast<Int128*>(&shared), std::bit_cast<Int128>(seen), std::bit_cast<Int128>(wanted)));
}

}  // namespace

std::int64_t raise_to(std::atomic<std::int64_t>& shared, std::int64_t least) {
  std::int64_t seen = shared;
  while (seen < least && !shared.compare_exchange_weak(seen, least)) {
  }
  return std::max(seen, least);
}

int ScheduleClock::open(const Ledger& ledger, bool in_loop) {
  const Schedule& schedule = ledger.schedule;
  const Nanos patience = in_loop ? clock::kPatienceInARead : clock::kPatienceAtOpening;
  int failure = clock::result_of([&] { clock = new cotime_clock(ledger.clock_page.data(), patience); });
  if (failure == 0 && schedule.timescale != COTIME_REFERENCE)
    failure = cotime_cycle_open_on(clock, schedule.timescale, schedule.period, schedule.phase,
                                   schedule.tolerance, schedule.max_error, &cycle);
  if (failure != 0) cotime_close(std::exchange(clock, nullptr));
  return failure;
}

Fix ScheduleClock::fix(const Ledger& ledger, std::int64_t (*kernel_now)()) const {
  const cotime_reading unset{.error_ns = COTIME_UNBOUNDED, .status = COTIME_UNSYNCED};
  Fix best{.now = unset, .reference = unset, .offset = ledger.offset};
  if (clock == nullptr) return best.kernel = kernel_now(), best;
  std::int64_t width = INT64_MAX;
  for (int tries = 0; tries < kTriesForFix && width > kWidestFix; ++tries) {
    const std::int64_t before = kernel_now();
    cotime_reading reference = cotime_now(clock);
    const cotime_reading now = cycle != nullptr ? cotime_cycle_now(cycle) : reference;
    if (cycle != nullptr) reference.time_ns = std::midpoint(reference.time_ns, cotime_now(clock).time_ns);
    const std::int64_t after = kernel_now();
    if (after - before >= width) continue;
    width = after - before;
    best = {now, reference, before + width / 2, best.offset, now.error_ns <= ledger.schedule.max_error};
  }
  return best;
}

// A half may be one of two sleeps in a period, so the same one must fall on the tick in every guest. For a
// smaller fraction that would take a burst of firings.
std::int64_t Pace::grid(std::int64_t period) const {
  const std::int64_t asked = ledger_.schedule.period;
  if (period < asked) return asked == 2 * period ? asked : period;
  return period <= kLongestUnaskedStep ? period : asked;
}

// Every loop sees the leader's steps, so the fastest leads. Among equals, that which was named.
bool Pace::outranks(std::int64_t period, Lead lead) const {
  const auto rank = [this](std::int64_t each) {
    const std::int64_t span = std::max(each, grid(each));
    return std::tuple(std::max(span, kHarmlessStep), each != ledger_.schedule.period, span);
  };
  return lead.period == 0 || rank(period) < rank(lead.period);
}

Lead Pace::lead() const {
  const Lead stored = swap_if(ledger_.lead, {}, {});
  return {stored.period, stored.shift + ahead_};
}

void Pace::resign(std::int64_t due) const {
  due -= ahead_;
  ledger_.lead_due.compare_exchange_strong(due, 0);
}

// Two periods at once, and then as much as Linux lets a clock drift. Slower loops must not use up a fast
// one's means, so each power of two among the periods has one step in any case.
bool Pace::afford(std::int64_t period, std::int64_t step, std::int64_t now, bool beside) const {
  constexpr std::int64_t kTimeForEach = 2000;
  if (step == 0) return true;
  now -= ahead_;
  const std::uint64_t size = size_of(grid(period));
  const bool is_first = (ledger_.stepped_for.fetch_or(size) & size) == 0;
  for (std::int64_t paid_off = ledger_.paid_off; !is_first;) {
    const std::int64_t owed = std::max<std::int64_t>(paid_off - now, 0);
    if (beside || owed / kTimeForEach + step > 2 * grid(period)) return false;
    if (ledger_.paid_off.compare_exchange_weak(paid_off, now + owed + step * kTimeForEach)) break;
  }
  ledger_.least_slack -= step;
  return true;
}

void Pace::note_follower(std::int64_t slack, std::int64_t now, std::int64_t until) const {
  raise_to(ledger_.followed_until, until - ahead_);
  if (now - ahead_ <= ledger_.slack_until && ledger_.least_slack < slack) return;
  ledger_.least_slack = slack;
  ledger_.slack_until = until - ahead_;
}

// That of a loop which has ended is no more than any other's.
std::optional<std::int64_t> Pace::followers_slack(std::int64_t now) const {
  return now - ahead_ <= ledger_.followed_until ? std::optional(ledger_.least_slack.load()) : std::nullopt;
}

// The clock steps forward to the next shift that is in step. But one that was in step is as likely to have
// drifted a little ahead, and no loop should fire twice for that.
//
// In holdover the schedule's clock is still a better guide than the kernel's. But it sheds its error in a
// rush, which must not upset the pace.
std::optional<std::int64_t> Pace::follow(const Fix& fix, Lead lead, bool may_step) const {
  if (lead.period == 0) return std::nullopt;
  const std::int64_t ticks = grid(lead.period);
  const std::int64_t grace = std::min(ticks / 8, kLongestUnaskedStep);
  if (!fix.trusted && fix.now.error_ns > grace) return std::nullopt;
  const std::int64_t rough = rough_shift(fix);
  const std::int64_t correction = modulo(lead.shift - rough + grace, ticks) - grace;
  if (correction > grace && !may_step) return std::nullopt;
  const std::int64_t shift = rough + correction;
  std::int64_t seen = fix.offset;  // Whoever has changed it since had a fix as new.
  ledger_.offset.compare_exchange_strong(seen, fix.now.time_ns + shift - fix.kernel);
  return shift;
}

bool Pace::take_lead(const Fix& fix, Lead seen, Lead wanted) const {
  const Lead expected{seen.period, seen.shift - ahead_};
  const Lead stored{wanted.period, modulo(wanted.shift - ahead_, grid(wanted.period))};
  const Lead found = swap_if(ledger_.lead, expected, stored);
  // A loop with the same deadlines may have just done the same, and have yet to step the clock.
  if (found != expected && found != stored) return false;
  raise_to(ledger_.offset, fix.now.time_ns + wanted.shift - fix.kernel);
  return true;
}

}  // namespace cotime::run
