#include "storage/events/verdict.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

#include "storage/events/incident.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;
using Rank = Claim::Rank;

// For each rank, the claim that lasts longest of those that have begun.
using Active = std::array<const Claim*, static_cast<std::size_t>(Rank::kLoggedWrong) + 1>;

void activate(Active& active, const Claim& claim) {
  const Claim*& longest = active.at(static_cast<std::size_t>(claim.rank));
  if (longest == nullptr || longest->period.until <= claim.period.until) longest = &claim;
  if (claim.rank != Rank::kSynced) return;
  // Whatever kept the guest out has ended, if only on another host.
  for (const Rank ended : {Rank::kExplained, Rank::kOutside, Rank::kLogged})
    active.at(static_cast<std::size_t>(ended)) = nullptr;
}

// The first part of `period`, in which no other claim begins.
Part first_part(const Active& active, const Period& period, std::string_view cause) {
  Part part{period, Verdict::kUnknown, cause};
  bool doubted = false;
  for (const Claim* const claim : active) {
    if (claim == nullptr || claim->period.until < period.since) continue;
    part.period.until = std::min(part.period.until, claim->period.until);
    doubted |= claim->rank == Rank::kDoubted;
    if (claim->rank == Rank::kSynced && doubted) continue;
    if (claim->rank > Rank::kDoubted)
      part.verdict = claim->rank == Rank::kSynced ? Verdict::kGood : Verdict::kBad;
    if (claim->rank == Rank::kUnproved) part.verdict = Verdict::kUnknown;
    part.cause = claim->cause;
  }
  return part;
}

// The record from one step of the system clock to the next.
struct Pass {
  Period span = Period::none();
  Claims claims;
};

std::vector<Pass> passes_of(const std::vector<Stretch>& record) {
  constexpr std::array kRanks{Rank::kSynced, Rank::kDropout, Rank::kOutside,
                              Rank::kWrong,  Rank::kDoubted, Rank::kUnproved};
  std::vector<Pass> passes(1);
  for (const Stretch& stretch : record) {
    if (stretch.kind == Stretch::Kind::kAway) continue;
    // The guest may have run before its record began.
    if (stretch.kind == Stretch::Kind::kPassEnds && passes.size() == 1)
      passes[0].span.take_in({clamped(Int128{stretch.period.since.count()} - Nanos{stretch.tag * 1s}.count()),
                              stretch.period.since});
    if (stretch.kind == Stretch::Kind::kPassBegins) passes.emplace_back();
    // These two may be dated by the pass before. Release 0.6.0 ended a pass with its doubt.
    if (stretch.kind != Stretch::Kind::kWrong &&
        (stretch.kind != Stretch::Kind::kDoubted || stretch.tag == 0))
      passes.back().span.take_in(stretch.period);
    if (const auto kind = static_cast<std::size_t>(stretch.kind); kind < kRanks.size())
      passes.back().claims.push_back({stretch.period, kRanks.at(kind), std::string(name(stretch.reason))});
    if (stretch.reason == Reason::kClockStepped && stretch.tag == 0) passes.emplace_back();
  }
  passes.back().span.until = Nanos::max();
  return passes;
}

Periods shown_twice(const std::vector<Pass>& passes) {
  Periods spans;
  std::ranges::transform(passes, std::back_inserter(spans), &Pass::span);
  std::ranges::sort(spans, {}, &Period::since);
  Period shown = Period::none();
  for (Period& span : spans) shown.take_in(std::exchange(span, span.within(shown)));
  return merged(std::move(spans));
}

Periods periods_where(const auto& claims_or_parts, const auto& is_wanted) {
  Periods periods;
  for (const auto& each : claims_or_parts) {
    if (is_wanted(each)) periods.push_back(each.period);
  }
  return merged(std::move(periods));
}

// A guest that comes back also tells of its stays on other hosts, and after a revert it knows nothing of
// them. What it says of that time gives way to those hosts' proof.
void add_unless_away(Claims& claims, Claim claim, const Periods& away) {
  if ((claim.rank == Rank::kDropout || claim.rank == Rank::kUnproved) && overlaps(away, claim.period)) {
    for (const Period& here : without({claim.period}, away))
      claims.push_back({here, claim.rank, claim.cause});
    claim.rank = claim.rank == Rank::kDropout ? Rank::kLogged : Rank::kExplained;
  }
  claims.push_back(std::move(claim));
}

}  // namespace

