// A dropout is every leaving of SYNCED, but for those at the guest's own pause or reboot.
#include <algorithm>
#include <utility>

#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// An outage or a pause goes on until the process has started, and its first round has come.
constexpr Nanos kFirstRound = 20ms;
constexpr Nanos kPremature = 2s;
constexpr Nanos kThinMargin = 100ms;  // On a path that only just passes, a slow spell this long ends SYNCED.
constexpr Nanos kQuickRoundTrip{900};
constexpr Nanos kQuickFor = 1s;
constexpr Nanos kStalledRoundTrip = 100us;
// A proof that has stood for this long leaves an agent little of the promised 3 s to go on waiting.
constexpr Nanos kLongTrial = 2500ms;
// A trial needs a bound of 940 ns. A burst merges exchanges that are some way apart, which can add a little.
constexpr Nanos kTrialBound{945};
// A longer silence counts as an outage, whatever caused it.
constexpr Nanos kSilence = 400ms;
constexpr Nanos kAmpleMargin = 200ms;

SpanSet prolonged(const SpanSet& set, Nanos by) {
  std::vector<Span> spans = set.spans();
  for (Span& span : spans) span.until += by;
  return SpanSet(std::move(spans));
}

// Whether an event makes the guest's lot worse all through each occurrence, or only as one begins.
std::optional<bool> worsens_throughout(const Event& event, std::size_t guest) {
  if (event.as<Rogue>() != nullptr) return true;
  if (const auto* neighbours = event.as<Neighbours>()) return neighbours->ns.from < neighbours->ns.to;
  if (event.takes_cpu()) return false;
  if (!event.guests[guest]) return std::nullopt;
  if (const auto* delay = event.as<Delay>()) return delay->ns.from < delay->ns.to;
  if (const auto* frequency = event.as<Frequency>()) return frequency->ramp_ppm_per_s != 0;
  if (event.as<Stall>() != nullptr || event.as<Messages>() != nullptr || event.as<Reference>() != nullptr)
    return false;
  return std::nullopt;
}

SpanSet worsenings_of(const CheckContext& context) {
  std::vector<Span> spans;
  for (const Event& event : context.scenario.events) {
    const auto throughout = worsens_throughout(event, context.guest);
    if (!throughout) continue;
    for (const Span& span : event.occurrences())
      spans.push_back({span.at, *throughout ? span.until : span.at});
  }
  return SpanSet(std::move(spans)) | silences_of(context) |
         context.timeline.of({Cause::kPause, Cause::kDaemonOutage, Cause::kAgentOutage});
}

// While quick exchanges keep coming. One round in a row may be slow, or lost.
SpanSet quick_spells(const CheckContext& context, Nanos period) {
  const GuestSetup& setup = context.setup();
  std::vector<Span> spans;
  for (const Burst& burst : context.evidence().exchanges.bursts) {
    if (burst.round_trip - setup.floor_to_host - setup.floor_to_guest >= kQuickRoundTrip) continue;
    if (spans.empty() || spans.back().until < burst.at) spans.push_back({burst.at, burst.at});
    spans.back().until = burst.at + 2 * period + kFirstRound;
  }
  return SpanSet(std::move(spans));
}

// The lower quartile, since a proof rests on the quick ones. Empty if there was no exchange.
std::optional<Nanos> quick_round_trip(const ExchangeLog& exchanges, const Span& span) {
  std::vector<Nanos> trips;
  for (auto burst = std::ranges::lower_bound(exchanges.bursts, span.at, {}, &Burst::at);
       burst != exchanges.bursts.end() && burst->at <= span.until; ++burst)
    trips.push_back(burst->round_trip);
  std::ranges::sort(trips);
  return trips.empty() ? std::nullopt : std::optional(trips[trips.size() / 4]);
}

Span silence_around(const CheckContext& context, Nanos moment) {
  const std::vector<Burst>& bursts = context.evidence().exchanges.bursts;
  const auto next = std::ranges::upper_bound(bursts, moment, {}, &Burst::at);
  return {next == bursts.begin() ? 0ns : std::prev(next)->at,
          next == bursts.end() ? context.scenario.length : next->at};
}

