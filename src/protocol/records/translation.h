// The host's system clock, as a function of its reference. No record has padding. A new field takes the
// first spare word, and 0 must mean what held before it.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/base/time.h"

namespace cotime::records {

// Nothing is claimed for longer than this after a sample of the system clock. So a step reaches readers
// within this time, even if the daemon does not run.
constexpr Nanos kLongestUnwatched = std::chrono::milliseconds{20};

// What lies between UTC and TAI. It stays as it is while its leap second passes.
struct Calendar {
  std::chrono::seconds tai_offset{};  // The kernel's TAI - UTC, before the leap.
  std::chrono::seconds leap{};        // 1 if a second is inserted, -1 if one is deleted, or 0.
  Nanos leap_at{};                    // The midnight in UTC that ends the leap's day.

  // In UTC without the leap. A second is inserted when midnight is first reached, and deleted a second
  // before.
  [[nodiscard]] Nanos instant() const { return leap_at + std::min(leap, std::chrono::seconds{}); }

  friend bool operator==(const Calendar&, const Calendar&) = default;
};

// A span of the reference in which the system clock kept to one line. Without the calendar's leap,
//
//   |UTC(t) - (t + offset + rate x (t - from))| <= error,   from <= t <= until.
//
// At `age` after that, for as long as anything is claimed, the bound is
//
//   max(error, edge_error + rate_error x age + drift x age^2 / 2).
struct Segment {
  std::uint64_t timescale = 0;
  HostTime from{};
  HostTime until{};
  // The same for segments that follow each other with no step or unwatched time between them. No time
  // before it has a bound. It may lie after `from`, if the reference was set back.
  HostTime unbroken_since{};
  Nanos offset{};
  double rate = 0;
  Nanos error{};
  Calendar calendar;
  Nanos edge_error{};
  double rate_error = 0;
  double drift = 0;
  std::uint64_t flags = 0;
  std::uint64_t spare = 0;

  // Bit 0 is not used.
  static constexpr std::uint64_t kFirst = 2;     // Of its daemon, which knew nothing of the time before.
  static constexpr std::uint64_t kSettable = 4;  // Its reference can be set back.
  // The clock was stepped after the calendar's leap was announced, so the kernel may have forgotten it.
  static constexpr std::uint64_t kLeapInDoubt = 8;
};
static_assert(sizeof(Segment) == 120);

// How long a word about the host's clock stands with no daemon. It outlasts a restart, which may take 3 s.
constexpr Nanos kWordLasts = std::chrono::seconds{4};

// What the host's time daemon has told its kernel about the system clock.
struct Standing {
  std::uint64_t synchronized = 0;
  Nanos max_error = kUnbounded;
  Nanos estimated_error = kUnbounded;

  static constexpr std::chrono::microseconds kGrowthEachSecond{500};  // Of `max_error`, in the kernel.

  [[nodiscard]] Standing after(Nanos age) const {
    if (age > kWordLasts) return {};
    const Nanos growth = age / std::chrono::seconds{1} * kGrowthEachSecond;
    return {synchronized, std::min(max_error, kUnbounded - growth) + growth, estimated_error};
  }
};

// What the time daemon says when it is asked. cotime.h has the same values, and explains the fields.
enum class SourceState : std::uint64_t { kUnknown, kFollowing, kLost, kSilent, kBadReply, kUnreachable };
enum class SourceProgram : std::uint64_t { kNone, kPtp4l, kChronyd };

struct TimeSource {
  SourceState state = SourceState::kUnknown;
  SourceProgram program = SourceProgram::kNone;
  std::uint64_t id = 0;
  std::uint64_t clock_class = 0;
  Nanos offset{};
  HostTime heard{};

  static constexpr Nanos kLasts = kWordLasts;  // Then it is unknown.
};

// More of the same answer, which lasts as long. A daemon of 0.7.0 leaves it zero.
struct SourceQuality {
  std::uint64_t grandmaster = 0;  // Also when chronyd stands between it and the clock. 0 if none is known.
  std::uint8_t clock_class = 0;
  std::uint8_t clock_accuracy = 0;  // IEEE 1588's code.
  std::uint8_t flags = 0;
  // If it is not 0, ptp4l has lost its grandmaster for so long, and the rest is what still holds of that one.
  std::uint8_t held_over = 0;
  std::uint32_t unproved_error_ns = 0;  // Of the system clock against its source. 0 if there is no estimate.

  static constexpr std::uint8_t kThroughChronyd = 1;  // It keeps the clock, perhaps as a copy of a card.
  static constexpr std::uint8_t kUnreached = 2;  // The clock has not settled on its source since the boot.
  static constexpr std::chrono::milliseconds kHoldoverUnit{50};
};

// The axes of a cell may be this far apart. So a host that knows itself to be farther off is not ready.
constexpr Nanos kNearItsSource = std::chrono::microseconds{100};

enum class SteeringLimit : std::uint64_t {
  kNone,
  kInForce,
  kSuspended,  // It was broken and has not been kept for long enough since, or the host is still booting.
};

// Written after each sample of the system clock.
struct Translation {
  Segment segment;
  SteeringLimit limit = SteeringLimit::kNone;
  double steering_limit_ppm = 0;
  // The alarms. Each daemon goes on from the last one's.
  std::uint64_t steps = 0;
  std::uint64_t breaches = 0;  // Of the steering limit, by less than a step that the kernel's limit shows.
  Standing standing;
  TimeSource source;
  std::uint64_t utc_dropouts = 0;
  SourceQuality quality;
};
static_assert(sizeof(Translation) == 248);

}  // namespace cotime::records
