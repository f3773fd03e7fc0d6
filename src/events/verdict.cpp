#include "events/verdict.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <ranges>

#include "events/incident.h"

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

}  // namespace

Claims claims_of(const std::vector<Stretch>& record) {
  constexpr std::array kRanks{Rank::kSynced, Rank::kDropout, Rank::kOutside,
                              Rank::kWrong,  Rank::kDoubted, Rank::kUnproved};
  Claims claims;
  claims.reserve(record.size());
  for (const Stretch& stretch : record) {
    claims.push_back({stretch.period, kRanks.at(static_cast<std::size_t>(stretch.kind)),
                      std::string(name(stretch.reason))});
  }
  return claims;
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

std::vector<Period> unaccounted(Claims claims, Period window) {
  // What is only unproved had no event.
  std::ranges::replace(claims | std::views::transform(&Claim::rank), Rank::kUnproved, Rank::kSynced);
  Nanos first_synced = Nanos::max();
  Claims lines;
  for (const Claim& claim : claims) {
    if (claim.rank == Rank::kSynced) first_synced = std::min(first_synced, claim.period.since);
    if (claim.rank == Rank::kExplained || claim.rank == Rank::kLogged || claim.rank == Rank::kLoggedWrong)
      lines.push_back({claim.period, Rank::kLogged});
  }
  if (window.since == Nanos::min() && first_synced <= window.until) window.since = first_synced;

  std::vector<Part> told = judge(lines, {});
  std::erase_if(told, [](const Part& part) { return part.verdict != Verdict::kBad; });
  for (Claim& claim : claims) {
    const auto line = std::ranges::lower_bound(told, claim.period.since, {},
                                               [](const Part& part) { return part.period.until; });
    const bool is_told = line != told.end() && line->period.overlaps(claim.period);
    if (claim.rank == Rank::kLost || is_absence(claim.cause)) {
      claim.rank = Rank::kDoubted;
    } else if (claim.rank > Rank::kDoubted && claim.rank != Rank::kSynced) {
      claim.rank = is_told ? Rank::kSynced : Rank::kDoubted;
    }
    claim.period.since = std::max(claim.period.since, first_synced);
  }
  std::vector<Period> gaps;
  for (const Part& part : judge(claims, window)) {
    if (part.verdict != Verdict::kUnknown) continue;
    if (gaps.empty() || gaps.back().until + 1ns != part.period.since) gaps.push_back(part.period);
    gaps.back().until = part.period.until;
  }
  return gaps;
}

bool was_around(const Claims& claims, const Period& window, bool has_left) {
  Period life{Nanos::max(), Nanos::min()};
  has_left |= std::ranges::any_of(claims, [](const Claim& claim) {
    return claim.period.until == Nanos::max() && is_absence(claim.cause);
  });
  for (const auto& [period, rank, cause] : claims) {
    if (rank == Rank::kSynced && !has_left) life.until = Nanos::max();  // Its record ends if its agent dies.
    if (rank != Rank::kExplained) {
      life = {std::min(life.since, period.since), std::max(life.until, period.until)};
      if (period.overlaps(window)) return true;
    }
  }
  return life.overlaps(window) && std::ranges::none_of(claims, [&](const Claim& claim) {
           return claim.cause == kGuestStopped && claim.period.since <= window.since &&
                  claim.period.until >= window.until;
         });
}

}  // namespace cotime::events