// For each round in the span, when its last exchange that met no stall was completed.
std::vector<Nanos> served_rounds(const CheckContext& context, const Span& span) {
  const std::vector<Burst>& bursts = context.evidence().exchanges.bursts;
  const std::vector<Nanos>& starts = context.evidence().round_starts;
  const auto round_at = [&](Nanos time) { return std::ranges::upper_bound(starts, time); };
  std::vector<Nanos> rounds;
  for (auto burst = std::ranges::lower_bound(bursts, span.at, {}, &Burst::at);
       burst != bursts.end() && burst->at <= span.until; ++burst) {
    if (burst->round_trip > kStalledRoundTrip) continue;
    if (!rounds.empty() && round_at(rounds.back()) == round_at(burst->at)) rounds.pop_back();
    rounds.push_back(burst->at);
  }
  return rounds;
}

class DropoutAnalysis {
 public:
  DropoutAnalysis(const CheckContext& context, const Provable& provable)
      : context_(context),
        timeline_(context.timeline),
        provable_(provable),
        period_(period_of(context.setup())),
        set_aside_(
            prolonged(timeline_.of({Cause::kBoot, Cause::kRogue, Cause::kPause}), kFirstRound + period_)),
        outages_(prolonged(timeline_.of({Cause::kDaemonOutage, Cause::kAgentOutage}), kFirstRound)),
        interruptions_(timeline_.of({Cause::kPause, Cause::kDaemonOutage, Cause::kAgentOutage})),
        worsenings_(worsenings_of(context)),
        quick_(quick_spells(context, period_)) {}

  // `leaving` runs from the last SYNCED reading to the first that was not.
  [[nodiscard]] bool sets_aside(const Span& leaving) const { return set_aside_.touches(leaving); }

  [[nodiscard]] DropoutCause cause_of(const Span& leaving) const {
    const Span lately{leaving.at - kFirstRound - period_, leaving.until};
    if (timeline_.after_losses().touches(leaving)) return DropoutCause::kLostFile;
    if (timeline_.hindered(Cause::kDaemonOutage, lately)) return DropoutCause::kDaemonOutage;
    if (timeline_.hindered(Cause::kAgentOutage, lately)) return DropoutCause::kAgentOutage;
    if (timeline_.hindered(Cause::kNoCleanSample, lately)) return DropoutCause::kNoCleanSample;
    if (timeline_.in_doubt().touches(leaving)) return DropoutCause::kBrokenAssumption;
    return timeline_.busy().touches(lately) ? DropoutCause::kBusyHost : DropoutCause::kOther;
  }

  // After a broken assumption the agent must leave SYNCED, and the envelope in force is no longer known.
  // So must a handle that has to map a new page.
  [[nodiscard]] std::optional<Avoidable> avoidable(const Span& leaving, const Gap* earlier) const {
    if (timeline_.in_doubt().touches(leaving) || timeline_.after_losses().touches(leaving))
      return std::nullopt;
    if (provable_.holds(leaving.at, leaving.until)) return Avoidable::kStillProved;
    if (earlier != nullptr && entered_too_soon(*earlier, leaving)) return Avoidable::kEnteredTooSoon;
    if (in_short_outage(leaving)) return Avoidable::kShortOutage;
    if (in_single_failure(leaving)) return Avoidable::kSingleFailure;
    return std::nullopt;
  }

  // Whether the promised recovery called for the entry that ended `gap`. This looks at no exchange after the
  // entry, so no later luck changes the answer. See journal/bugs/lucky-guest-enters-too-soon.md.
  [[nodiscard]] bool entry_was_due(const Gap& gap) const {
    const Nanos entered = gap.span.until;
    if (provable_.holds(entered, entered + kAmpleMargin - kFirstRound, kSyncedLimit)) return true;
    std::optional<Nanos> previous;
    Nanos recovery_began{};
    bool has_lapsed = false;
    for (const Nanos round : served_rounds(context_, gap.span)) {
      if (!previous || round - *previous > kSilence || interruptions_.touches({*previous, round})) {
        recovery_began = round;
        has_lapsed = false;
      }
      previous = round;
      const bool on_trial = round > std::max(recovery_began + kRecoveryLimit, entered - kLongTrial);
      has_lapsed = has_lapsed || (on_trial && !provable_.holds(round, round, kTrialBound));
    }
    return !has_lapsed;
  }

 private:
  // What began since the agent's last round before a reader saw it enter is news to it, too.
  [[nodiscard]] bool entered_too_soon(const Gap& earlier, const Span& leaving) const {
    const Nanos entered = earlier.span.until;
    const Nanos decided = entered - kFirstRound - period_;
    const auto is_news = [&](const Span& span) { return span.at >= decided || span.until > entered; };
    return leaving.until - entered < kPremature &&
           std::ranges::none_of(worsenings_.touching({decided, leaving.until}), is_news) &&
           !machine_slowed(entered, earlier.margin_after, leaving.until);
  }

