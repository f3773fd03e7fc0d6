#include "sim/live/live_run.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <regex>
#include <thread>

#include "sim/live/fault_scheduler.h"
#include "sim/live/janitor.h"
#include "sim/live/mapped_file.h"
#include "sim/live/progress.h"
#include "sim/live/recorder.h"
#include "sim/live/throttles.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kWaitAfterSigterm = 5s;

// Only the logs of an earlier run are removed, since the folder may be one of the user's own.
void prepare_logs(const std::filesystem::path& logs) {
  std::filesystem::create_directories(logs);
  for (const auto& entry : std::filesystem::directory_iterator(logs)) {
    const auto name = entry.path().filename().string();
    if (std::regex_match(name, std::regex("(host|standby|second-host|guest-[0-9]+)\\.log")))
      std::filesystem::remove(entry);
  }
}

void begin_second_zero(SharedState& shared, Machines& machines) {
  for (const auto& guest : machines.guests) guest.machine.await_readiness();
  const std::uint64_t ticks = platform::ordered_ticks();
  shared.start = true_now();
  machines.host.begin(ticks);
  for (auto& guest : machines.guests) guest.machine.begin(ticks);
  shared.begun.ring();
}

void play(const Setting& setting, Machines& machines, FaultScheduler& fault_scheduler, Throttles& throttles,
          Recorder& recorder) {
  Progress progress(setting.scenario);
  setting.placement.keep_time(Placement::Duty::kWatching);
  begin_second_zero(setting.shared, machines);
  for (Nanos next_poll = Recorder::kPeriod;;) {
    throw_if_interrupted();
    const Nanos next_throttle = throttles.act();
    const Nanos now = setting.shared.now();
    const Nanos cue = fault_scheduler.next_cue();
    if (now >= next_poll) {
      recorder.poll();
      const auto synced =
          std::ranges::count_if(machines.guests, [](const auto& guest) { return guest.machine.synced(); });
      progress.show(now, static_cast<std::size_t>(synced));
      next_poll = setting.shared.now() + Recorder::kPeriod;
    } else if (now < cue) {
      std::this_thread::sleep_for(std::min({cue, next_poll, next_throttle}) - now);
    } else if (cue < setting.scenario.length) {
      setting.placement.keep_time(Placement::Duty::kActing);
      fault_scheduler.act();
      setting.placement.keep_time(Placement::Duty::kWatching);
    } else {
      break;
    }
  }
  setting.placement.keep_time(Placement::Duty::kNone);
  throttles.finish();
  recorder.poll();
  progress.finish();
}

// The clocks keep running meanwhile, for an application that reads as it ends.
void end_applications(const Setting& setting, Machines& machines, Recorder& recorder) {
  for (auto& guest : machines.guests) guest.machine.terminate_applications();
  const Nanos give_up = setting.shared.now() + kWaitAfterSigterm;
  for (const auto& guest : machines.guests) {
    while (!guest.machine.applications_ended() && setting.shared.now() < give_up) {
      throw_if_interrupted();
      std::this_thread::sleep_for(5ms);
      recorder.drain();
    }
  }
}

}  // namespace

Evidence run_live(const Scenario& scenario, const LiveOptions& options,
                  const std::filesystem::path& workspace) {
  const Workspace folders{workspace};
  // Root's readers run as another user, who must reach the clocks. Every other file is private by its mode.
  const mode_t users_mask = ::umask(022);
  if (::geteuid() == 0)
    std::filesystem::permissions(workspace, std::filesystem::perms::others_exec,
                                 std::filesystem::perm_options::add);
  const Placement placement(scenario);
  const auto shared_file =
      make_mapped_file(folders.shared_state(), {}, SharedState::size_for(scenario.guests.size()));
  auto& shared = shared_file.as<SharedState>();
  shared.seed = scenario.seed;
  shared.tick_scale = measure_tick_scale();
  shared.senders_have_core = placement.senders_core().has_value();
  platform::create_whole(folders.scenario(), scenario.text, scenario.text.size(), 0600);

  const Setting setting{scenario, options, Programs::beside_this_one(), folders, shared, placement};
  prepare_logs(setting.logs());
  Machines machines(setting);
  Evidence evidence;
  Recorder recorder(setting, machines, evidence);
  FaultScheduler fault_scheduler(setting, machines, evidence);
  Throttles throttles(setting, machines, evidence);

  play(setting, machines, fault_scheduler, throttles, recorder);
  evidence.overrun = shared.now() - scenario.length;
  fault_scheduler.finish();
  end_applications(setting, machines, recorder);
  recorder.ask_last_questions();
  recorder.shut_down();
  ::umask(users_mask);
  return evidence;
}

}  // namespace cotime::sim
