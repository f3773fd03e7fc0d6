#include "sim/live/fault_scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <tuple>
#include <utility>

#include "sim/disk/disk.h"
#include "sim/live/janitor.h"
#include "sim/live/mapped_file.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// The longest that a resumed agent is held back, so that a reader comes first. It counts as recovery time.
constexpr Nanos kWaitForFirstRead = 10ms;

// Beyond this, the run is no longer the one that the scenario describes.
constexpr Nanos kMostLateness = 1s;

template <class... Kinds>
bool is_one_of(const Event& event) {
  return ((event.as<Kinds>() != nullptr) || ...);
}

}  // namespace

FaultScheduler::FaultScheduler(const Setting& setting, Machines& machines, Evidence& evidence)
    : setting_(setting),
      machines_(machines),
      evidence_(evidence),
      random_(setting.scenario.seed, {kMachineStream, setting.shared.next_stream()}) {
  const Scenario& scenario = setting.scenario;
  for (std::size_t guest = 0; guest < scenario.guests.size(); ++guest)
    cues_.push_back({.time = scenario.guests[guest].start, .edge = Edge::kEnd, .guest = guest});
  cues_.push_back({.edge = Edge::kEnd});  // Launches the daemon, even if no guest boots yet.
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (!is_one_of<Pause, Kill, Hang, SecondHost, Rogue, Save, Disk, PowerLoss, FileLoss>(event)) continue;
    for (const Span& span : event.occurrences()) {
      if (span.at >= scenario.length) continue;
      cues_.push_back({span.at, Edge::kBegin, faults_.size()});
      cues_.push_back({is_one_of<FileLoss>(event) ? span.at : span.until, Edge::kEnd, faults_.size()});
      faults_.push_back({index, span});
      earliest_ends_.emplace_back();
    }
  }
  std::ranges::stable_sort(cues_, {}, [](const Cue& cue) { return std::tuple(cue.time, cue.edge); });
}

Nanos FaultScheduler::next_cue() const {
  return next_ < cues_.size() ? std::min(cues_[next_].time, setting_.scenario.length)
                              : setting_.scenario.length;
}

void FaultScheduler::act() {
  const Cue first = cues_[next_];
  if (const Nanos late = setting_.shared.now() - first.time;
      late > kMostLateness && !std::exchange(fell_behind_, true)) {
    evidence_.failures.push_back(
        fmt::format("this machine is too small for the scenario: what was due at {:g} s came {:.1f} s late",
                    in_seconds(first.time), in_seconds(late)));
  }
  const std::size_t from = next_;
  while (next_ < cues_.size() && cues_[next_].time == first.time && cues_[next_].edge == first.edge) ++next_;
  const auto cues = std::span(cues_).subspan(from, next_ - from);
  if (first.edge == Edge::kBegin) {
    begin(cues);
  } else {
    end(cues);
  }
}

void FaultScheduler::begin(std::span<const Cue> cues) {
  for (const Cue& cue : cues) {
    LandedFault& fault = faults_[*cue.occurrence];
    // Rogues and disks follow the schedule by themselves, so they may have begun already.
    const Event& event = setting_.scenario.events[fault.event];
    if (!is_one_of<Rogue, Disk>(event)) fault.span.at = setting_.shared.now();
    hold(event, 1);
  }
  const Nanos struck = strike_machines();
  for (const Cue& cue : cues) {
    LandedFault& fault = faults_[*cue.occurrence];
    fault.late_begin = struck - cue.time;
    // Whether an unmarked pause can be seen depends on its length, so a late start must not shorten it.
    const auto* const pause = setting_.scenario.events[fault.event].as<Pause>();
    if (pause != nullptr && !pause->marker)
      earliest_ends_[*cue.occurrence] = setting_.shared.now() + (fault.span.until - cue.time);
    after_strike(fault.event);
  }
}

