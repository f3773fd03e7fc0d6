#include "sim/judge/timeline.h"

#include <algorithm>

#include "sim/judge/clean_samples.h"
#include "sim/judge/standby_cover.h"
#include "sim/oscillator/oscillator.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// Of an event that stops the guest, or its agent.
std::optional<Cause> own_cause(const Event& event) {
  if (event.as<Pause>() != nullptr) return Cause::kPause;
  if (event.stops(Process::kAgent)) return Cause::kAgentOutage;
  if (event.stops(Process::kGuest) || event.as<PowerLoss>() != nullptr) return Cause::kBoot;
  if (event.as<Rogue>() != nullptr) return Cause::kRogue;
  return std::nullopt;
}

SpanSet busy_spans(const Scenario& scenario, std::size_t guest) {
  std::vector<Span> spans;
  for (const Event& event : scenario.events) {
    // A load in one guest takes the cores of all.
    if (event.takes_cpu() && (event.guests[guest] || event.as<Load>() != nullptr))
      std::ranges::copy(event.occurrences(), std::back_inserter(spans));
  }
  return SpanSet(std::move(spans));
}

// The end of the first whole second that the agent has had for its lost files.
Nanos mended_by(Nanos lost, const SpanSet& agent_held) {
  Nanos mended = lost + 1s;
  for (const Span& held : agent_held.touching({lost, Nanos::max()})) {
    if (held.at > mended) break;
    mended = held.until + 1s;
  }
  return mended;
}

}  // namespace

std::string_view name(Cause cause) {
  constexpr std::array<std::string_view, kCauses> kNames{"boot",
                                                         "reboot of a rogue",
                                                         "pause",
                                                         "daemon outage",
                                                         "agent outage",
                                                         "lost file",
                                                         "spell with no clean sample",
                                                         "counter that nobody vouches for",
                                                         "counter jump ahead",
                                                         "frequency outside the envelope",
                                                         "change of frequency on a shared oscillator",
                                                         "disruption with no marker"};
  return kNames.at(static_cast<std::size_t>(cause));
}

bool strikes(const LandedFault& fault, const Scenario& scenario, std::size_t guest) {
  return fault.guest ? *fault.guest == guest : scenario.events.at(fault.event).guests[guest];
}

Timeline::Timeline(const Scenario& scenario, const Evidence& evidence, std::size_t guest)
    : busy_(busy_spans(scenario, guest)) {
  add({{0ns, evidence.guests.at(guest).booted}}, Cause::kBoot);
  add(joined(spans_without_clean_samples(scenario, guest, evidence.is_virtual), 0ns), Cause::kNoCleanSample);
  add_landed(scenario, evidence, guest);
  add_disruptions(scenario, evidence, guest);
  if (scenario.guests.at(guest).pauses_are_marked) {
    add_excursions(scenario, guest);
  } else {
    add({{0ns, scenario.length}}, Cause::kUnvouched);
  }
  std::ranges::stable_sort(hindrances_, {}, [](const Hindrance& each) { return each.span.at; });
  for (std::size_t cause = 0; cause < kCauses; ++cause)
    by_cause_.at(cause) = SpanSet(spans_of(static_cast<Cause>(cause)));
  fresh_starts_ = fresh_starts_ | disruptions_ | of({Cause::kBoot, Cause::kRogue});
  find_free_stretches(scenario.length);
  find_doubts();
  if (!evidence.is_virtual) follow_losses(scenario, evidence, guest);
}

void Timeline::add_landed(const Scenario& scenario, const Evidence& evidence, std::size_t guest) {
  std::vector<Span> daemon_stops;
  std::vector<Span> standby_stops;
  std::vector<Span> lost_regions;
  for (const LandedFault& fault : evidence.faults) {
    if (!strikes(fault, scenario, guest)) continue;
    const Event& event = scenario.events.at(fault.event);
    if (event.stops(Process::kHost)) daemon_stops.push_back(fault.span);
    if (event.stops(Process::kStandby)) standby_stops.push_back(fault.span);
    if (event.ends_epoch()) lost_regions.push_back(fault.span);
    if (event.ends_epoch() && event.as<FileLoss>() != nullptr) add({fault.span}, Cause::kLostFile);
    if (const auto cause = own_cause(event)) add({fault.span}, *cause);
  }
  const SpanSet no_daemon(std::move(daemon_stops));
  const SpanSet unserved = no_daemon.without(standby_cover(scenario, evidence.faults, guest));
  add(unserved.spans(), Cause::kDaemonOutage);
  single_failures_ = (no_daemon | SpanSet(std::move(standby_stops))).without(unserved);
  fresh_starts_ = SpanSet(std::move(lost_regions));
}

