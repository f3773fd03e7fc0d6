#include "guest/counter_watch.h"

#include <spdlog/spdlog.h>

#include "control/control.h"
#include "guest/devices.h"
#include "platform/cpu_history.h"
#include "platform/machine.h"
#include "transport/identity.h"
#include "transport/regions.h"

namespace cotime::guest {
namespace {

// Requires a cause that the agent will find when it looks.
void withdraw_bound(const Options& options) try {
  static_cast<void>(control::call(options.clock, {{"command", "suspend"}}, std::chrono::seconds{5}));
} catch (const control::Unreachable&) {
  // With no agent, a marker is enough. One that starts now finds the cause.
  const auto path =
      options.regions.empty() ? claim_devices().region : transport::guest_path(options.regions, options.name);
  transport::map_region<transport::GuestRegion>(path, platform::Access::kWrite)
      .as<transport::GuestRegion>()
      .host_status.raise_own_marker();
}

}  // namespace

std::filesystem::path suspend_notice(const Options& options) {
  return std::filesystem::path{options.clock} += ".suspending";
}

void before_suspend(const Options& options) {
  if (!std::filesystem::exists(options.clock)) return;
  platform::announce_suspend(suspend_notice(options));
  withdraw_bound(options);
}

void check_vcpus(const Options& options) {
  if (options.regions.empty() && std::filesystem::exists(options.clock) &&
      (platform::has_hot_plugged_cpu() || platform::registers_were_written()))
    withdraw_bound(options);
}

CounterWatch::CounterWatch(const Options& options)
    : machine_(suspend_notice(options)),
      in_vm_(options.regions.empty()),
      counter_{.pauses_are_marked = options.pauses_are_marked, .oscillator = options.sync.oscillator} {
  if (!options.regions.empty() && options.counter.empty())
    counter_.boot_id = transport::identity_of(platform::boot_id());
}

OwnCounter CounterWatch::look(records::HostStatus* host_status) {
  const platform::MachineNews news = machine_.look();
  if (news.sources.tsc_withdrawn() && counter_.unsound == 0) {
    spdlog::error("the kernel has withdrawn the TSC; the clock has no bound until this guest is rebooted");
    counter_.unsound = 1;
  }
  // A process shares its kernel with the reference, and so can tell even while the daemon is down.
  const bool reference_moved = news.source_changed && counter_.boot_id != 0;
  if ((news.resumed || reference_moved) && host_status != nullptr) host_status->raise_own_marker();
  counter_.suspending = news.suspending ? 1 : 0;
  if (in_vm_) {
    counter_.vcpu_hot_plugged = platform::has_hot_plugged_cpu() ? 1 : 0;
    if (platform::registers_were_written()) counter_.registers_written = 1;
  }
  return counter_;
}

}  // namespace cotime::guest
