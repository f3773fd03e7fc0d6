// Which cores the daemon, the busy senders and everything else run on.
#pragma once

#include <optional>
#include <vector>

#include "platform/mapping.h"

namespace cotime::sim {

class Placement {
 public:
  // Divides the inherited cores, and confines this process, and so its children, to the shared ones.
  // It avoids cores that other simulations have reserved, as long as there are others.
  explicit Placement(bool has_busy_senders);

  // For the daemon's timing thread. No agent runs there, since it would wait for a reply that cannot come.
  [[nodiscard]] int daemon_core() const { return daemon_core_; }

  // For neighbours and rogues, which never sleep. Empty if that would leave the agents under two cores.
  [[nodiscard]] std::optional<int> senders_core() const { return senders_core_; }

  [[nodiscard]] const std::vector<int>& shared_cores() const { return shared_; }

 private:
  int reserve();

  std::vector<int> shared_;
  std::vector<platform::Descriptor> reservations_;
  int daemon_core_ = 0;
  std::optional<int> senders_core_;
};

// Applies to the calling thread and whatever it starts later.
void confine_to(const std::vector<int>& cores);

// The calling thread and its later children no longer preempt others when they wake.
void yield_to_agents();

}  // namespace cotime::sim