void Timeline::add_disruptions(const Scenario& scenario, const Evidence& evidence, std::size_t guest) {
  std::vector<Span> disruptions;
  std::vector<std::pair<Nanos, Nanos>> leaps;
  for (const LandedFault& fault : evidence.faults) {
    const auto* pause = scenario.events.at(fault.event).as<Pause>();
    if (pause == nullptr || !pause->disrupts() || !strikes(fault, scenario, guest)) continue;
    disruptions.push_back(fault.span);
    if (!scenario.guests.at(guest).pauses_are_marked) continue;
    if (!pause->marker) add({fault.span}, Cause::kNoMarker);
    // Readers miss a marker that reaches only a new region.
    const bool seen = pause->marker && (scenario.has_vmclock() || !fresh_starts_.touches(fault.span));
    const Nanos ahead = pause->jump - (pause->frozen ? fault.span.length() : 0ns);
    if (ahead > 0ns && !seen) leaps.emplace_back(fault.span.until, ahead);
  }
  disruptions_ = SpanSet(std::move(disruptions));
  add_clocks_ahead(std::move(leaps));
}

// The slowing down starts with the first exchange after the jump, and one debt may follow another.
void Timeline::add_clocks_ahead(std::vector<std::pair<Nanos, Nanos>> leaps) {
  std::vector<Span> spans(hindrances_.size());
  std::ranges::transform(hindrances_, spans.begin(), &Hindrance::span);
  const SpanSet busy(std::move(spans));
  std::ranges::sort(leaps);
  Nanos paid{0};
  for (const auto& [resume, ahead] : leaps) {
    Nanos from = std::max(resume, paid);
    for (const Span& span : busy.touching({from, from})) from = span.until;
    paid = from + 2 * ahead;
    add({{resume, paid}}, Cause::kClockAhead);
    debts_.emplace_back(Span{resume, paid}, ahead);
  }
}

Nanos Timeline::leapt(const Span& during) const {
  Nanos sum{0};
  for (const auto& [span, ahead] : debts_)
    sum += span.at <= during.until && during.at <= span.until ? ahead : 0ns;
  return sum;
}

void Timeline::add_excursions(const Scenario& scenario, std::size_t guest) {
  // The oscillator follows the plan, so a pause's step is found by its planned span.
  std::vector<Span> fresh_starts = spans_of(Cause::kBoot);
  for (const Event& event : scenario.events) {
    if (event.as<Pause>() == nullptr || !event.as<Pause>()->bumps_marker() || !event.guests[guest]) continue;
    std::ranges::copy(event.occurrences(), std::back_inserter(fresh_starts));
  }
  const GuestSetup& setup = scenario.guests.at(guest);
  std::vector<Span> excursions;
  for (const Nanos at :
       Oscillator::of_guest(scenario, guest).excursions(setup.trusted_envelope(), joined(fresh_starts, 0ns)))
    excursions.push_back({at, at});
  add(joined(excursions, kRecoveryLimit),
      setup.trusts_shared() ? Cause::kSharedOscillator : Cause::kEnvelope);
}

void Timeline::add(const std::vector<Span>& spans, Cause cause) {
  for (const Span& span : spans) hindrances_.push_back({span, cause});
}

std::vector<Span> Timeline::spans_of(Cause cause) const {
  std::vector<Span> spans;
  for (const Hindrance& each : hindrances_) {
    if (each.cause == cause) spans.push_back(each.span);
  }
  return spans;
}

void Timeline::find_free_stretches(Nanos length) {
  Hindrance last = hindrances_.front();
  for (const Hindrance& next : hindrances_) {
    const Span between{last.span.until, std::min(next.span.at, length)};
    if (between.length() > 0ns) free_.push_back({between, last.cause});
    if (next.span.until > last.span.until) last = next;
  }
  if (last.span.until < length) free_.push_back({{last.span.until, length}, last.cause});
  for (const FreeStretch& stretch : free_) {
    if (stretch.span.length() >= kRecoveryLimit) long_free_.push_back(stretch.span);
  }
}

Nanos Timeline::next_boot_after(Nanos time) const {
  Nanos first = Nanos::max();
  for (const Cause cause : {Cause::kBoot, Cause::kRogue}) {
    const std::vector<Span>& boots = of(cause).spans();
    const auto next = std::ranges::upper_bound(boots, time, {}, &Span::at);
    if (next != boots.end()) first = std::min(first, next->at);
  }
  return first;
}

