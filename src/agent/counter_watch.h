// The agent's watch on its own TSC: whether its kernel still trusts it, whether the guest suspends itself,
// and whether one vCPU's TSC may have parted from the others'.
#pragma once

#include <filesystem>
#include <functional>

#include "agent/options.h"
#include "agent/vouching.h"
#include "common/platform/machine_watch.h"
#include "protocol/records/host_status.h"

namespace cotime::guest {

// Whether an agent has run here. Readers may still map a page that has been deleted, so this also counts the
// agent's lock file.
[[nodiscard]] bool has_had_agent(const Options& options);

[[nodiscard]] std::filesystem::path suspend_notice(const Options& options);

// Runs a hook for the agent of these options. The `settings` may have been edited since an agent read them,
// so it also runs for any such agent that has other paths. Prints what failed, and returns an exit code.
[[nodiscard]] int for_each_agent(const Options& options, const std::filesystem::path& settings,
                                 const std::function<void(const Options&)>& hook);

// The sleep hook calls this. It returns once readers have no bound, and they get none until the suspend is
// over.
void before_suspend(const Options& options);

// udev calls this before a new vCPU is brought online, and after a register was written. If a TSC may have
// moved, it returns only once readers have no bound.
void check_vcpus(const Options& options);

class CounterWatch {
 public:
  explicit CounterWatch(const Options& options);

  // Raises the marker after a suspend, unless `host_status` is null because the region's device is gone.
  [[nodiscard]] OwnCounter poll(records::HostStatus* host_status);

 private:
  platform::MachineWatch machine_;
  bool in_vm_;
  OwnCounter counter_;
};

}  // namespace cotime::guest