Claims claims_of(const std::vector<Stretch>& record) {
  std::vector<Pass> passes = passes_of(record);
  const Periods proved =
      periods_where(record, [](const Stretch& stretch) { return stretch.kind == Stretch::Kind::kSynced; });
  const Periods repeated = without(shown_twice(passes), without({Period{}}, proved));
  const Periods away =
      periods_where(record, [](const Stretch& stretch) { return stretch.kind == Stretch::Kind::kAway; });
  Claims claims;
  for (Pass& pass : passes) {
    for (const Period& period : repeated) {
      if (period.within(pass.span).is_empty()) continue;
      for (const Part& part : judge(pass.claims, period.within(pass.span))) {
        if (part.verdict == Verdict::kBad)
          claims.push_back({part.period, Rank::kDropout, std::string(part.cause)});
        if (part.verdict == Verdict::kUnknown)
          claims.push_back({part.period, Rank::kDoubted, std::string(name(Reason::kClockStepped))});
      }
    }
    for (Claim& claim : pass.claims) add_unless_away(claims, std::move(claim), away);
  }
  return claims;
}

Periods proved_in_last_pass(const std::vector<Stretch>& record) {
  const std::vector<Pass> passes = passes_of(record);
  return without(
      periods_where(passes.back().claims, [](const Claim& claim) { return claim.rank == Rank::kSynced; }),
      shown_twice(passes));
}

std::string_view name(Verdict verdict) {
  constexpr std::array<std::string_view, 3> kNames{"good", "unknown", "bad"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

std::vector<Part> judge(const Claims& claims, const Period& window) {
  std::vector<const Claim*> sorted;
  for (const Claim& claim : claims) {
    if (claim.period.since <= claim.period.until) sorted.push_back(&claim);
  }
  std::ranges::stable_sort(sorted, {}, [](const Claim* claim) { return claim->period.since; });

  std::vector<Part> parts;
  Active active{};
  auto next = sorted.begin();
  for (Nanos now = window.since;; now = parts.back().period.until + 1ns) {
    for (; next != sorted.end() && (*next)->period.since <= now; ++next) activate(active, **next);
    const Nanos until =
        next == sorted.end() ? window.until : std::min(window.until, (*next)->period.since - 1ns);
    const Part part = first_part(active, {now, until}, next == sorted.begin() ? "no_record" : "not_watched");
    if (parts.empty() || parts.back().verdict != part.verdict || parts.back().cause != part.cause)
      parts.push_back(part);
    parts.back().period.until = part.period.until;
    if (part.period.until >= window.until) return parts;
  }
}

Periods not_good(const Claims& claims, const Period& window) {
  if (window.is_empty()) return {};
  return periods_where(judge(claims, window),
                       [](const Part& part) { return part.verdict != Verdict::kGood; });
}

Periods unaccounted(const Claims& claims, Period window, bool lists_any) {
  const Periods watched = periods_where(claims, [](const Claim& claim) {
    return claim.rank == Rank::kSynced || claim.rank == Rank::kUnproved;
  });
  if (watched.empty()) return {window};
  const Nanos first_synced = watched.front().since;
  if (window.since == Nanos::min() && first_synced <= window.until) window.since = first_synced;

  const auto is_line = [](const Claim& claim) {
    return claim.rank == Rank::kExplained || claim.rank == Rank::kLogged || claim.rank == Rank::kLoggedWrong;
  };
  const Periods lines = periods_where(claims, [&](const Claim& claim) {
    return lists_any && is_line(claim) && claim.period.overlaps(window);
  });
  // A line also tells of the record's own dates for its dropout, and of what that left unconfirmed.
  const Periods told = periods_where(claims, [&](const Claim& claim) {
    return claim.rank > Rank::kDoubted && claim.rank != Rank::kSynced && overlaps(lines, claim.period);
  });
  Periods untold = periods_where(claims, [&](const Claim& claim) {
    return claim.rank == Rank::kLost || claim.rank == Rank::kDoubted || is_absence(claim.cause) ||
           claim.cause == name(Reason::kOldPage);
  });
  if (first_synced > Nanos::min()) untold.push_back({.until = first_synced - 1ns});
  return without(not_good(claims, window), without(told, merged(std::move(untold))));
}

Periods stays_of(const Claims& claims) {
  Periods seen = periods_where(claims, [](const Claim& claim) { return claim.rank != Rank::kExplained; });
  if (seen.empty()) return seen;
  const bool has_left = std::ranges::any_of(claims, [](const Claim& claim) {
    return claim.period.until == Nanos::max() && is_absence(claim.cause);
  });
  // Its record ends if its agent dies.
  const bool stays = !has_left && std::ranges::count(claims, Rank::kSynced, &Claim::rank) > 0;
  const Period life{seen.front().since, stays ? Nanos::max() : seen.back().until};
  const Periods away = periods_where(claims, [](const Claim& claim) { return claim.cause == kGuestStopped; });
  std::ranges::copy(without({life}, away), std::back_inserter(seen));
  return merged(std::move(seen));
}

}  // namespace cotime::events