void FaultScheduler::end(std::span<const Cue> cues) {
  for (const Cue& cue : cues) {
    if (cue.occurrence) {
      std::this_thread::sleep_for(earliest_ends_[*cue.occurrence] - setting_.shared.now());
      const Event& event = setting_.scenario.events[faults_[*cue.occurrence].event];
      hold(event, -1);
      before_restore(event);
    } else if (cue.guest) {
      --machines_.guests[*cue.guest].machine.holds.off;
    }
  }
  const Nanos until = setting_.shared.now();
  restore_machines();
  for (const Cue& cue : cues) {
    if (!cue.occurrence) continue;
    LandedFault& fault = faults_[*cue.occurrence];
    fault.span.until = until;
    fault.late_end = setting_.shared.now() - cue.time;
    evidence_.faults.push_back(fault);
  }
}

void FaultScheduler::finish() {
  for (const Cue& cue : std::span(cues_).subspan(next_)) {
    if (!cue.occurrence || cue.edge != Edge::kEnd) continue;
    const LandedFault& fault = faults_[*cue.occurrence];
    evidence_.faults.push_back(fault);
    const Event& event = setting_.scenario.events[fault.event];
    if (!is_one_of<Pause>(event)) continue;
    hold(event, -1);
    before_restore(event);
  }
  for (auto& guest : machines_.guests) guest.machine.restore_applications();
  std::ranges::stable_sort(evidence_.faults, {}, [](const LandedFault& fault) { return fault.span.at; });
}

void FaultScheduler::for_each_guest(const Event& event, const std::function<void(std::size_t)>& visit) const {
  for (std::size_t guest = 0; guest < machines_.guests.size(); ++guest) {
    if (event.guests[guest]) visit(guest);
  }
}

// A step takes up to half a millisecond, so one thread would be late for the last of a crowd.
void FaultScheduler::with_all_guests(const std::function<void(GuestMachine&)>& step) {
  share_out(machines_.guests.size(), [&](std::size_t guest) { step(machines_.guests[guest].machine); });
}

void FaultScheduler::hold(const Event& event, int change) {
  const auto* const kill = event.as<Kill>();
  const auto* const hang = event.as<Hang>();
  const auto* const pause = event.as<Pause>();
  const bool power = is_one_of<PowerLoss>(event);
  const auto by = [change](bool applies) { return applies ? change : 0; };
  const auto hits = [](const auto* fault, Process process) {
    return fault != nullptr && fault->process == process;
  };

  HostMachine::Holds& host = machines_.host.holds;
  host.killed += by(power || hits(kill, Process::kHost));
  host.hung += by(hits(hang, Process::kHost));
  host.standby_killed += by(power || hits(kill, Process::kStandby));
  host.standby_hung += by(hits(hang, Process::kStandby));
  host.rivalled += by(is_one_of<SecondHost>(event));
  for_each_guest(event, [&](std::size_t number) {
    GuestMachine::Holds& guest = machines_.guests[number].machine.holds;
    guest.off += by(power || hits(kill, Process::kGuest));
    guest.agent_killed += by(hits(kill, Process::kAgent));
    guest.agent_hung += by(hits(hang, Process::kAgent));
    guest.paused += by(pause != nullptr);
    guest.frozen += by(pause != nullptr && pause->frozen);
  });
}

// A process must get a core before it can stop or die, so all are signalled before any is waited for.
// A whole guest's death is not waited for until its next boot. The result is the time of the last signal.
Nanos FaultScheduler::strike_machines() {
  machines_.host.begin_to_strike();
  with_all_guests(&GuestMachine::begin_to_strike_agent);
  with_all_guests(&GuestMachine::begin_to_strike_applications);
  const Nanos struck = setting_.shared.now();
  machines_.host.strike();
  for (auto& guest : machines_.guests) guest.machine.strike_agent();
  for (auto& guest : machines_.guests) guest.machine.strike_applications();
  return struck;
}

