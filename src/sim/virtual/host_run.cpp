#include "sim/virtual/host_run.h"

#include "agent/vouching.h"
#include "servo/rounds/agent_machine.h"
#include "sim/judge/standby_cover.h"
#include "sim/virtual/wire.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kThinking = 2us;  // From the last exchange to steering.
constexpr Nanos kPollGap = 100ms;
constexpr Nanos kHostInfoPeriod = 250ms;

// One guest. Its agent is the shipped state machine, whose actions are performed here.
class GuestRun {
 public:
  GuestRun(const Scenario& scenario, std::size_t guest, Outages& outages, Evidence& all)
      : evidence_(all.guests.at(guest)),
        daemon_(scenario, guest, outages),
        machine_(scenario, guest, daemon_, evidence_.readers.emplace_back(kVirtualStart, scenario.length),
                 evidence_.translations),
        wire_(scenario, guest, machine_, daemon_, all.hits),
        random_(scenario.seed, {kMachineStream, guest, 2}),
        settings_(scenario.guests.at(guest).agent_settings()),
        paths_(scenario.paths_in_use()),
        host_{.timescale = kVirtualTimescale,
              .steering_limit_ppm = scenario.guests.at(guest).steering_ppm,
              .phase = rounds::phase_of(static_cast<std::uint16_t>(guest + 1)),
              .least_period = rounds::least_period(scenario.guests.size()),
              .reference_on_tsc = scenario.on_tai ? 0U : 1U,
              .tick = {.multiplier = 1}},
        launch_(scenario.guests.at(guest).launch()),
        assurances_(vouched()) {
    evidence_.booted = scenario.guests.at(guest).start;
  }

  void run() {
    for (machine_.run_until(0ns); !machine_.over();) {
      deaths_before_ = machine_.deaths();
      const auto earlier = agent_ ? std::optional{agent_->synchronizer().diagnostics()} : std::nullopt;
      agent_ = std::make_unique<rounds::AgentMachine>(settings_, discards_);
      if (stored_) agent_->synchronizer().adopt(*stored_);
      agent_->synchronizer().resume(machine_.page().current(), &kept_, &memory_);
      if (earlier) agent_->synchronizer().take_over(*earlier);
      evidence_.round_starts.push_back(machine_.now());
      for (rounds::Action action = wake(); lives();)
        action = std::visit([this](const auto& asked) { return perform(asked); }, action);
    }
  }

 private:
  [[nodiscard]] sync::Assurances vouched() const {
    return guest::vouch({.oscillator = settings_.oscillator}, launch_, host_).assurances;
  }

  // An action during which the agent dies must leave no trace, and its result is ignored.
  [[nodiscard]] bool lives() const { return machine_.deaths() == deaths_before_ && !machine_.over(); }

  rounds::Action perform(const rounds::Sleep& sleep) {
    daemon_.book(machine_.now(), sleep.booking);
    look_on();
    const Nanos due = machine_.now() + sleep.time;
    machine_.sleep_for(sleep.time + wake_up_latency(random_), agent_->synchronizer().sleeps_long());
    if (!lives()) return {};
    evidence_.rounds_due.push_back(std::min(due, machine_.now()));
    evidence_.round_starts.push_back(machine_.now());
    return wake();
  }

  rounds::Action wake() {
    warm_.reset();
    if (launch_.shared_oscillator == 1 && std::exchange(launch_.rate, machine_.rate()) != machine_.rate())
      assurances_ = vouched();
    host_.serial = (machine_.now() - daemon_.outages().daemon_started(machine_.now())) / kHostInfoPeriod;
    const clock::View view = machine_.view();
    const bool skims = std::exchange(markers_, view.markers) == view.markers &&
                       agent_->may_skim(host_, assurances_, view.counter);
    const bool disrupted = !skims && machine_.page().check(view) != clock::Disruption::kNone;
    return agent_->on(rounds::Woke{.disrupted = disrupted,
                                   .host = host_,
                                   .assurances = assurances_,
                                   .paths = paths_,
                                   .published = daemon_.published(machine_.now()),
                                   .now = view.counter,
                                   .skimmed = skims});
  }

  rounds::Action perform(const rounds::Exchange& exchange) {
    const bool cold = warm_ != exchange.path;
    warm_ = exchange.path;
    const Wire::Carried outcome = wire_.exchange(exchange, cold);
    if (!lives()) return {};
    publishing_stall_ += outcome.publishing_stall;
    if (outcome.sample) evidence_.exchanges.add(machine_.now(), *outcome.sample);
    return agent_->on(rounds::Exchanged{outcome.sample ? &*outcome.sample : nullptr, outcome.took,
                                        outcome.late_residence, machine_.view().markers != markers_});
  }

