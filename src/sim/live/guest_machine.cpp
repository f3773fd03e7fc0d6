#include "sim/live/guest_machine.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <utility>

#include "common/base/errors.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/repair.h"
#include "protocol/regions/replacement.h"
#include "protocol/transport/marking.h"
#include "sim/injector/process_tree.h"
#include "sim/live/applications.h"
#include "sim/live/mapped_file.h"

namespace cotime::sim {
namespace {

using transport::GuestRegion;

enum Role : std::uint8_t { kAgent, kApplications };

bool is_ever_killed(const Scenario& scenario, std::size_t guest) {
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    const bool kills =
        event.as<Kill>() != nullptr && (event.stops(Process::kAgent) || event.stops(Process::kGuest));
    return event.guests[guest] && (kills || event.as<Rogue>() != nullptr || event.as<PowerLoss>() != nullptr);
  });
}

Launch agent_launch(const Setting& setting, std::size_t guest) {
  const GuestSetup& setup = setting.scenario.guests[guest];
  const auto machine = setting.workspace.guest(guest);
  // At a higher priority a process would escape its guest's share of the CPU, as no agent in a VM can.
  Launch launch{.command = {setting.programs.agent},
                .log = setting.logs() / fmt::format("guest-{}.log", guest),
                .may_raise_priority = false,
                .may_shorten_slice = setting.scenario.short_slice == ShortSlice::kAll};
  if (setting.scenario.on_tai) launch.environment.push_back("LD_PRELOAD=" + setting.programs.tai.string());
  launch.add("--regions", setting.workspace.regions());
  launch.add("--name", std::to_string(guest));
  launch.add("--identity", fmt::format("simulated-guest-{}", guest));
  launch.add("--clock", Workspace::clock(machine));
  launch.add("--state", Workspace::disk(machine));
  launch.add("--counter", Workspace::counter(machine));
  if (setting.scenario.has_vmclock() && setup.pauses_are_marked)
    launch.add("--vmclock", Workspace::vmclock(machine));
  launch.add("--sync-hz", setup.auto_rate ? "auto" : fmt::to_string(setup.sync_hz));
  if (setup.max_unchecked) launch.add("--max-unchecked-s", fmt::to_string(in_seconds(*setup.max_unchecked)));
  if (const auto& envelope = setup.envelope) {
    launch.add("--envelope-max-ppm", fmt::to_string(envelope->max_ppm));
    launch.add("--envelope-step-ppm", fmt::to_string(envelope->step_ppm));
    launch.add("--envelope-ramp-ppm-per-s", fmt::to_string(envelope->ramp_ppm_per_s));
  }
  for (const Path path : kPaths) {
    launch.add(fmt::format("--{}-floor-to-host-ns", name(path)), std::to_string(setup.floor_to_host.count()));
    launch.add(fmt::format("--{}-floor-to-guest-ns", name(path)),
               std::to_string(setup.floor_to_guest.count()));
  }
  if (const auto paths = setting.scenario.paths)
    launch.add("--transport", paths->ring && paths->lane ? "both" : paths->ring ? "ring" : "lane");
  launch.add("--fault-module", setting.programs.injector);
  launch.add("--fault-argument", machine);
  return launch;
}

// An own oscillator is told nothing.
void state_rate(const platform::Mapping& region, records::Launch launch, const VirtualCounter& counter) {
  if (launch.shared_oscillator == 1) launch.rate = counter.rate();
  region.as<GuestRegion>().launch.write(launch);
}

}  // namespace

GuestMachine::GuestMachine(const Setting& setting, std::size_t number)
    : setting_(setting),
      number_(number),
      shared_(setting.shared.guest(number)),
      counter_(setting.workspace.guest(number), Oscillator::of_guest_unpaused(setting.scenario, number),
               setting.shared, setting.scenario.length),
      agent_(fmt::format("the agent of guest {}", number), agent_launch(setting, number).log,
             [this] { return start_agent(); }) {
  std::filesystem::create_directories(Workspace::disk(setting.workspace.guest(number)));
  make_reader_logs(setting, number);
  // Booting guests would queue for the logs' folder and its disk, which VMs do not share.
  static_cast<void>(platform::Descriptor::open(agent_launch(setting, number).log, O_CREAT, 0666));
  // The simulator's one thread is too slow to fork for each guest of a crowd, and it grows as it records.
  const bool grouped = setting.scenario.has_scheduling_groups();
  if (!grouped && !setting.scenario.has_a_crowd() && !is_ever_killed(setting.scenario, number)) return;
  group_.emplace(grouped ? setting.placement.guest_cores(number) : std::vector<int>{}, shared_.spares,
                 SchedulingGroup::Roles{[&] { become(agent_launch(setting, number)); },
                                        [&] { run_applications(setting, number); }});
}