void FaultScheduler::restore_machines() {
  machines_.host.restore();
  // Agents that have begun to boot would make this wait for the lock on the regions' folder.
  with_all_guests(&GuestMachine::power_on);
  with_all_guests(&GuestMachine::restore_applications);
  std::vector<GuestMachine*> waiting;
  waiting.reserve(machines_.guests.size());
  for (auto& guest : machines_.guests) waiting.push_back(&guest.machine);
  const Nanos give_up = setting_.shared.now() + kWaitForFirstRead;
  for (;;) {
    const bool patient = setting_.shared.now() < give_up;
    std::erase_if(waiting, [&](GuestMachine* guest) {
      if (patient && guest->awaits_first_read()) return false;
      throw_if_interrupted();
      guest->restore_agent();
      return true;
    });
    if (waiting.empty()) return;
    std::this_thread::sleep_for(100us);
  }
}

void FaultScheduler::after_strike(std::size_t index) {
  const Event& event = setting_.scenario.events[index];
  const Workspace& workspace = setting_.workspace;
  if (is_one_of<Disk, FileLoss, PowerLoss>(event)) with_all_guests(&GuestMachine::await_deaths);
  if (const auto* const fault = event.as<Disk>(); fault != nullptr && fault->damages()) damage(index, *fault);
  if (const auto* const loss = event.as<FileLoss>()) lose_files(event, *loss);
  if (is_one_of<Save>(event)) {
    for_each_guest(event, [&](std::size_t guest) {
      if (machines_.guests[guest].machine.agent_running()) machines_.guests[guest].calibration.save();
    });
  }
  if (is_one_of<PowerLoss>(event)) {
    machines_.host.remove_regions();
    disk::lose_power(Workspace::disk(workspace.host()));
    for_each_guest(event,
                   [&](std::size_t guest) { disk::lose_power(Workspace::disk(workspace.guest(guest))); });
  }
}

void FaultScheduler::before_restore(const Event& event) {
  if (const auto* const pause = event.as<Pause>()) {
    share_out(machines_.guests.size(), [&](std::size_t guest) {
      if (event.guests[guest]) machines_.guests[guest].machine.end_pause(*pause);
    });
  }
  if (const auto* const kill = event.as<Kill>(); kill != nullptr && kill->recreate_regions) {
    machines_.host.remove_regions();
    for (auto& guest : machines_.guests) guest.machine.vouch();
  }
  if (is_one_of<Rogue>(event))
    for_each_guest(event, [&](std::size_t guest) { machines_.guests[guest].machine.power_off(); });
}

void FaultScheduler::lose_files(const Event& event, const FileLoss& loss) {
  if (loss.file == FileLoss::File::kRing ||
      (loss.file == FileLoss::File::kRegion && loss.fault == FileLoss::Fault::kRemounted)) {
    if (loss.fault == FileLoss::Fault::kRemounted) machines_.host.await_refusal(evidence_.failures);
    lose_file(regions::ring_path(setting_.workspace.regions()), loss.fault);
  } else {
    for_each_guest(event, [&](std::size_t guest) { machines_.guests[guest].machine.lose(loss); });
  }
}

void FaultScheduler::damage(std::size_t index, const Disk& fault) {
  // `next` is the disk to clone from. The host has none, and mixes up its guests' records instead.
  const auto strike = [&](const std::filesystem::path& state, const std::filesystem::path& next) {
    switch (fault.fault) {
      case Disk::Fault::kWiped:
        return disk::wipe(state);
      case Disk::Fault::kTruncated:
        return disk::truncate(state, random_());
      case Disk::Fault::kBitFlip:
        return disk::flip_bit(state, random_());
      case Disk::Fault::kCloned:
        return next.empty() ? disk::clone_rows(state) : disk::clone(state, next);
      default:
        return disk::roll_back(state);
    }
  };
  const auto disk_of = [&](std::size_t guest) {
    return Workspace::disk(setting_.workspace.guest(guest % machines_.guests.size()));
  };
  std::uint64_t& hits = evidence_.hits[index];
  if (fault.side == Disk::Side::kHost) {
    hits += strike(Workspace::disk(setting_.workspace.host()), {}) ? 1 : 0;
    return;
  }
  for_each_guest(setting_.scenario.events[index],
                 [&](std::size_t guest) { hits += strike(disk_of(guest), disk_of(guest + 1)) ? 1 : 0; });
}

}  // namespace cotime::sim
