// A cover is one word that says how far a clock may have been read. The guest's *ceiling* is one, which its
// members share, and each handle has another, its *mark*. No reading is given until they cover it, so after a
// jump of the counter nobody has to guess how far the clock had got.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace cotime::clock {

// A cover counts time in these, so that it is written only once in each.
constexpr Nanos kQuantum{std::int64_t{1} << 16};

// The first and the last nanosecond of a time's quantum.
[[nodiscard]] constexpr HostTime foot_of(HostTime time) { return host_time(ns(time) & -kQuantum.count()); }
[[nodiscard]] constexpr HostTime top_of(HostTime time) { return foot_of(time) + kQuantum - Nanos{1}; }

// A time, whose bits below the quantum hold three flags and a tag.
struct Cover {
  static constexpr std::uint64_t kLowBits = kQuantum.count() - 1;
  static constexpr std::uint64_t kHeld = 1U << 15U;   // The clock stands at top(), whatever the counter says.
  static constexpr std::uint64_t kEnded = 1U << 14U;  // For good, since its files are lost.
  static constexpr std::uint64_t kPresent = 1U << 13U;  // So that zeros cover nothing.
  static constexpr std::uint64_t kTag = kPresent - 1;   // The low bits of the generation in force.
  // Every time lies within this of zero, so that no sum of two overflows.
  static constexpr std::int64_t kFarthest = std::int64_t{1} << 62;

  std::uint64_t word = 0;

  [[nodiscard]] static constexpr Cover of(HostTime time, std::uint64_t generation, bool held = false) {
    return {static_cast<std::uint64_t>(ns(foot_of(time))) | (held ? kHeld : 0) | kPresent |
            (generation & kTag)};
  }

  [[nodiscard]] constexpr HostTime foot() const {
    return foot_of(host_time(static_cast<std::int64_t>(word)));
  }
  [[nodiscard]] constexpr HostTime top() const { return top_of(foot()); }
  [[nodiscard]] constexpr bool held() const { return (word & kHeld) != 0; }
  [[nodiscard]] constexpr bool ended() const { return (word & kEnded) != 0; }

  // False for zeros, and for most other words that no reader or agent has written.
  [[nodiscard]] constexpr bool present() const {
    return (word & kPresent) != 0 && ns(foot()) >= -kFarthest && ns(foot()) < kFarthest;
  }
  [[nodiscard]] constexpr bool names(std::uint64_t generation) const {
    return present() && ((word ^ generation) & kTag) == 0;
  }
  // True if the two differ in their times at most.
  [[nodiscard]] constexpr bool is_like(Cover other) const { return ((word ^ other.word) & kLowBits) == 0; }

  [[nodiscard]] constexpr bool may_rise_to(Cover other) const {
    return is_like(other) && foot() <= other.foot();
  }

  friend bool operator==(const Cover&, const Cover&) = default;
};

}  // namespace cotime::clock