void Timeline::follow_losses(const Scenario& scenario, const Evidence& evidence, std::size_t guest) {
  std::vector<Span> deaths;
  for (const LandedFault& fault : evidence.faults) {
    const Event& event = scenario.events.at(fault.event);
    if (event.as<Kill>() != nullptr && event.stops(Process::kAgent) && strikes(fault, scenario, guest))
      deaths.push_back(fault.span);
  }
  // An agent that is due back during a pause starts only after it.
  for (Span& death : deaths) {
    for (const Span& pause : of(Cause::kPause).touching({death.until, death.until + kRideThrough}))
      death.until = std::max(death.until, pause.until);
  }
  const SpanSet agent_dead(std::move(deaths));
  const SpanSet agent_held = of({Cause::kPause, Cause::kAgentOutage});
  const SpanSet boots = of({Cause::kBoot, Cause::kRogue});
  std::vector<LandedFault> losses;
  std::ranges::copy_if(evidence.faults, std::back_inserter(losses), [&](const LandedFault& fault) {
    return scenario.events.at(fault.event).ends_epoch() && strikes(fault, scenario, guest);
  });
  for (const LandedFault& loss : losses) {
    const Span aftermath{loss.span.at, settled_after(loss.span.until)};
    after_losses_ = after_losses_ | SpanSet({aftermath});
    const auto* const file = scenario.events.at(loss.event).as<FileLoss>();
    if (file != nullptr && file->fault == FileLoss::Fault::kTruncated)
      after_cuts_ = after_cuts_ | SpanSet({aftermath});
    // An agent that is launched at the instant of the loss takes a moment to find its page.
    if (!agent_dead.touches({loss.span.at - kRideThrough, mended_by(loss.span.until, agent_held)})) continue;
    // The readers are killed some time after a reboot has begun, and are new only once it is over.
    Nanos rebooted = next_boot_after(loss.span.until);
    for (const Span& boot : boots.touching({rebooted, rebooted})) rebooted = boot.until;
    since_orphaned_ = since_orphaned_ | SpanSet({{loss.span.at, rebooted}});
    if (!may_leave_no_witness(scenario, losses, loss)) continue;
    Nanos superseded = rebooted;
    for (const LandedFault& later : losses) {
      if (later.span.at >= aftermath.until) superseded = std::min(superseded, later.span.at);
    }
    without_witness_ = without_witness_ | SpanSet({{loss.span.at, superseded}});
  }
}

// That takes a cut, or the loss of the ceiling with both page and region, or after a jump. Faults count
// together unless the guest has had the time to recover between them.
bool Timeline::may_leave_no_witness(const Scenario& scenario, const std::vector<LandedFault>& losses,
                                    const LandedFault& loss) const {
  const auto coincides = [&](const Span& other) {
    return other.at <= settled_after(loss.span.until) && loss.span.at <= settled_after(other.until);
  };
  bool ceiling = false;
  bool region = false;
  for (const LandedFault& other : losses) {
    if (!coincides(other.span)) continue;
    const auto* const file = scenario.events.at(other.event).as<FileLoss>();
    if (file != nullptr && file->fault == FileLoss::Fault::kTruncated) return true;
    const bool page = file != nullptr && file->file == FileLoss::File::kPage;
    region = region || !page;
    ceiling = ceiling || (page && file->fault == FileLoss::Fault::kRemounted);  // They share a folder.
  }
  return ceiling && (region || std::ranges::any_of(disruptions_.spans(), coincides));
}

void Timeline::find_doubts() {
  std::vector<Span> doubts;
  for (const auto& [span, cause] : hindrances_) {
    if (cause < Cause::kEnvelope) continue;
    const Nanos next_boot = next_boot_after(span.until);
    doubts.push_back(
        {span.at, cause == Cause::kNoMarker ? std::min(settled_after(span.until), next_boot) : next_boot});
  }
  in_doubt_ = SpanSet(std::move(doubts));
}

SpanSet Timeline::of(std::initializer_list<Cause> causes) const {
  SpanSet all;
  for (const Cause cause : causes) all = all | of(cause);
  return all;
}

Nanos Timeline::settled_after(Nanos time) const {
  const auto stretch = std::ranges::lower_bound(long_free_, time + kRecoveryLimit, {}, &Span::until);
  return stretch == long_free_.end() ? Nanos::max() : std::max(stretch->at, time) + kRecoveryLimit;
}

}  // namespace cotime::sim
