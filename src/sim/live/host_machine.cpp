#include "sim/live/host_machine.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/replacement.h"
#include "sim/live/loads.h"

namespace cotime::sim {
namespace {

constexpr Nanos kTimeToRefuse = std::chrono::seconds{2};

std::optional<VirtualCounter> counter_if_steered(const Setting& setting) {
  const auto steers = [](const Event& event) { return event.as<Reference>() != nullptr; };
  if (std::ranges::none_of(setting.scenario.events, steers)) return std::nullopt;
  return VirtualCounter(setting.workspace.host(), Oscillator::of_host(setting.scenario), setting.shared,
                        setting.scenario.length);
}

}  // namespace

HostMachine::HostMachine(const Setting& setting)
    : setting_(setting),
      counter_(counter_if_steered(setting)),
      daemon_("the daemon", launch_of("host").log, [this] { return Child::launch(launch_of("host")); }),
      standby_("the standby", launch_of("standby").log, [this] {
        Launch launch = launch_of("standby");
        launch.command.emplace_back("--standby");
        return Child::launch(launch);
      }) {
  std::filesystem::create_directories(setting.workspace.regions());
  std::filesystem::create_directories(Workspace::disk(setting.workspace.host()));
  loads_ = start_host_loads(setting);
}

Launch HostMachine::launch_of(const std::string& name) const {
  const auto machine = setting_.workspace.host();
  Launch launch{.command = {setting_.programs.daemon},
                .log = setting_.logs() / (name + ".log"),
                .packaged_weight = setting_.placement.facts().packaged_weight,
                .may_raise_priority = setting_.scenario.real_time_daemon,
                .may_shorten_slice = setting_.scenario.short_slice != ShortSlice::kNone};
  launch.add("--regions", setting_.workspace.regions());
  launch.add("--state", Workspace::disk(machine));
  launch.add("--identity", "simulated-host");
  launch.add("--metrics", "off");
  launch.add("--time-source", "off");
  launch.add("--fault-module", setting_.programs.injector);
  launch.add("--fault-argument", machine);
  if (const auto limit = setting_.scenario.steering_limit_ppm)
    launch.add("--steering-limit-ppm", fmt::to_string(*limit));
  if (setting_.scenario.on_tai) {
    launch.add("--reference", "tai");
    launch.environment.push_back("LD_PRELOAD=" + setting_.programs.tai.string());
  }
  if (setting_.scenario.has_scheduling_groups()) launch.group_cores = setting_.placement.shared_cores();
  if (counter_) launch.add("--counter", Workspace::counter(machine));
  if (const auto core = setting_.placement.daemon_core()) launch.add("--cpu", std::to_string(*core));
  if (const auto mode = setting_.scenario.host_mode)
    launch.add("--mode", *mode == host::Mode::kPoll ? "poll" : "windows");
  return launch;
}

void HostMachine::begin(std::uint64_t ticks) {
  if (counter_) counter_->begin(ticks);
}

void HostMachine::begin_to_strike() const {
  if (holds.killed > 0 || holds.hung > 0) daemon_.begin_to_stop();
  if (holds.standby_killed > 0 || holds.standby_hung > 0) standby_.begin_to_stop();
}

void HostMachine::strike() {
  if (holds.killed > 0 && daemon_.launched()) {
    daemon_.kill();
    rival_.kill();
  }
  if (holds.hung > 0) daemon_.set_stopped(true);
  if (holds.standby_killed > 0) standby_.kill();
  if (holds.standby_hung > 0) standby_.set_stopped(true);
  if (holds.rivalled > 0 && !std::exchange(rival_launched_, true) && !rival_.started()) {
    // With the first daemon dead, the second may rightly take over. It never races a first that is starting.
    const auto lock = regions::daemon_lock_path(setting_.workspace.regions());
    const bool owned = regions::owner_of_entry(lock).has_value();
    rival_must_end_by_ = owned ? std::optional{setting_.shared.now() + kTimeToRefuse} : std::nullopt;
    if (owned || holds.killed > 0) rival_ = Child::launch(launch_of("second-host"));
  }
}

void HostMachine::restore() {
  if (holds.killed == 0 && !daemon_.launched()) {
    rival_.kill();
    daemon_.launch();
  }
  if (holds.rivalled == 0 && std::exchange(rival_launched_, false) && !rival_must_end_by_) rival_.kill();
  daemon_.set_stopped(holds.hung > 0);
  if (setting_.scenario.standby && holds.standby_killed == 0) standby_.launch();
  standby_.set_stopped(holds.standby_hung > 0);
}

void HostMachine::remove_regions() const {
  const auto& folder = setting_.workspace.regions();
  std::filesystem::remove(regions::ring_path(folder));
  for (const auto& name : regions::guest_names(folder))
    regions::remove_region(regions::guest_path(folder, name));
}

void HostMachine::look_for_failures(Nanos now, std::vector<std::string>& failures) {
  for (Supervised* const process : {&daemon_, &standby_}) {
    if (auto crash = process->crash(now)) failures.push_back(std::move(*crash));
  }
  if (!rival_.started() || !rival_must_end_by_) return;
  if (const auto status = rival_.reap()) {
    if (WIFEXITED(*status) && WEXITSTATUS(*status) != 0) return;
    failures.push_back(fmt::format("the second daemon {} instead of refusing", describe_ending(*status)));
  } else if (now > *rival_must_end_by_) {
    failures.push_back(fmt::format("a second daemon was still running at {:.2f} s", in_seconds(now)));
    rival_.kill();
  }
}

void HostMachine::await_refusal(std::vector<std::string>& failures) {
  while (rival_.started() && rival_must_end_by_) {
    std::this_thread::sleep_for(std::chrono::microseconds{100});
    look_for_failures(setting_.shared.now(), failures);
  }
}

void HostMachine::withhold_cpu(int change) {
  withheld_ += change;
  daemon_.withhold_cpu(withheld_ > 0);
  standby_.withhold_cpu(withheld_ > 0);
}

void HostMachine::note_half_time() {
  daemon_.note_half_time();
  standby_.note_half_time();
}

void HostMachine::shut_down(Evidence& evidence) {
  for (Child& load : loads_) load.signal(SIGKILL);
  rival_.kill();
  standby_.kill();
  daemon_.kill();
  evidence.daemon = daemon_.usage();
  if (setting_.scenario.standby) evidence.standby = standby_.usage();
}

}  // namespace cotime::sim
