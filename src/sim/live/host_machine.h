// The simulated host: its daemon and standby, its regions, a rival daemon, and loads outside any guest.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/live/setting.h"
#include "sim/live/supervised.h"
#include "sim/live/virtual_counter.h"

namespace cotime::sim {

class HostMachine {
 public:
  // How many events ask for each state. They may overlap.
  struct Holds {
    int killed = 0;
    int hung = 0;
    int rivalled = 0;
    int standby_killed = 0;
    int standby_hung = 0;
  };

  explicit HostMachine(const Setting& setting);

  void begin(std::uint64_t ticks);

  // As for a guest: strike() does what `holds` newly asks for, and restore() undoes what it no longer does.
  void begin_to_strike() const;  // Takes the daemon out of service at once, since its death may be slow.
  void strike();
  void restore();

  // Until a second daemon has been refused, or has had its time for that. It may rightly take a new folder.
  void await_refusal(std::vector<std::string>& failures);

  // Requires the daemon to be dead.
  void remove_regions() const;

  void look_for_failures(Nanos now, std::vector<std::string>& failures);

  // See Throttles. Each +1 is undone by a -1. It strikes both processes, which share a host's cores.
  void withhold_cpu(int change);
  [[nodiscard]] Nanos cpu_time() const { return daemon_.cpu_time() + standby_.cpu_time(); }
  void note_half_time();

  void shut_down(Evidence& evidence);

  Holds holds;

 private:
  [[nodiscard]] Launch launch_of(const std::string& name) const;

  const Setting& setting_;
  std::optional<VirtualCounter> counter_;  // Only if the reference is steered.
  Supervised daemon_;
  Supervised standby_;  // Never launched unless the scenario has one.
  int withheld_ = 0;
  std::vector<Child> loads_;
  Child rival_;
  bool rival_launched_ = false;
  std::optional<Nanos> rival_must_end_by_;  // Empty if the regions had no owner.
};

}  // namespace cotime::sim