  // A real machine's own round trip moves with its load, and its cores stall, which no scenario knows of. One
  // guest's few rounds may not show what most guests' do. A silence counts only if it would have used up
  // the `margin` with which the guest entered.
  [[nodiscard]] bool machine_slowed(Nanos entered, Nanos margin, Nanos left) const {
    if (context_.all.is_virtual) return false;
    const auto slowed = [&](const GuestEvidence& guest) {
      const auto before = quick_round_trip(guest.exchanges, {entered - 1s, entered});
      const auto lately =
          quick_round_trip(guest.exchanges, {left - std::max(kThinMargin, 2 * period_), left});
      return before && lately && *lately > *before + kSyncedLimit - kProvableLimit;
    };
    const Nanos silence = std::max(std::min(margin, kPremature), period_ + kFirstRound);
    const bool overdue = !quick_round_trip(context_.evidence().exchanges, {left - silence, left});
    const auto& guests = context_.all.guests;
    return overdue || slowed(context_.evidence()) ||
           2 * std::ranges::count_if(guests, slowed) > std::ssize(guests);
  }

  // A steered reference leaves too little margin to ride one out.
  [[nodiscard]] bool in_short_outage(const Span& leaving) const {
    if (context_.setup().steering_ppm != 0) return false;
    return std::ranges::any_of(outages_.touching(leaving), [&](const Span& outage) {
      const Nanos from = outage.at - kQuickFor;
      return outage.length() <= kRideThrough + kFirstRound && quick_.covers({from, outage.at}) &&
             !timeline_.fresh_starts().touches({from, leaving.until});
    });
  }

  // A margin that something else had worn thin may run out in any take-over.
  [[nodiscard]] bool in_single_failure(const Span& leaving) const {
    const Span silence = silence_around(context_, leaving.until);
    const Span waited{silence.at, leaving.until};
    return cause_of(leaving) == DropoutCause::kOther && waited.length() > period_ + kThinMargin &&
           timeline_.single_failures().touches(waited) && !interruptions_.touches(waited);
  }

  const CheckContext& context_;
  const Timeline& timeline_;
  const Provable& provable_;
  Nanos period_;
  SpanSet set_aside_;
  SpanSet outages_;
  SpanSet interruptions_;
  SpanSet worsenings_;
  SpanSet quick_;
};

}  // namespace

Nanos period_of(const GuestSetup& setup) {
  constexpr Nanos kSlowestAuto = 125ms;
  return setup.auto_rate && setup.trusts_shared() ? kSlowestAuto : sync::period_for(setup.sync_hz);
}

SpanSet silences_of(const CheckContext& context) {
  const Nanos overdue = period_of(context.setup()) + 100ms;
  std::vector<Span> spans;
  const auto add = [&](Nanos from, Nanos until) {
    if (until - from > overdue) spans.push_back({from + overdue, until});
  };
  Nanos previous{0};
  for (const Burst& burst : context.evidence().exchanges.bursts)
    add(std::exchange(previous, burst.at), burst.at);
  add(previous, context.scenario.length);
  return SpanSet(std::move(spans));
}

void judge_dropouts(const CheckContext& context, const std::vector<Gap>& gaps, const Provable& provable) {
  GuestVerdict& findings = context.findings();
  const DropoutAnalysis analysis(context, provable);
  const SpanSet not_running = context.timeline.of({Cause::kBoot, Cause::kRogue, Cause::kPause});
  const Gap* earlier = nullptr;
  for (const Gap& gap : gaps) {
    const Span span{gap.span.at, std::min(gap.span.until, context.scenario.length)};
    if (span.length() < 0ns) continue;
    findings.outside_synced += span.length() - not_running.overlap(span);
    const Span leaving{gap.last_synced, gap.span.at};
    if (gap.last_synced != Gap::kNever && !analysis.sets_aside(leaving)) {
      const Span silence = silence_around(context, span.at);
      findings.dropouts.push_back({span, analysis.cause_of(leaving), analysis.avoidable(leaving, earlier),
                                   silence.length(), span.at - silence.at,
                                   earlier != nullptr && analysis.entry_was_due(*earlier)});
    }
    earlier = &gap;
  }
  for (const ReaderLog& log : context.evidence().readers)
    findings.unlisted_dropouts = std::max(findings.unlisted_dropouts, log.unlisted_gaps);
}

}  // namespace cotime::sim
