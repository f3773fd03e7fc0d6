// Turns the readers' episodes into breaches. A wrong reading is one whatever caused it; where the scenario
// broke an assumption, the breach names it.
#include <fmt/format.h>

#include <algorithm>

#include "sim/judge/checks.h"
#include "sim/judge/clean_samples.h"

namespace cotime::sim {
namespace {

struct Charge {
  Promise promise;
  std::string_view what;
};

// In the order of Check.
constexpr std::array<Charge, kChecks> kCharges{{
    {Promise::kOrder, "the clock went back by up to {}"},
    {Promise::kSlewing, "the clock left its rate limits by up to {}"},
    {Promise::kSlewing, "the clock stepped ahead by up to {}"},
    {Promise::kSynced, "a SYNCED reading missed its bound, or the bound 1 us, by up to {}"},
    {Promise::kHoldover, "a HOLDOVER reading missed its bound by up to {}"},
    {Promise::kOvershoot, "a correction overshot the limit of 250 ns by up to {}"},
    {Promise::kSlewing, "after a marker, the clock ran ahead of the host's time by up to {}"},
    {Promise::kSyncedUntil, "SYNCED ended, or its end was brought forward, up to {} before it was promised"},
    {Promise::kOrder, "an epoch began up to {} below an observer's SYNCED reading"},
    {Promise::kOrder, "a handle went into a private epoch up to {} below an observer's SYNCED reading"},
    {Promise::kOrder, "the clock went back by up to {} from one epoch to the next"},
    {Promise::kOrder, "a handle went into a private epoch up to {} below what another had read"},
    {Promise::kOrder, "a handle had no time, though another had read {}"},
}};

void sum_up(const CheckContext& context) {
  GuestVerdict& findings = context.findings();
  Histogram error;
  Histogram bound;
  for (const ReaderLog& log : context.evidence().readers) {
    const auto [unsynced, holdover, synced] = log.readings;
    findings.readings += unsynced + holdover + synced;
    for (const Promise promise : {Promise::kOrder, Promise::kSlewing, Promise::kOvershoot})
      context.checked(promise, holdover + synced);
    context.checked(Promise::kSynced, synced);
    context.checked(Promise::kHoldover, holdover);
    context.checked(Promise::kSyncedUntil, log.promises);
    error.add(log.synced_error);
    bound.add(log.synced_bound);
    findings.worst_holdover_bound = std::max(findings.worst_holdover_bound, log.worst_holdover_bound);
    findings.worst_overshoot = std::max(findings.worst_overshoot, log.worst_overshoot);
  }
  findings.error = error.quantiles();
  findings.bound = bound.quantiles();
}

void note_assumptions(const CheckContext& context) {
  const std::vector<Gap> gaps = gaps_of(context);
  std::vector<BrokenAssumption>& assumptions = context.findings().assumptions;
  for (const auto& [span, cause] : context.timeline.hindrances()) {
    if (cause < Cause::kEnvelope) continue;
    BrokenAssumption assumption{.what = std::string(name(cause)),
                                .at = cause == Cause::kNoMarker ? span.until : span.at};
    const auto gap =
        std::ranges::upper_bound(gaps, assumption.at, {}, [](const Gap& some) { return some.span.until; });
    if (gap != gaps.end() &&
        context.timeline.in_doubt().covers({assumption.at, std::max(assumption.at, gap->span.at)}))
      assumption.detected_after = std::max(gap->span.at - assumption.at, Nanos{0});
    assumptions.push_back(assumption);
  }
  std::ranges::stable_sort(assumptions, {}, &BrokenAssumption::at);
}

// The last assumption that was broken before the episode, if it may still tell.
BrokenAssumption* assumption_behind(const CheckContext& context, const Episode& episode) {
  std::vector<BrokenAssumption>& assumptions = context.findings().assumptions;
  const Nanos at = episode.span.at;
  auto later = std::ranges::upper_bound(assumptions, at, {}, &BrokenAssumption::at);
  if (later != assumptions.begin() && context.timeline.in_doubt().touches({at, at}))
    return &*std::prev(later);
  // The machine's own delay is unknown, so only a wrong reading shows that the floor really was too high.
  if (!floor_exceeds_delay(context.scenario, context.guest, at)) return nullptr;
  return &*assumptions.insert(later, {.what = "declared floor above the injected delay", .at = at});
}

// How many times the counter froze or jumped between the episode's readings.
std::size_t disruptions_in(const CheckContext& context, const Episode& episode) {
  return context.timeline.disruptions().touching({episode.read_before, episode.span.until}).size();
}

bool overshoot_is_not_promised(const CheckContext& context, const Episode& episode) {
  // The counter carried the clock across zero. Two jumps in one unbounded spell may count as one disruption,
  // so the reader could not tell.
  const auto jumped = [&](const Span& pause) { return pause.until <= episode.span.at; };
  if (std::ranges::any_of(context.timeline.disruptions().touching({episode.read_before, episode.span.at}),
                          jumped))
    return true;
  // Four timestamps cannot tell hidden delay from offset, so no clock could know where zero is.
  return context.timeline.hindered(Cause::kNoCleanSample, {episode.span.at, episode.span.at}) ||
         episode.worst <= hidden_error_at(context.scenario, context.guest, episode.span.at);
}

// With it goes the note of which clock the reference is.
bool has_lost_the_regions_folder(const CheckContext& context, Nanos at) {
  return std::ranges::any_of(context.scenario.events, [at](const Event& event) {
    const auto* const loss = event.as<FileLoss>();
    return loss != nullptr && loss->file != FileLoss::File::kPage &&
           loss->fault == FileLoss::Fault::kRemounted && event.span.at <= at;
  });
}

// How far a lost file may put one handle below another. The lower one has stood at worst since the round
// before SYNCED ended, and the higher one has followed at worst every leap of the counter.
Nanos longest_fall(const CheckContext& context, const ReaderLog& log, const Episode& episode) {
  Nanos since = episode.read_before;
  const auto heed = [&](std::span<const Gap> gaps) {
    for (const Gap& gap : gaps) {
      if (gap.span.at <= episode.span.until && episode.span.at <= gap.span.until)
        since = std::min({since, gap.last_synced, gap.span.at});
    }
  };
  heed(gaps_of(context));
  heed(log.gaps.view());
  Nanos fall = episode.span.until - since + period_of(context.setup());
  for (const LandedFault& fault : context.all.faults) {
    const Event& event = context.scenario.events.at(fault.event);
    const auto* const pause = event.as<Pause>();
    if (pause != nullptr && event.guests[context.guest] && fault.span.at <= episode.span.until)
      fall += std::max(pause->jump, Nanos{0});
  }
  return fall;
}

bool is_not_promised(const CheckContext& context, const ReaderLog& log, Check check, const Episode& episode) {
  const Timeline& timeline = context.timeline;
  if (timeline.of(Cause::kRogue).covers(episode.span)) return true;
  const bool has_fallen = check >= Check::kBelowObserver && check < Check::kUnset;
  if (has_fallen && episode.worst > longest_fall(context, log, episode)) return false;
  switch (check) {
    case Check::kOvershoot:
      return overshoot_is_not_promised(context, episode);
    case Check::kRate:  // A clock that claims nothing does what its counter does.
    case Check::kStep:
      return !episode.bounded && episode.readings <= disruptions_in(context, episode);
    case Check::kHolding:  // It needs a marker.
      return timeline.hindered(Cause::kUnvouched, episode.span) ||
             (timeline.hindered(Cause::kClockAhead, episode.span) &&
              episode.worst <= timeline.leapt({episode.read_before, episode.span.until}));
    case Check::kSyncedUntil:  // A broken assumption must end SYNCED.
      return timeline.in_doubt().touches(episode.span);
    case Check::kBelowObserver:
      return timeline.without_witness().touches({episode.epoch_entered, episode.epoch_entered}) ||
             (timeline.after_cuts().covers(episode.span) &&
              has_lost_the_regions_folder(context, episode.span.at));
    case Check::kPartingBelowObserver:  // On lost files it has only the ceiling to go by.
      return (timeline.without_witness() | timeline.after_losses()).covers(episode.span);
    case Check::kEpochOrder:  // Only the other handle knew what it had read.
      return timeline.without_witness().touches({episode.epoch_entered, episode.epoch_entered});
    case Check::kPartingOrder:
      return (timeline.without_witness() | timeline.after_cuts()).covers(episode.span);
    case Check::kUnset:  // A confined one stays on a page that the next agent cannot reach.
      return timeline.since_orphaned().covers(episode.span) &&
             (log.confined || timeline.after_losses().covers(episode.span));
    default:
      return false;
  }
}

void judge_episode(const CheckContext& context, const ReaderLog& log, Check check, const Episode& episode) {
  if (is_not_promised(context, log, check, episode)) {
    std::optional<Nanos>& worst = context.findings().excused_overshoot;
    if (check == Check::kOvershoot)
      worst = std::max(worst.value_or(Nanos{0}), ReaderLog::kOvershootLimit + episode.worst);
    std::optional<Nanos>& disorder = context.findings().disorder_after_loss;
    const bool is_disorder = check >= Check::kEpochOrder || check == Check::kBelowObserver;
    if (is_disorder && !context.timeline.of(Cause::kRogue).covers(episode.span))
      disorder = std::max(disorder.value_or(Nanos{0}), episode.worst);
    return;
  }
  const Charge& charge = kCharges.at(static_cast<std::size_t>(check));
  context.breach(charge.promise, episode.span.at,
                 fmt::format(fmt::runtime(charge.what), spoken(episode.worst)), episode.readings);
  BrokenAssumption* const assumption = assumption_behind(context, episode);
  if (assumption == nullptr) return;
  context.verdict.breaches.back().assumption = assumption->what;
  if (check != Check::kSynced && check != Check::kHoldover) return;
  assumption->wrong_readings += episode.readings;
  assumption->wrong_for = std::max(assumption->wrong_for, episode.span.until - assumption->at);
  assumption->worst_excess = std::max(assumption->worst_excess, episode.worst);
}

void judge_unvouched(const CheckContext& context) {
  const GuestVerdict& findings = context.findings();
  if (context.setup().pauses_are_marked) return;
  if (findings.bound.count > 0 || findings.worst_holdover_bound > Nanos{0})
    context.breach(Promise::kHoldover, Nanos{0}, "it gave a bound, though nobody vouches for its counter");
}

}  // namespace

void judge_readings(const CheckContext& context) {
  sum_up(context);
  note_assumptions(context);
  judge_unvouched(context);
  for (const ReaderLog& log : context.evidence().readers) {
    for (std::size_t i = 0; i < kChecks; ++i) {
      for (const Episode& episode : log.episodes.at(i).view())
        judge_episode(context, log, static_cast<Check>(i), episode);
    }
  }
}

}  // namespace cotime::sim
