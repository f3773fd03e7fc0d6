// Which release an agent is. It is numbers and not text, since it comes from a guest and goes to terminals.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace cotime::records {

using Release = std::array<std::uint16_t, 3>;  // Major, minor and patch.

constexpr Release kThisRelease = [] {
  Release release{};
  std::size_t part = 0;
  for (const char letter : std::string_view(COTIME_VERSION)) {
    if (letter == '.') {
      ++part;
    } else {
      release.at(part) = static_cast<std::uint16_t>(10 * release.at(part) + letter - '0');
    }
  }
  return release;
}();
constexpr Release kFirstReleaseToSay{0, 8, 0};

struct AgentVersion {
  // As in the agent's reports. An earlier release writes no version, and leaves its predecessor's in place.
  std::uint64_t agent_id = 0;
  Release release = kThisRelease;
  std::uint16_t spare = 0;
  // How long the agent takes a tick of its TSC to be, as in platform::Counter. With it, `cotime qualify` can
  // hold the report's pairings against a stated rate.
  std::uint64_t tick_scale = 0;
};

}  // namespace cotime::records