void GuestMachine::await_readiness() const {
  if (group_) group_->await_readiness();
}

Child GuestMachine::start_agent() {
  return group_ ? group_->start(kAgent, is_ever_killed(setting_.scenario, number_))
                : Child::launch(agent_launch(setting_, number_));
}

void GuestMachine::withhold_cpu(Process process, int change) {
  agent_withheld_ += change;
  agent_.withhold_cpu(agent_withheld_ > 0);
  if (process != Process::kGuest) return;
  applications_withheld_ += change;
  if (applications_.started() && !paused_)
    ::kill(-applications_.pid(), applications_withheld_ > 0 ? SIGSTOP : SIGCONT);
}

void GuestMachine::begin_to_strike_agent() {
  if (holds.off > 0 || holds.agent_killed > 0) {
    agent_.doom(dying_);
  } else if (holds.paused > 0 || holds.agent_hung > 0) {
    agent_.begin_to_stop();
  }
}

void GuestMachine::begin_to_strike_applications() {
  if (holds.off > 0) {
    kill_applications();
  } else if (holds.paused > 0 && !paused_) {
    applications_.begin_to_stop();
  }
}

// The agent goes first: in the middle of a stall it has stopped the applications, and would resume them.
void GuestMachine::strike_agent() {
  if (holds.off > 0) return;
  const bool was_running = agent_.running() || !dying_.empty();
  dying_.await();
  if (holds.paused > 0 || holds.agent_hung > 0) agent_.set_stopped(true);
  if (holds.paused == 0 && was_running && !agent_.running()) applications_.resume();
}

void GuestMachine::strike_applications() {
  if (holds.off > 0 || holds.paused == 0) return;
  if (!std::exchange(paused_, true)) applications_.stop();
  if (holds.frozen > 0 && !frozen_at_) frozen_at_ = counter_.now();
}

void GuestMachine::power_off() {
  agent_.doom(dying_);
  kill_applications();
  dying_.await();
}

void GuestMachine::end_pause(const Pause& pause) {
  if (pause.step_ppm != 0) counter_.step_frequency(pause.step_ppm);
  if (holds.frozen == 0 && frozen_at_) {
    shared_.frozen_for = shared_.frozen_for.load() + (counter_.now() - *frozen_at_);
    counter_.set(*std::exchange(frozen_at_, std::nullopt));
  }
  counter_.add(pause.jump);
  if (frozen_at_) *frozen_at_ += pause.jump;
  if (pause.bumps_marker() && setting_.scenario.guests[number_].pauses_are_marked) mark();
}

void GuestMachine::restore_applications() {
  if (holds.paused > 0 || !std::exchange(paused_, false)) return;
  shared_.bell.arm();
  applications_.resume();
}

bool GuestMachine::awaits_first_read() const {
  return agent_.launched() && !agent_.running() && holds.paused == 0 && holds.agent_hung == 0 &&
         reader_count(setting_, number_) > 0 && !shared_.bell.answered();
}

void GuestMachine::restore_agent() {
  if (holds.off > 0 || holds.paused > 0) return;
  if (std::exchange(booting_, false)) boot();
  if (holds.agent_killed == 0) agent_.launch();
  agent_.set_stopped(holds.agent_hung > 0);
}

std::filesystem::path GuestMachine::region_path() const {
  return regions::guest_path(setting_.workspace.regions(), std::to_string(number_));
}

void GuestMachine::vouch() {
  if (!on_ || (!regions_.empty() && !regions_.back().replaced())) return;
  const auto path = region_path();
  try {
    regions::repair_region(path, path.parent_path());  // As `cotime mark` does.
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;  // The agent has removed it.
  }
  regions::AllowList(path.parent_path()).create<GuestRegion>(path);
  follow_region();
}

// Whoever made the file that is there now, the host vouches in it.
void GuestMachine::follow_region() {
  if (!on_ || (!regions_.empty() && !regions_.back().replaced())) return;
  try {
    keep_from_children(regions_.emplace_back(region_path(), platform::Access::kWrite, sizeof(GuestRegion)));
  } catch (const std::runtime_error&) {  // It has not been made again yet.
    return;
  }
  state_rate(regions_.back(), setting_.scenario.guests[number_].launch(), counter_);
  let_all_read(region_path());
}

