// Which cores the daemon, the busy senders, the actuators and everything else run on.
#pragma once

#include <optional>
#include <vector>

#include "platform/mapping.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

class Placement {
 public:
  // Divides the inherited cores, and confines this process, and so its children, to the shared ones.
  // It avoids cores that other simulations have reserved, as long as there are others.
  explicit Placement(const Scenario& scenario);

  // For the daemon's timing thread, if it is pinned. No agent runs there.
  [[nodiscard]] std::optional<int> daemon_core() const { return daemon_core_; }

  // For neighbours and rogues, which never sleep. Empty if that would leave the agents under two cores.
  [[nodiscard]] std::optional<int> senders_core() const { return senders_core_; }

  // For this guest's actuator, as a plant would give it. Empty unless there is one to spare for each.
  [[nodiscard]] std::optional<int> actuator_core(std::size_t guest) const { return actuator_cores_[guest]; }

  [[nodiscard]] const std::vector<int>& shared_cores() const { return shared_; }

 private:
  int reserve();

  std::vector<int> shared_;
  std::vector<platform::Descriptor> reservations_;
  std::optional<int> daemon_core_;
  std::optional<int> senders_core_;
  std::vector<std::optional<int>> actuator_cores_;
};

// Applies to the calling thread and whatever it starts later.
void confine_to(const std::vector<int>& cores);

// The calling thread and its later children no longer preempt others when they wake.
void yield_to_agents();

}  // namespace cotime::sim
