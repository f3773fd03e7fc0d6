// What an injector learns about its run from --fault-argument.
#pragma once

#include <memory>

#include "common/platform/fault_points.h"
#include "common/platform/mapping.h"
#include "sim/injector/shared_state.h"
#include "sim/injector/workspace.h"

namespace cotime::sim {

struct InjectorContext {
  explicit InjectorContext(const std::filesystem::path& root);

  // Use it in place of shared.guest(). Mapping every guest's part would slow each agent's start by as much.
  GuestSharedState& map_guest(std::size_t guest);

  Workspace workspace;
  platform::Mapping mapping;
  SharedState& shared;
  Scenario scenario;
  std::optional<platform::Mapping> guest_mapping;
};

[[nodiscard]] std::unique_ptr<platform::FaultPoints> make_agent_injector(InjectorContext& context,
                                                                         std::size_t guest,
                                                                         GuestSharedState& shared);
[[nodiscard]] std::unique_ptr<platform::FaultPoints> make_daemon_injector(InjectorContext& context);

// The point that a stall's draw picks, out of those from `first` to `last`.
[[nodiscard]] constexpr platform::Point point_between(platform::Point first, platform::Point last,
                                                      double place) {
  const int count = static_cast<int>(last) - static_cast<int>(first) + 1;
  return static_cast<platform::Point>(static_cast<int>(first) + static_cast<int>(place * count));
}

}  // namespace cotime::sim
