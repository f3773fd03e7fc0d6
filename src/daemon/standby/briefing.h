// What the daemon tells its standby, over a socket in the folder of regions.
//
// It hands over the very descriptors by which it maps the regions. A mapping that was made by any other would
// count as a guest's when the kernel is asked whether a region is in use (platform/lease.h).
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "common/platform/descriptor.h"
#include "daemon/reference/daemon_notes.h"

namespace cotime::host {

[[nodiscard]] inline std::filesystem::path briefing_socket(const std::filesystem::path& regions) {
  return regions / "daemon.sock";
}

// The settings on which the two must agree. The standby has all others from its own command line.
struct Terms {
  std::uint64_t word = 0;  // As records::Duty::terms.
  std::uint64_t timescale = 0;
  double steering_limit_ppm = 0;

  friend bool operator==(const Terms&, const Terms&) = default;
};

struct BriefingMessage {
  enum class Kind : std::uint64_t {
    kJoined,    // With the region's descriptor. The text is the guest's name.
    kLeft,      // Only the serial counts.
    kComplete,  // The guests so far are all, and are served on these terms. The text is the reference, and
                // `guest_id` is time_namespace(), or 0 from a daemon of 0.8.0.
  };

  std::uint64_t layout = kNotesLayout;  // It comes first in every release.
  Kind kind{};
  std::uint64_t serial = 0;  // These three are as in a Member.
  std::uint64_t guest_id = 0;
  std::uint64_t port = 0;
  Terms terms;
  std::array<char, 448> text{};

  // Throws BadInput if it is too long.
  void set_text(const std::string& given);
  [[nodiscard]] std::string get_text() const;
};

// Stands for what this process's time namespace adds to the kernel's clocks.
[[nodiscard]] std::uint64_t time_namespace();

// False if the socket has no room just now. Throws std::system_error if the other end has gone.
[[nodiscard]] bool send_briefing(const platform::Descriptor& socket, BriefingMessage message, int file = -1);

struct ReceivedBriefing {
  BriefingMessage message;
  platform::Descriptor file;
};

// Empty if none is waiting. Throws std::system_error if the other end has gone, and BadInput if that is of
// another release, or this process is out of descriptors.
[[nodiscard]] std::optional<ReceivedBriefing> receive_briefing(const platform::Descriptor& socket);

// Whether the other end runs as root or as this process's user. Nobody else may have the regions, or be
// believed.
[[nodiscard]] bool is_trusted(const platform::Descriptor& socket);

}  // namespace cotime::host