// As `cotime mark` does, it marks and voids the earlier regions too, since readers may still watch them.
void GuestMachine::mark() {
  if (const auto launch = regions_.empty() ? std::nullopt : regions_.back().as<GuestRegion>().launch.read())
    state_rate(regions_.back(), *launch, counter_);
  if (setting_.scenario.has_vmclock()) counter_.bump_marker();
  if (!setting_.scenario.marks_region() || !on_) return;
  vouch();
  for (const platform::Mapping& region : regions_) {
    records::HostStatus& status = region.as<GuestRegion>().host_status;
    // This process has the machine's own CLOCK_TAI, and the simulated one is the truth.
    transport::raise_marker(status, [&] {
      return status.reference == CLOCK_TAI ? records::Dated{status.timescale, true_now()}
                                           : records::ServedReference(status).now();
    });
    if (&region != &regions_.back()) regions::void_region(region.as<GuestRegion>());
  }
}

void GuestMachine::lose(const FileLoss& loss) {
  if (loss.file == FileLoss::File::kPage) {
    lose_file(Workspace::clock(setting_.workspace.guest(number_)), loss.fault);
    return;
  }
  follow_region();
  // Touching it would raise SIGBUS.
  if (loss.fault == FileLoss::Fault::kTruncated)
    std::erase_if(regions_, [](const platform::Mapping& region) { return !region.replaced(); });
  lose_file(region_path(), loss.fault);
}

void GuestMachine::power_on() {
  if (holds.off > 0 || holds.paused > 0 || on_) return;
  dying_.await();
  const auto memory = Workspace::memory(setting_.workspace.guest(number_));
  std::filesystem::remove_all(memory);
  std::filesystem::create_directories(memory);
  counter_.set(counter_at_boot(setting_.scenario, number_, boots_++));
  counter_.count_boot();
  shared_.maxima.clear();
  on_ = booting_ = true;
  vouch();
}

void GuestMachine::boot() {
  if (!first_boot_) first_boot_ = setting_.shared.now();
  applications_ = group_ ? group_->start(kApplications, is_ever_killed(setting_.scenario, number_))
                         : Child::fork("cotime-apps", [&] { run_applications(setting_, number_); });
  shared_.applications = applications_.pid();
}

void GuestMachine::kill_applications() {
  shared_.applications = 0;
  applications_.doom(dying_);
  shared_.last_status = clock::Status::kUnsynced;
  on_ = paused_ = false;
  frozen_at_.reset();
  regions_.clear();
}

void GuestMachine::look_for_failures(Nanos now, std::vector<std::string>& failures) {
  dying_.reap_dead();
  follow_region();
  if (auto crash = agent_.crash(now)) {
    failures.push_back(std::move(*crash));
    if (!paused_) applications_.resume();
  }
  const std::optional<int> root_status = applications_.reap();
  if (root_status) shared_.applications = 0;
  for (const int status : {root_status.value_or(0), shared_.reader_wait_status.exchange(0)}) {
    if (status == 0) continue;
    failures.push_back(fmt::format("a reader of guest {} {} at {:.2f} s", number_, describe_ending(status),
                                   in_seconds(now)));
  }

  const int status = shared_.app_wait_status.exchange(0);
  if (status == 0) return;
  const auto what =
      fmt::format("--app {} in guest {} at {:.2f} s", describe_ending(status), number_, in_seconds(now));
  constexpr int kNotExecutable = 126;  // The shell's own codes.
  constexpr int kNotFound = 127;
  if (now < Supervised::kStartingUp && WIFEXITED(status) &&
      (WEXITSTATUS(status) == kNotExecutable || WEXITSTATUS(status) == kNotFound))
    throw BadInput(what + ": the shell could not run it");
  failures.push_back(what);
}

void GuestMachine::terminate_applications() {
  shared_.ending = true;
  signal_all(descendants_of(applications_.pid()), SIGTERM);
}

bool GuestMachine::applications_ended() const { return descendants_ended(applications_.pid()); }

void GuestMachine::shut_down(GuestEvidence& evidence) {
  power_off();
  evidence.booted = first_boot_.value_or(setting_.scenario.length);
  evidence.agent = agent_.usage();
  evidence.readers = reader_logs(setting_, number_);
}

bool GuestMachine::synced() const { return !paused_ && shared_.last_status == clock::Status::kSynced; }

}  // namespace cotime::sim
