// Counts the stretches in which a reading that is SYNCED does not translate as SYNCED, by the host's doing.
// They are the same for all its guests. No I/O and no clock.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/records/translation.h"

namespace cotime::host {

enum class UtcCause : std::uint64_t { kDaemonDown, kDaemonStalled, kClockBroke, kReference, kBound };
constexpr std::array<std::string_view, 5> kUtcCauseNames{"utc_daemon_down", "utc_daemon_stalled",
                                                         "utc_clock_broke", "utc_reference", "utc_bound"};

struct UtcDropout {
  UtcCause cause{};
  HostTime began{};
  Nanos began_utc{};
  Nanos length = kUnbounded;  // Until it has ended.
  Nanos ended_utc{};          // The system clock may have been set since it began.

  [[nodiscard]] std::string_view cause_name() const {
    return kUtcCauseNames.at(static_cast<std::size_t>(cause));
  }
};

// The count of dropouts, and the latest of them. Each daemon continues from the last daemon's.
struct UtcDropouts {
  std::uint64_t count = 0;
  std::array<UtcDropout, 8> recent{};
  std::uint64_t first_daemon = 0;  // Drawn by the one with which the count began.
  std::uint64_t timescale = 0;     // Of each `began`.
  HostTime boot{};                 // When the host booted, by the reference as it is now.

  [[nodiscard]] const UtcDropout& numbered(std::uint64_t number) const {
    return recent[number % recent.size()];
  }
};

class UtcDropoutCounter {
 public:
  UtcDropoutCounter() = default;
  explicit UtcDropoutCounter(const UtcDropouts& so_far) : dropouts_(so_far) {}

  // Takes the last translation of the daemon before.
  void inherit(const records::Translation& translation);

  // Moves the dropouts' times along with a reference that has been set or changed. Call it before add().
  void rebase(const records::Segment& segment, HostTime boot);

  // Takes each translation that is published. True if there is news.
  [[nodiscard]] bool add(const records::Translation& translation, bool has_guests);

  [[nodiscard]] const UtcDropouts& dropouts() const { return dropouts_; }

 private:
  UtcDropouts dropouts_;
  std::optional<records::Translation> synced_;  // The last one, if it was SYNCED.
  Nanos moved_{};                               // How far the reference has been moved since that one.
  bool inherited_ = false;
};

}  // namespace cotime::host
