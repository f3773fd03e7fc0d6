// Who may write the ceiling: root, the agent's user, and one group.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "common/platform/descriptor.h"

namespace cotime::clock {

constexpr const char* kMembersGroup = "cotime";

struct Members {
  std::optional<gid_t> group;

  // `name` may be a number. Empty if there is no such group.
  [[nodiscard]] static std::optional<gid_t> group_named(const std::string& name);

  // Lets them write `file`, which is the agent's, and takes that right from anyone else. Returns 0 or an
  // errno.
  [[nodiscard]] int admit_to(const platform::Descriptor& file) const;

  // Whether the process that connected this socket is one.
  [[nodiscard]] bool include_peer_of(const platform::Descriptor& socket) const;
};

}  // namespace cotime::clock
