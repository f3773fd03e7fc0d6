// No herd: a guest does not hurry, and the guests do not bunch up after a shared fault.
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "servo/rounds/timetable.h"
#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kWindow = 100ms;
constexpr double kDefaultRate = 128;
constexpr Nanos kSpreadSpan = 1s;
constexpr Nanos kHeels = 500us;
constexpr std::size_t kLeastRounds = 256;
constexpr std::size_t kLeastHerd = 4;
// A new daemon may deal out the adjacent places of a group in another order.
constexpr Nanos kGroupOfPlaces = 32 * rounds::kPlace;

// The agent chooses when a round is due. How much later it starts is up to the machine.
using Times = std::vector<Nanos> GuestEvidence::*;
constexpr Times kStarts = &GuestEvidence::round_starts;
constexpr Times kDue = &GuestEvidence::rounds_due;

std::span<const Nanos> times_in(const std::vector<Nanos>& times, const Span& span) {
  return {std::ranges::lower_bound(times, span.at), std::ranges::lower_bound(times, span.until)};
}

std::vector<Nanos> times_of_all(const Evidence& evidence, Times which, const Span& span) {
  std::vector<Nanos> times;
  for (const GuestEvidence& guest : evidence.guests)
    std::ranges::copy(times_in(guest.*which, span), std::back_inserter(times));
  std::ranges::sort(times);
  return times;
}

// How many rounds come on the heels of each round, on average.
double followers(const Evidence& evidence, Times which, const Span& span, Nanos heels = kHeels) {
  const std::vector<Nanos> times = times_of_all(evidence, which, span);
  double sum = 0;
  for (auto time = times.begin(); time != times.end(); ++time)
    sum += static_cast<double>(std::lower_bound(time, times.end(), *time + heels) - time - 1);
  return times.empty() ? 0 : sum / static_cast<double>(times.size());
}

double mean_bunch(double followers) { return 2 * followers + 1; }

std::size_t rounds_in(const Evidence& evidence, const Span& span) {
  std::size_t count = 0;
  for (const GuestEvidence& guest : evidence.guests) count += times_in(guest.round_starts, span).size();
  return count;
}

// The followers of each start, over how many there would be if rounds were spread at random.
// Even phases give less than 1; 24 guests in step give 6.
std::optional<double> crowding(const Evidence& evidence, const Span& span) {
  const std::size_t count = rounds_in(evidence, span);
  if (count < kLeastRounds || span.length() < kWindow) return std::nullopt;
  return followers(evidence, kStarts, span) /
         (static_cast<double>(count) * in_seconds(kHeels) / in_seconds(span.length()));
}

// From `from` toward `limit`, in whole seconds, until it has enough rounds to judge or reaches the limit.
Span enough_rounds(const Evidence& evidence, Nanos from, Nanos limit) {
  for (Nanos length = kSpreadSpan;; length += kSpreadSpan) {
    const Span span = limit < from ? Span{std::max(from - length, limit), from}
                                   : Span{from, std::min(from + length, limit)};
    if (span.length() < length || rounds_in(evidence, span) >= kLeastRounds) return span;
  }
}

// The median over the time before `until`.
double resting_crowding(const Evidence& evidence, Nanos until) {
  std::vector<double> each;
  for (Span span; span.until + kSpreadSpan <= until;) {
    span = enough_rounds(evidence, span.until, until);
    if (const auto found = crowding(evidence, span)) each.push_back(*found);
  }
  std::ranges::sort(each);
  return each.empty() ? 0 : each[each.size() / 2];
}

// A guest's phase before a fault, and its rounds after it.
struct Move {
  Nanos period;
  Nanos reach;
  Nanos place{};
  std::span<const Nanos> later;

  [[nodiscard]] std::ptrdiff_t in_phase(std::span<const Nanos> starts, Nanos with) const {
    return std::ranges::count_if(
        starts, [&](Nanos start) { return (std::chrono::abs(start - with) + reach) % period < 2 * reach; });
  }
};

// Whether most of a guest's rounds lie no closer to another than the timetable would put them.
bool keeps_its_distance(std::span<const Nanos> own, const std::vector<Nanos>& all) {
  constexpr Nanos kRoom = 3 * rounds::kPlace / 4;
  const auto is_alone = [&](Nanos due) { return times_in(all, {due - kRoom, due + kRoom}).size() == 1; };
  return 2 * std::ranges::count_if(own, is_alone) > std::ssize(own);
}

