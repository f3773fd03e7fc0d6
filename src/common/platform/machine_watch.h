// Watches for what the kernel does to its clocks and to the TSC without telling anybody: it changes its clock
// source, withdraws the TSC, brings a CPU online, or suspends the machine.
#pragma once

#include <filesystem>

#include "common/base/time.h"
#include "common/platform/stable_counter.h"

namespace cotime::platform {

// The sleep hook's word that a suspend is about to begin. It is a file, so that it outlasts a restart.
void announce_suspend(const std::filesystem::path& notice);

struct MachineNews {
  ClockSources sources;
  bool source_changed = false;  // Since the last poll.
  bool suspending = false;      // A suspend has been announced, and is not over.
  bool resumed = false;         // One has ended since the last poll, announced or not.
  bool slept = false;           // And the machine was really suspended.
  bool cpu_started = false;     // One has been brought online since the last poll.
};

class MachineWatch {
 public:
  // Only a host needs `cpu_started`, which costs a poll of every CPU. With no notice, it sees a suspend only
  // afterwards.
  enum class Cpus { kIgnored, kWatched };
  MachineWatch(std::filesystem::path suspend_notice, Cpus cpus);

  // False unless a poll could find that the TSC has been withdrawn or a CPU started. It is much cheaper.
  [[nodiscard]] bool stirred() const;

  // Reads a few small files. Takes the notice away once the suspend has happened.
  //
  // The search for a name that is not there waits for whoever is changing the folder, however long that one
  // waits for a core. So a caller who knows that no notice has come since the last poll should say so.
  [[nodiscard]] MachineNews poll(bool notice_may_have_come = true);

 private:
  std::filesystem::path suspend_notice_;
  ClockSourceFiles source_files_;
  Descriptor device_events_;  // The kernel's count of them. Closed if CPUs are ignored.
  std::string device_events_seen_;
  std::uint64_t last_cpu_start_;
  MachineNews last_;
  Nanos most_slept_;  // Since the boot, as of the last poll.
};

}  // namespace cotime::platform
