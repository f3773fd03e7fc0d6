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

// Between two polls of the daemon's main thread.
constexpr Nanos kTickPeriod = std::chrono::milliseconds{250};

// The kernel announces a withdrawn TSC to no unprivileged program. Each poll costs a wake-up, which
// is 0.2% of a core at this pace (journal/moving-tscs.md).
constexpr Nanos kMachinePollPeriod = std::chrono::milliseconds{50};

[[nodiscard]] records::ReferenceState trouble_in(const platform::MachineNews& news);

// For when a CPU has come online, which can move the TSCs of VMs.
void mark_vms(const std::filesystem::path& regions, const PortTable& port_table);

class ReferenceMonitor {
 public:
  ReferenceMonitor(const Options& options, Reference& reference, std::uint64_t host_id);

  // As StopSignal::wait(), until CLOCK_MONOTONIC reads `end`. While there are VMs, it also ends as soon as it
  // is stirred: when the kernel may have moved their TSCs.
  [[nodiscard]] bool wait(const platform::StopSignal& stop, Nanos end, int also) const;
  [[nodiscard]] bool stirred() const { return machine_.stirred(); }

  // Tells the responders, `info` and each guest's HostStatus. `folder_is_quiet`: since the last poll, only
  // guests' entries have changed in the folder of regions.
  void poll(records::HostInfo& info, const PortTable& port_table, bool folder_is_quiet = false);

  // What the time daemon has said of the system clock, for the next poll.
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