// How many guests have half or more of their rounds over `reach` from the place that they had before. A shift
// that they share brings none closer, so it does not count.
std::size_t guests_that_moved(const Scenario& scenario, const Evidence& evidence, Times which,
                              const Span& before, const Span& after, Nanos reach) {
  const std::vector<Nanos> all_later = times_of_all(evidence, which, after);
  std::vector<Move> moves;
  for (std::size_t guest = 0; guest < evidence.guests.size(); ++guest) {
    const auto earlier = times_in(evidence.guests[guest].*which, before);
    Move move{.period = scenario.guests.at(guest).agent_settings().period,
              .reach = reach,
              .later = times_in(evidence.guests[guest].*which, after)};
    while (move.period > sync::kDefaultPeriod) move.period /= 2;
    if (earlier.empty() || move.later.empty()) continue;
    // Rounds that were held up start anywhere, so the commonest phase is the guest's place.
    move.place = std::ranges::max(earlier, {}, [&](Nanos start) { return move.in_phase(earlier, start); });
    // A guest that hurried from phase to phase showed no place, so it must have one to itself now.
    const auto close = [&](Nanos first, Nanos next) { return next - first < move.period - reach; };
    const bool hurried = which == kDue && std::ranges::adjacent_find(earlier, close) != earlier.end();
    const bool had_no_place = hurried && 2 * move.in_phase(earlier, move.place) <= std::ssize(earlier);
    if (!had_no_place || !keeps_its_distance(move.later, all_later)) moves.push_back(move);
  }
  const auto moved_but_for = [&](Nanos shift) {
    return std::ranges::count_if(moves, [&](const Move& move) {
      return 2 * move.in_phase(move.later, move.place + shift) <= std::ssize(move.later);
    });
  };
  auto moved = moved_but_for(0ns);
  for (const Move& move : moves) moved = std::min(moved, moved_but_for(move.later.back() - move.place));
  return static_cast<std::size_t>(moved);
}

// The outages and pauses that enough guests come out of together.
std::vector<Span> shared_faults(const Scenario& scenario, const Evidence& evidence) {
  std::vector<Span> spans;
  for (const LandedFault& fault : evidence.faults) {
    const Event& event = scenario.events.at(fault.event);
    const bool interrupts = event.as<Pause>() != nullptr || event.as<Kill>() != nullptr ||
                            event.as<Hang>() != nullptr || event.as<PowerLoss>() != nullptr;
    if (interrupts && event.guests.count() >= kLeastHerd) spans.push_back(fault.span);
  }
  return joined(spans, kWindow);
}

}  // namespace

void judge_round_rate(const CheckContext& context) {
  const std::vector<Nanos>& starts = context.evidence().round_starts;
  const double usual = std::max(context.setup().sync_hz, kDefaultRate) * in_seconds(kWindow);
  const auto allowed = static_cast<std::size_t>(4 * usual) + 8;
  context.checked(Promise::kHerd, starts.size());
  for (std::size_t i = allowed; i < starts.size(); ++i) {
    const Span span{starts[i - allowed], starts[i]};
    if (span.length() >= kWindow || context.timeline.hindered(Cause::kRogue, span)) continue;
    context.breach(Promise::kHerd, span.at, fmt::format("more than {} rounds began within 100 ms", allowed));
    return;
  }
}

void judge_round_spread(const Scenario& scenario, const Evidence& evidence, Verdict& verdict) {
  const std::vector<Span> faults = shared_faults(scenario, evidence);
  for (std::size_t i = 0; i < faults.size(); ++i) {
    const Span& fault = faults[i];
    const Nanos calm_from = i > 0 ? faults[i - 1].until + kWindow : 0ns;
    const Nanos calm_until = i + 1 < faults.size() ? faults[i + 1].at : scenario.length;
    const Nanos resumed = fault.until + kWindow;
    const Span before = enough_rounds(evidence, fault.at, std::min(calm_from, fault.at));
    const Span after = enough_rounds(evidence, resumed, std::max(calm_until, resumed));
    const auto usual = crowding(evidence, before);
    const auto now = crowding(evidence, after);
    const auto leave_unjudged = [&] {
      for (GuestVerdict& guest : verdict.guests) ++guest.spreads_not_judged;
    };
    if (!usual || !now) {
      leave_unjudged();
      continue;
    }
    const auto breach = [&](std::string what) {
      verdict.breaches.push_back({.promise = Promise::kHerd, .at = after.at, .what = std::move(what)});
    };
    // Crowding cannot tell guests that share a place from those in adjacent ones.
    const double sharing = followers(evidence, kDue, after, rounds::kPlace / 2);
    if (mean_bunch(sharing) >= static_cast<double>(kLeastHerd) &&
        sharing > 2 * followers(evidence, kDue, before, rounds::kPlace / 2)) {
      breach(fmt::format("the guests fell into step: {:.1f} rounds were due at once", mean_bunch(sharing)));
      continue;
    }
    // Fewer rounds in bunches of the same size are more crowded, and no herd.
    // Places lie side by side, so guests that had different rates and now have one meet more often in them.
    const auto gathered = [&](Times which, Nanos reach) {
      return followers(evidence, which, after) > 2 * followers(evidence, which, before) &&
             guests_that_moved(scenario, evidence, which, before, after, reach) >= kLeastHerd;
    };
    if (*now <= 2 * std::max(*usual, 1.0) || !gathered(kStarts, kHeels / 2)) continue;
    // A machine that had been waking the guests late, and now wakes them on time, gathers them too.
    if (!gathered(kDue, kHeels / 2 + kGroupOfPlaces)) continue;
    // Guests that add rounds fill the gaps between the others', so the second before may be the odd one.
    if (*now <= 2 * resting_crowding(evidence, fault.at)) continue;
    // Among so few rounds that a span had to be widened, chance pairs double the crowding.
    const bool widened = std::max(before.length(), after.length()) > kSpreadSpan;
    if (widened && mean_bunch(followers(evidence, kStarts, after)) < static_cast<double>(kLeastHerd)) {
      leave_unjudged();
      continue;
    }
    breach(fmt::format("the guests' rounds bunched up: crowding rose from {:.1f} to {:.1f}", *usual, *now));
  }
}

}  // namespace cotime::sim
