// The main thread's watch on the reference, for what the responders cannot see or cannot name: the
// kernel's clock source, a suspend, a CPU that comes online, and whether the timescale is still the same.
#pragma once

#include <filesystem>

#include "common/platform/machine_watch.h"
#include "common/platform/stop_signal.h"
#include "daemon/reference/reference.h"
#include "daemon/reference/reference_watch.h"
#include "daemon/reference/tick_gauge.h"
#include "daemon/reference/timescale.h"
#include "daemon/serve/port_table.h"
#include "daemon/utc/time_source.h"
#include "protocol/records/host_info.h"

namespace cotime::host {

// The time between two polls by the daemon's main thread.
constexpr Nanos kTickPeriod = std::chrono::milliseconds{250};

// How often to check whether the kernel has withdrawn the TSC, which it announces to no unprivileged program.
// The wake-ups cost 0.2% of a core at this rate (journal/moving-tscs.md).
constexpr Nanos kMachinePollPeriod = std::chrono::milliseconds{50};

[[nodiscard]] records::ReferenceState trouble_in(const platform::MachineNews& news);

// Raises the VMs' markers. Call it when a CPU has come online, which can move their TSCs.
void mark_vms(const std::filesystem::path& regions, const PortTable& port_table);

class ReferenceMonitor {
 public:
  ReferenceMonitor(const Options& options, Reference& reference, std::uint64_t host_id);

  // As StopSignal::wait(), until CLOCK_MONOTONIC reads `end`. While there are VMs, it also ends as soon as it
  // is stirred: when the kernel may have moved their TSCs.
  [[nodiscard]] bool wait(const platform::StopSignal& stop, Nanos end, int also) const;
  [[nodiscard]] bool stirred() const { return machine_.stirred(); }

  // Checks the machine and the reference, and passes the result to the responders, to `info` and to each
  // guest's HostStatus. `folder_is_quiet` means that only guests' entries have changed in the folder of
  // regions since the last poll.
  void poll(records::HostInfo& info, const PortTable& port_table, bool folder_is_quiet = false);

  // Takes what the time daemon has said of the system clock. The next poll uses it.
  void hear(const SourceAnswers& answers);

  // Tells newcomers what the last poll found.
  void tell_newcomers(std::span<const Member> newcomers);

 private:
  void tell(const Member& member) const;
  void measure_steering(records::HostInfo& info);

  std::filesystem::path suspend_notice_;
  Reference& reference_;
  platform::MachineWatch machine_;
  TimescaleKeeper timescale_;
  double declared_ppm_;
  double lasting_ppm_ = NAN;
  ReferenceRate rate_;
  TickGauge ticks_;
  records::ReferenceState trouble_ = records::ReferenceState::kFine;
  bool trouble_is_ahead_ = false;
  bool serves_vms_ = false;
};

}  // namespace cotime::host
