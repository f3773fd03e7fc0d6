#include "agent/counter_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "agent/devices.h"
#include "common/base/errors.h"
#include "common/control/control.h"
#include "common/platform/cpu_history.h"
#include "common/platform/held_folder.h"
#include "common/platform/instances.h"
#include "common/platform/lost_pages.h"
#include "common/platform/machine.h"
#include "protocol/regions/notify.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/identity.h"
#include "protocol/transport/unplug_guard.h"

namespace cotime::guest {
namespace {

void raise_own_marker(const Options& options) {
  platform::survive_lost_pages();
  const auto mark = [](transport::GuestRegion& region) { region.host_status.raise_own_marker(); };
  if (options.regions.empty()) {
    const auto device =
        regions::map_region<transport::GuestRegion>(claim_devices().region, platform::Access::kWrite);
    const transport::UnplugGuard guard;
    return mark(device.as<transport::GuestRegion>());
  }
  // With no agent to lead them on, readers may still be on a file that has been deleted or replaced.
  const regions::Notified told =
      regions::notify_guests({.folder = options.regions, .guests = std::set{options.name}},
                             [&](const std::string& /*guest*/, transport::GuestRegion& region) {
                               mark(region);
                               return std::string{};
                             });
  if (told.report("cotime-guest") != kExitFine) throw std::runtime_error("readers may still have a bound");
}

// Requires a cause that the agent will find when it looks.
void withdraw_bound(const Options& options) try {
  static_cast<void>(control::call(options.clock, {{"command", "suspend"}}, std::chrono::seconds{5}));
} catch (const control::Unreachable&) {
  raise_own_marker(options);  // With no agent, that is enough. One that starts now finds the cause.
} catch (const std::runtime_error&) {
  raise_own_marker(options);
  throw;
}

// Its paths, by the files that it has open. Empty if it has no page yet.
std::optional<Options> agent_with(const std::vector<std::filesystem::path>& files) {
  Options agent{.clock = {}};
  for (std::filesystem::path file : files) {
    if (const std::string name = file.filename();
        name.starts_with(regions::kGuestPrefix) &&
        std::filesystem::exists(regions::daemon_lock_path(file.parent_path()))) {
      agent.regions = file.parent_path();
      agent.name = name.substr(regions::kGuestPrefix.size());
    }
    if (file.extension() == ".lock" && std::filesystem::exists(file.replace_extension())) agent.clock = file;
  }
  return agent.clock.empty() ? std::nullopt : std::optional{agent};
}

}  // namespace

bool has_had_agent(const Options& options) {
  return std::filesystem::exists(options.clock) || std::filesystem::exists(options.clock.native() + ".lock");
}

std::filesystem::path suspend_notice(const Options& options) {
  return std::filesystem::path{options.clock} += ".suspending";
}

int for_each_agent(const Options& options, const std::filesystem::path& settings,
                   const std::function<void(const Options&)>& hook) {
  const auto run = [&hook](const Options& agent) {
    return exit_code_of("cotime-guest", [&] {
      hook(agent);
      return kExitFine;
    });
  };
  int worst = run(options);
  std::set<std::filesystem::path> told;
  if (worst == kExitFine) told.insert(std::filesystem::absolute(options.clock).lexically_normal());
  for (const auto& files : platform::files_of_instances("cotime-guest", settings)) {
    if (const auto agent = agent_with(files); agent && told.insert(agent->clock).second)
      worst = std::max(worst, run(*agent));
  }
  return worst;
}

void before_suspend(const Options& options) {
  if (!has_had_agent(options)) return;
  try {
    platform::in_held_folder(suspend_notice(options), platform::announce_suspend);
  } catch (const std::runtime_error&) {
    raise_own_marker(options);  // It holds only until a running agent's next rounds.
    throw;
  }
  withdraw_bound(options);
}

void check_vcpus(const Options& options) {
  if (options.regions.empty() && has_had_agent(options) &&
      (platform::has_hot_plugged_cpu() || platform::registers_were_written()))
    withdraw_bound(options);
}

CounterWatch::CounterWatch(const Options& options)
    : machine_(suspend_notice(options), platform::MachineWatch::Cpus::kIgnored),
      in_vm_(options.regions.empty()),
      counter_{.pauses_are_marked = options.pauses_are_marked, .oscillator = options.sync.oscillator} {
  if (!options.regions.empty() && options.counter.empty())
    counter_.boot_id = transport::identity_of(platform::boot_id());
}

OwnCounter CounterWatch::poll(records::HostStatus* host_status) {
  const platform::MachineNews news = machine_.poll();
  if (news.sources.tsc_withdrawn() && counter_.unsound == 0) {
    spdlog::error("the kernel has withdrawn the TSC; the clock has no bound until this guest is rebooted");
    counter_.unsound = 1;
  }
  // A process shares its kernel with the reference, and so can tell even while the daemon is down.
  const bool reference_moved = news.source_changed && counter_.boot_id != 0;
  if ((news.resumed || reference_moved) && host_status != nullptr) {
    const transport::UnplugGuard guard;
    host_status->raise_own_marker();
  }
  counter_.suspending = news.suspending ? 1 : 0;
  if (in_vm_) {
    counter_.vcpu_hot_plugged = platform::has_hot_plugged_cpu() ? 1 : 0;
    if (platform::registers_were_written()) counter_.registers_written = 1;
  }
  return counter_;
}

}  // namespace cotime::guest
