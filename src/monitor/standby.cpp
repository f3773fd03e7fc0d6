#include "monitor/standby.h"

#include <fstream>
#include <string>
#include <thread>

#include "common/platform/procfs.h"
#include "monitor/condition.h"
#include "monitor/duty.h"
#include "protocol/regions/ownership.h"

namespace cotime::monitor {
namespace {

// The package runs a standby beside its daemon, so there one that has never run is missing too.
bool is_packaged(pid_t daemon) {
  std::ifstream groups(platform::proc_folder(daemon) / "cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.ends_with("/cotime-host.service")) return true;
  }
  return false;
}

StandbyState state_by(const StandbyFacts& facts) {
  if (facts.daemon_runs && !facts.has_notes) return StandbyState::kUnknown;
  if (!facts.pid) {
    const bool is_expected = facts.daemon_is_packaged || facts.duty.standby_silent != kUnbounded;
    return is_expected ? StandbyState::kAbsent : StandbyState::kUnused;
  }
  if (facts.duty.standby_silent > kRiddenOut) return StandbyState::kSilent;
  const bool has_all = facts.duty.same_guests.value_or(facts.duty.standby_guests >= facts.served_guests);
  return has_all ? StandbyState::kReady : StandbyState::kIncomplete;
}

}  // namespace

std::string_view name(StandbyState state) {
  constexpr std::array<std::string_view, 6> kNames{"ready",  "unused",     "absent",
                                                   "silent", "incomplete", "unknown"};
  return name_in(kNames, state);
}

Standby standby_by(const StandbyFacts& facts) {
  const StandbyState state = state_by(facts);
  const bool can_serve = state == StandbyState::kReady || state == StandbyState::kIncomplete;
  const bool is_needed = !facts.daemon_runs || facts.duty.daemon_silent > kRiddenOut;
  return {state, facts.pid, can_serve && is_needed, facts.duty};
}

Standby probe_standby(const std::filesystem::path& regions, std::optional<pid_t> daemon,
                      std::size_t served_guests) {
  constexpr Nanos kPause = std::chrono::milliseconds{10};
  std::optional<records::DutyReport> duty = read_duty(regions);
  const auto is_being_briefed = [&] {
    return daemon && duty && duty->same_guests == false && duty->standby_silent <= kRiddenOut;
  };
  for (Nanos waited{}; waited < kRiddenOut && is_being_briefed(); waited += kPause) {
    std::this_thread::sleep_for(kPause);
    duty = read_duty(regions);
  }
  return standby_by({.pid = regions::standby_of(regions),
                     .duty = duty.value_or(records::DutyReport{}),
                     .has_notes = duty.has_value(),
                     .daemon_runs = daemon.has_value(),
                     .daemon_is_packaged = daemon && is_packaged(*daemon),
                     .served_guests = served_guests});
}

}  // namespace cotime::monitor
