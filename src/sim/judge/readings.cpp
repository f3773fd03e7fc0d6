// Turns the readers' episodes into breaches, unless the scenario broke what the promises assume.
#include <fmt/format.h>

#include <algorithm>

#include "sim/judge/checks.h"
#include "sim/judge/clean_samples.h"

namespace cotime::sim {
namespace {

constexpr std::array<std::string_view, kChecks> kMisses{
    "the clock went back by up to {}", "the clock stepped or left its rate limits by up to {}",
    "a SYNCED reading missed its bound, or the bound 1 us, by up to {}",
    "a HOLDOVER reading missed its bound by up to {}",
    "a correction overshot the limit of 250 ns by up to {}"};

bool within(const Span& inner, const Span& outer) {
  return outer.at <= inner.at && inner.until <= outer.until;
}

void sum_up(const Hearing& hearing) {
  GuestVerdict& findings = hearing.findings();
  Histogram error;
  Histogram bound;
  for (const ReaderLog& log : hearing.evidence().readers) {
    const auto [unsynced, holdover, synced] = log.readings;
    findings.readings += unsynced + holdover + synced;
    for (const Promise promise : {Promise::kOrder, Promise::kSlewing, Promise::kOvershoot})
      hearing.checked(promise, holdover + synced);
    hearing.checked(Promise::kSynced, synced);
    hearing.checked(Promise::kHoldover, holdover);
    error.add(log.synced_error);
    bound.add(log.synced_bound);
    findings.worst_holdover_bound = std::max(findings.worst_holdover_bound, log.worst_holdover_bound);
    findings.worst_overshoot = std::max(findings.worst_overshoot, log.worst_overshoot);
  }
  findings.error = error.quantiles();
  findings.bound = bound.quantiles();
}

// Lists the broken assumptions, and gives for each the span in which it excuses a wrong reading.
std::vector<Span> note_assumptions(const Hearing& hearing) {
  const std::vector<Gap> gaps = gaps_of(hearing.evidence());
  std::vector<Span> excuses;
  for (const Hindrance& each : hearing.timeline.hindrances()) {
    if (each.cause < Cause::kEnvelope) continue;
    const Span excuse{each.span.at, hearing.timeline.settled_after(each.span.until)};
    BrokenAssumption assumption{.what = std::string(name(each.cause)),
                                .at = each.cause == Cause::kNoMarker ? each.span.until : each.span.at};
    const auto gap =
        std::ranges::find_if(gaps, [&](const Gap& some) { return some.span.until > assumption.at; });
    if (gap != gaps.end() && gap->span.at <= excuse.until)
      assumption.detected_after = std::max(gap->span.at - assumption.at, Nanos{0});
    hearing.findings().assumptions.push_back(assumption);
    excuses.push_back(excuse);
  }
  return excuses;
}

// Charges the episode to the last broken assumption before it, if they cover all of it.
bool charge_to_assumption(const Hearing& hearing, const std::vector<Span>& excuses, const Episode& episode) {
  if (std::ranges::none_of(joined(excuses, Nanos{0}),
                           [&](const Span& span) { return within(episode.span, span); }))
    return false;
  const auto later = std::ranges::upper_bound(excuses, episode.span.at, {}, &Span::at);
  BrokenAssumption& assumption =
      hearing.findings().assumptions.at(static_cast<std::size_t>(later - excuses.begin() - 1));
  assumption.wrong_readings += episode.readings;
  assumption.wrong_for = std::max(assumption.wrong_for, episode.span.until - assumption.at);
  assumption.worst_excess = std::max(assumption.worst_excess, episode.worst);
  return true;
}

bool is_not_promised(const Hearing& hearing, Check check, const Episode& episode) {
  const auto as_rogue = [&](const Hindrance& each) {
    return each.cause == Cause::kRogue && within(episode.span, each.span);
  };
  if (std::ranges::any_of(hearing.timeline.hindrances(), as_rogue)) return true;
  if (check != Check::kOvershoot) return false;
  // The counter carried the clock across zero. Two jumps in one unbounded spell may count as one disruption,
  // so the reader could not tell.
  const auto jumped = [&](const Hindrance& each) {
    return each.cause == Cause::kPause && hearing.timeline.disruptions().covers(each.span) &&
           within({each.span.until, each.span.until}, {episode.read_before, episode.span.at});
  };
  if (std::ranges::any_of(hearing.timeline.hindrances(), jumped)) return true;
  // Four timestamps cannot tell hidden delay from offset, so no clock could know where zero is.
  return hearing.timeline.hindered(Cause::kNoCleanSample, {episode.span.at, episode.span.at}) ||
         episode.worst <= hidden_error_at(hearing.scenario, hearing.guest, episode.span.at);
}

}  // namespace

void judge_readings(const Hearing& hearing) {
  sum_up(hearing);
  const std::vector<Span> excuses = note_assumptions(hearing);
  for (const ReaderLog& log : hearing.evidence().readers) {
    for (std::size_t i = 0; i < kChecks; ++i) {
      const auto check = static_cast<Check>(i);
      for (const Episode& episode : log.episodes.at(i).view()) {
        const bool excused = is_not_promised(hearing, check, episode) ||
                             (check != Check::kOrder && charge_to_assumption(hearing, excuses, episode));
        if (!excused) {
          hearing.breach(static_cast<Promise>(i), episode.span.at,
                         fmt::format(fmt::runtime(kMisses.at(i)), spoken(episode.worst)), episode.readings);
        } else if (check == Check::kOvershoot) {
          std::optional<Nanos>& worst = hearing.findings().excused_overshoot;
          worst = std::max(worst.value_or(Nanos{0}), ReaderLog::kOvershootLimit + episode.worst);
        }
      }
    }
  }
}

}  // namespace cotime::sim
