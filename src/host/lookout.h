// The main thread's watch on the reference, for what the responders cannot see or cannot name: the
// kernel's clock source, a suspend, a CPU that comes online, whether the timescale is still the same, and
// how much the reference has lost.
#pragma once

#include <filesystem>

#include "host/accountant.h"
#include "host/port_table.h"
#include "host/reference.h"
#include "host/reference_watch.h"
#include "host/time_source.h"
#include "host/timescale.h"
#include "platform/machine_watch.h"
#include "platform/stop_signal.h"
#include "records/host_info.h"

namespace cotime::host {

class Lookout {
 public:
  Lookout(const Options& options, Reference& reference, std::uint64_t host_id);

  // As StopSignal::wait(), until CLOCK_MONOTONIC reads `end`. While there are VMs, it also ends as soon as it
  // is stirred: when the kernel may have moved their TSCs.
  [[nodiscard]] bool wait(const platform::StopSignal& stop, Nanos end, int also) const;
  [[nodiscard]] bool stirred() const { return machine_.stirred(); }

  // Tells the responders, `info` and each guest's HostStatus. `folder_is_quiet`: since the last look, only
  // guests' entries have changed in the folder of regions.
  void look(records::HostInfo& info, const PortTable& port_table, bool folder_is_quiet = false);

  // What the time daemon has said of the system clock, for the next look.
  void hear(const SourceAnswers& answers);

  // Tells newcomers what the last look found.
  void welcome(std::span<const Member> newcomers);

 private:
  void tell(const Member& member) const;
  void measure_steering(records::HostInfo& info);

  std::filesystem::path suspend_notice_;
  Reference& reference_;
  platform::MachineWatch machine_;
  TimescaleKeeper timescale_;
  double declared_ppm_;
  double lasting_ppm_ = NAN;
  ReferenceRate rate_;  // The counter takes some ms to start, over which the first rate is measured.
  HostCounter counter_;
  Accountant accountant_;
  records::ReferenceState trouble_ = records::ReferenceState::kFine;
  bool trouble_is_ahead_ = false;
  bool serves_vms_ = false;
};

}  // namespace cotime::host