  rounds::Action perform(const rounds::Check& /*check*/) {
    clock::PageModel& page = machine_.page();
    const bool disrupted = page.check(machine_.view()) != clock::Disruption::kNone;
    machine_.run_for(kThinking);
    if (!lives()) return {};
    return agent_->on(rounds::Checked{disrupted, page.current(), page.next_switch(machine_.counter())});
  }

  rounds::Action perform(const rounds::Publish& publish) {
    kept_ = agent_->synchronizer().evidence();
    memory_ = agent_->synchronizer().memory();
    const Nanos stall = std::exchange(publishing_stall_, {});
    if (stall > 0ns) machine_.run_for(stall);
    if (!lives()) return {};
    machine_.read();
    machine_.page().publish(*publish.model, machine_.view());
    machine_.read();
    return agent_->on(rounds::Published{daemon_.published(machine_.now()), machine_.counter()});
  }

  rounds::Action perform(const rounds::Keep& /*keep*/) {
    machine_.read();
    return agent_->on(rounds::Published{daemon_.published(machine_.now()), machine_.counter()});
  }

  // What happens off the timing thread: the report is sampled, and the calibration saved.
  void look_on() {
    if (machine_.now() < next_poll_) return;
    next_poll_ = machine_.now() + kPollGap;
    const records::SyncReport diagnostics = agent_->synchronizer().diagnostics();
    if (machine_.page().current().ceiling == clock::Status::kSynced && diagnostics.evidence_span > 2s)
      stored_ = diagnostics.to_store();
    for (const Path path : kPaths) {
      const auto sample = std::ranges::find(agent_->samples(), path, &ptp::Sample::path);
      if (sample == agent_->samples().end()) continue;
      evidence_.paths.push_back({machine_.now(), path, diagnostics.delays[path].to_host,
                                 diagnostics.delays[path].to_guest, sample->residence_to_host,
                                 sample->residence_to_guest});
    }
  }

  GuestEvidence& evidence_;
  Daemon daemon_;
  Machine machine_;
  Wire wire_;
  Random random_;
  sync::Settings settings_;
  PerPath<bool> paths_;
  records::HostInfo host_;
  records::Launch launch_;
  sync::Assurances assurances_;
  ptp::DiscardCounts discards_{};
  std::unique_ptr<rounds::AgentMachine> agent_;
  std::uint64_t deaths_before_ = 0;
  std::optional<Path> warm_;  // The path whose cache lines the agent has used since it woke.
  clock::Markers markers_;    // As the last round began.
  Nanos publishing_stall_{};
  std::optional<Calibration> stored_;
  sync::Evidence kept_;  // As in the page.
  sync::Memory memory_;
  Nanos next_poll_{};
};

// Disks and second daemons do not exist here, so their events never land.
bool lands_as_planned(const Event& event) {
  return event.as<Pause>() != nullptr || event.as<Kill>() != nullptr || event.as<Hang>() != nullptr ||
         event.as<Rogue>() != nullptr || event.as<PowerLoss>() != nullptr ||
         event.as<Neighbours>() != nullptr || event.takes_cpu();
}

}  // namespace

Evidence run_host(const Scenario& scenario) {
  Evidence evidence{.is_virtual = true,
                    .guests = std::vector<GuestEvidence>(scenario.guests.size()),
                    .hits = std::vector<std::uint64_t>(scenario.events.size())};
  for (std::size_t i = 0; i < scenario.events.size(); ++i) {
    if (!lands_as_planned(scenario.events[i])) continue;
    for (const Span& span : scenario.events[i].occurrences()) evidence.faults.push_back({i, span});
  }
  std::optional<Outages> outages;
  std::optional<std::vector<Span>> last_cover;
  for (std::size_t guest = 0; guest < scenario.guests.size(); ++guest) {
    // Most guests have the same cover, and a long run's outages are slow to work out.
    const SpanSet cover = standby_cover(scenario, evidence.faults, guest);
    if (std::exchange(last_cover, cover.spans()) != cover.spans()) outages.emplace(scenario, cover);
    GuestRun(scenario, guest, outages.value(), evidence).run();
  }
  return evidence;
}

}  // namespace cotime::sim
