// Which cores the daemon, the busy senders, the actuators and everything else run on.
#pragma once

#include <sched.h>

#include <functional>
#include <optional>
#include <vector>

#include "common/platform/mapping.h"
#include "sim/judge/evidence.h"

namespace cotime::sim {

class Placement {
 public:
  // Divides the inherited cores, and confines this process, and so its children, to the watchers'.
  // It avoids cores that other simulations have reserved, as long as there are others.
  explicit Placement(const Scenario& scenario);

  // For the daemon's timing thread, if it is pinned. No agent runs there.
  [[nodiscard]] std::optional<int> daemon_core() const { return daemon_core_; }

  // For neighbours and rogues, which never sleep. Empty if that would leave the agents under two cores.
  [[nodiscard]] std::optional<int> senders_core() const { return senders_core_; }

  // One for each of this guest's actuator threads. Nothing else runs there if there are enough to spare.
  [[nodiscard]] const std::vector<int>& actuator_cores(std::size_t guest) const {
    return actuator_cores_[guest];
  }

  // Those of the simulated host, less any that are reserved above.
  [[nodiscard]] const std::vector<int>& shared_cores() const { return shared_; }
  [[nodiscard]] std::vector<int> guest_cores(std::size_t guest) const;

  // For the simulator itself and the readers: those that the simulated host leaves over, or else the shared.
  [[nodiscard]] const std::vector<int>& watchers_cores() const { return spare_.empty() ? shared_ : spare_; }
  // Whether the readers have to run on cores that a load fills.
  [[nodiscard]] bool watchers_crowded() const { return spare_.empty() && loaded_; }

  // Where the simulator shares its cores with a full host or a crowd, it is one among hundreds, and its
  // faults would be late. This puts the calling thread, but not its children, above them if that is allowed.
  // So it is on any host while it deals a fault, since it would wait in turn with each guest that it
  // launches.
  enum class Duty : std::uint8_t { kNone, kWatching, kActing };
  void keep_time(Duty duty) const;

  [[nodiscard]] const HostFacts& facts() const { return facts_; }

 private:
  int reserve();
  void reserve_for_applications();
  void share_out_actuators();

  const Scenario& scenario_;
  bool loaded_;
  std::vector<int> shared_;
  std::vector<int> spare_;
  HostFacts facts_;
  std::vector<platform::Descriptor> reservations_;
  std::optional<int> daemon_core_;
  std::optional<int> senders_core_;
  std::vector<std::vector<int>> actuator_cores_;
};

[[nodiscard]] cpu_set_t core_set(const std::vector<int>& cores);

// Applies to the calling thread and whatever it starts later.
void confine_to(const std::vector<int>& cores);

// Gives the calling thread the least real-time priority. False if it may not have it.
bool take_real_time_priority();

// Gives the caller's session 87 times the usual weight, which is the most; cotime.slice has 100. False if it
// may not have it. It is safe after vfork.
bool take_packaged_weight();

// The calling thread and its later children no longer preempt others when they wake.
void yield_to_agents();

// Does the work for each item below `items`. Many are shared out among threads that have this one's priority.
// Those threads end here, so the work must not start a child, which would die with them.
void share_out(std::size_t items, const std::function<void(std::size_t)>& work);

}  // namespace cotime::sim
