#include "sim/virtual/host_run.h"

#include <boost/container/static_vector.hpp>

#include "host/phase.h"
#include "host/windows.h"
#include "sim/virtual/wire.h"
#include "sync/synchronizer.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kLeastWakeUp = 70us;
constexpr double kWakeUpJitterNs = 40'000;
constexpr Nanos kThinking = 2us;  // From the last exchange to steering.
constexpr Nanos kLookGap = 100ms;

// One guest, whose agent takes the steps of guest::TimingLoop in the same order.
class GuestRun {
 public:
  GuestRun(const Scenario& scenario, std::size_t guest, DaemonPlan& daemon, Evidence& all)
      : evidence_(all.guests.at(guest)),
        machine_(scenario, guest, daemon, evidence_.readers.emplace_back(kVirtualStart, scenario.length)),
        wire_(scenario, guest, machine_, daemon, all.hits),
        random_(scenario.seed, {kMachineStream, guest, 2}),
        settings_(scenario.guests.at(guest).agent_settings()),
        paths_(scenario.paths_in_use()),
        host_{.window_period = daemon.window_length() > 0ns ? host::Windows::kPeriod : 0ns,
              .window_length = daemon.window_length(),
              .phase = host::phase_of(static_cast<std::uint16_t>(guest))} {
    evidence_.booted = scenario.guests.at(guest).start;
    evidence_.round_starts.reserve(static_cast<std::size_t>(scenario.length / settings_.period));
  }

  void run() {
    for (machine_.run_until(0ns); !machine_.over();) {
      Agent agent{sync::Synchronizer(settings_), guest::Schedule(settings_.period), guest::Burst(paths_),
                  machine_.deaths()};
      if (stored_) agent.synchronizer.adopt(*stored_);
      agent.synchronizer.resume(machine_.page().current());
      while (lives(agent)) round(agent);
    }
  }

 private:
  // What dies with the process.
  struct Agent {
    sync::Synchronizer synchronizer;
    guest::Schedule schedule;
    guest::Burst burst;
    std::uint64_t deaths_before;
  };

  [[nodiscard]] bool lives(const Agent& agent) const {
    return machine_.deaths() == agent.deaths_before && !machine_.over();
  }

  void round(Agent& agent) {
    evidence_.round_starts.push_back(machine_.now());
    static_cast<void>(disrupted(agent));
    agent.synchronizer.follow({.id = kVirtualTimescale});
    const Nanos stall = exchange(agent);
    if (lives(agent)) estimate(agent);
    if (lives(agent)) publish(agent, stall);
    if (lives(agent)) look_on(agent);
    if (lives(agent)) sleep(agent);
  }

  bool disrupted(Agent& agent) {
    const bool found = machine_.page().check(machine_.sight());
    if (found) agent.synchronizer.disrupt();
    return found;
  }

  // Returns the stall that is due while publishing.
  Nanos exchange(Agent& agent) {
    Nanos stall{};
    samples_.clear();
    agent.burst.begin_round();
    std::optional<Path> warm;
    for (auto attempt = agent.burst.next(); attempt && lives(agent); attempt = agent.burst.next()) {
      const Wire::Outcome outcome =
          wire_.exchange(*attempt, std::exchange(warm, attempt->path) != attempt->path);
      agent.burst.finished(*attempt, outcome.sample.has_value(), outcome.took, outcome.saw_late_reply);
      if (outcome.sample) samples_.push_back(*outcome.sample);
      if (outcome.sample) evidence_.exchanges.add(machine_.now(), *outcome.sample);
      stall += outcome.publishing_stall;
    }
    return stall;
  }

  void estimate(Agent& agent) {
    if (disrupted(agent)) samples_.clear();
    for (const ptp::Sample& sample : samples_) {
      static_cast<void>(agent.synchronizer.observe(sample));
      agent.schedule.heard(sample);
    }
    machine_.run_for(kThinking);
  }

  void publish(Agent& agent, Nanos stall) {
    PageModel& page = machine_.page();
    const clock::Course& current = page.current();
    const bool is_set = current.ceiling != clock::Status::kUnsynced;
    const RawTime from = is_set ? std::max(machine_.counter(), current.slew.anchor) : machine_.counter();
    const clock::Course next = agent.synchronizer.steer(current, from);
    if (stall > 0ns) machine_.run_for(stall);
    if (!lives(agent)) return;
    machine_.read();
    if (stall > 0ns) {
      page.publish_late(next, machine_.counter());
    } else {
      page.publish(next);
    }
    machine_.read();
  }

  // What happens off the timing thread: the report is sampled, and the calibration saved.
  void look_on(const Agent& agent) {
    if (machine_.now() < next_look_) return;
    next_look_ = machine_.now() + kLookGap;
    const records::SyncReport diagnostics = agent.synchronizer.diagnostics();
    if (machine_.page().current().ceiling == clock::Status::kSynced && diagnostics.evidence_span > 2s)
      stored_ = diagnostics.calibration;
    for (const Path path : kPaths) {
      const auto sample = std::ranges::find(samples_, path, &ptp::Sample::path);
      if (sample == samples_.end()) continue;
      evidence_.paths.push_back({machine_.now(), path, diagnostics.delays[path].to_host,
                                 diagnostics.delays[path].to_guest, sample->residence_to_host,
                                 sample->residence_to_guest});
    }
  }

  void sleep(Agent& agent) {
    const Sight sight = machine_.sight();
    // Stands for watching the published time until a window opens.
    if (samples_.empty() && host_.window_period > 0ns)
      agent.schedule.heard(sight.counter, kVirtualStart + machine_.now());
    const Nanos late = kLeastWakeUp + Nanos{static_cast<std::int64_t>(random_.exponential(kWakeUpJitterNs))};
    machine_.run_for(agent.schedule.next_round(sight.counter, host_) - sight.counter + late);
  }

  GuestEvidence& evidence_;
  Machine machine_;
  Wire wire_;
  Random random_;
  sync::Settings settings_;
  PerPath<bool> paths_;
  records::HostInfo host_;
  boost::container::static_vector<ptp::Sample, guest::Burst::kExchanges> samples_;
  std::optional<Calibration> stored_;
  Nanos next_look_{};
};

// Disks and second daemons do not exist here, so their events never land.
bool lands_as_planned(const Event& event) {
  return event.as<Pause>() != nullptr || event.as<Kill>() != nullptr || event.as<Hang>() != nullptr ||
         event.as<Rogue>() != nullptr || event.as<PowerLoss>() != nullptr ||
         event.as<Neighbours>() != nullptr;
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
  DaemonPlan daemon(scenario);
  for (std::size_t guest = 0; guest < scenario.guests.size(); ++guest)
    GuestRun(scenario, guest, daemon, evidence).run();
  return evidence;
}

}  // namespace cotime::sim
