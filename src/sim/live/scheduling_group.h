// A guest's scheduling group, as a VM's cgroup is one, made without privilege.
//
// The kernel gives each session a group of equal weight. A process can only be born into a session, and one
// that is born on a busy core is slow to start. So the session's leader keeps a spare process ready for each
// role. It is the simulator's own child, and it waits for the signal to start.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "sim/live/child.h"

namespace cotime::sim {

class SchedulingGroup {
 public:
  static constexpr std::size_t kRoles = 2;
  using Roles = std::array<std::function<void()>, kRoles>;
  using Spares = std::array<std::atomic<pid_t>, kRoles>;  // Zero until one is ready.

  // `spares` must be in shared memory. The roles see the rest of the caller's memory as it is now.
  // With no `cores`, they stay in the caller's group.
  SchedulingGroup(const std::vector<int>& cores, Spares& spares, const Roles& roles);

  void await_readiness() const;

  // Starts a process in the group, and does not wait for it to run. Unless it `may_return`, that is the
  // role's last start, and the group is spared the making of another spare.
  [[nodiscard]] Child start(std::size_t role, bool may_return);

 private:
  void await(std::size_t role) const;

  Spares& spares_;
  Child leader_;
};

// The calling process leaves its group for one of its own, on these cores.
void become_group(const std::vector<int>& cores);

}  // namespace cotime::sim
