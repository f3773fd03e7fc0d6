// The agent's watch on its own TSC: whether its kernel still trusts it, and whether the guest suspends
// itself.
#pragma once

#include <filesystem>

#include "guest/options.h"
#include "guest/vouching.h"
#include "platform/machine_watch.h"
#include "records/host_status.h"

namespace cotime::guest {

[[nodiscard]] std::filesystem::path suspend_notice(const Options& options);

// For the sleep hook. Returns once readers are unbounded, and will stay so until the suspend is over.
void before_suspend(const Options& options);

class CounterWatch {
 public:
  explicit CounterWatch(const Options& options);

  // Raises the marker after a suspend, unless `host_status` is null because the region's device is gone.
  [[nodiscard]] OwnCounter look(records::HostStatus* host_status);

 private:
  platform::MachineWatch machine_;
  OwnCounter counter_;
};

}  // namespace cotime::guest
