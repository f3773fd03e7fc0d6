// The main thread's watch on the reference, for what the responders cannot see or cannot name: the
// kernel's clock source, a suspend, a CPU that comes online, whether the timescale is still the same, and
// how much the reference has lost.
#pragma once

#include <filesystem>

#include "host/accountant.h"
#include "host/port_table.h"
#include "host/reference.h"
#include "host/reference_watch.h"
#include "host/timescale.h"
#include "platform/machine_watch.h"
#include "platform/stop_signal.h"
#include "records/host_info.h"

namespace cotime::host {

class Lookout {
 public:
  Lookout(const Options& options, Reference& reference, std::uint64_t host_id);

  // As StopSignal::wait(). While there are VMs, it also ends as soon as the kernel may have moved their TSCs.
  [[nodiscard]] bool wait(const platform::StopSignal& stop, Nanos time, int also) const;

  // Tells the responders, `info` and each guest's HostStatus.
  void look(records::HostInfo& info, const PortTable& port_table);

 private:
  void tell(const Member& member, records::ReferenceState trouble) const;

  std::filesystem::path suspend_notice_;
  Reference& reference_;
  platform::MachineWatch machine_;
  TimescaleKeeper timescale_;
  HostCounter counter_;
  Accountant accountant_;
  bool serves_vms_ = false;
};

}  // namespace cotime::host
