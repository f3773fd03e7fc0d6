// The quantity that this part reasons about: the reference's offset from the raw counter,
//
//   offset(t) = reference(t) - t - origin,     frequency = d offset / dt.
//
// The origin is a whole number chosen at each fresh start. It keeps offsets small enough for a double to
// resolve far less than a nanosecond. Offsets are in nanoseconds, and frequencies
// are offsets from 1, as plain ratios.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace cotime::sync {

constexpr double kPpm = 1e-6;
constexpr double kPpb = 1e-9;

// No queue or cache miss takes this long, so a longer round trip has met a stall.
constexpr double kStalledNs = 100'000;

// An interval this wide is no basis for an estimate.
constexpr double kVagueNs = 10'000;

// Each edge of a bracket comes from two stamps and a residence time, all in whole nanoseconds.
constexpr double kStampRounding = 2;

[[nodiscard]] constexpr Nanos offset_between(HostTime host, RawTime raw) {
  return host.time_since_epoch() - raw.time_since_epoch();
}

// Turns a frequency into the counter's frequency error, and the other way round.
[[nodiscard]] constexpr double reciprocal_error(double error) { return -error / (1 + error); }

struct Interval {
  double low = 0;
  double high = 0;

  [[nodiscard]] constexpr bool empty() const { return low > high; }
  [[nodiscard]] constexpr double width() const { return high - low; }
  [[nodiscard]] constexpr double middle() const { return (low + high) / 2; }
  [[nodiscard]] constexpr double clamp(double value) const { return std::min(std::max(value, low), high); }
  [[nodiscard]] constexpr double farthest_from(double value) const {
    return std::max(high - value, value - low);
  }
  [[nodiscard]] constexpr Interval intersect(const Interval& other) const {
    return {std::max(low, other.low), std::min(high, other.high)};
  }
  [[nodiscard]] constexpr Interval hull(const Interval& other) const {
    return {std::min(low, other.low), std::max(high, other.high)};
  }

  friend bool operator==(const Interval&, const Interval&) = default;
};

constexpr Interval kAnyFrequency{-1, 1};

// One exchange: offset(sent) <= offset.high, and offset(received) >= offset.low.
struct Bracket {
  RawTime sent{};
  RawTime received{};
  Interval offset;
};

// A guess at the offset, as a straight line.
struct StateEstimate {
  RawTime at{};
  double offset = 0;
  double frequency = 0;

  [[nodiscard]] constexpr double offset_at(RawTime time) const {
    return offset + frequency * real(time - at);
  }
};

// What is proved at one moment. Later, each edge of `frequency` moves outwards by at most `drift` a
// nanosecond.
struct Proved {
  RawTime at{};
  Interval offset;
  Interval frequency;
  double drift = 0;

  // The nearest estimate that this allows.
  [[nodiscard]] constexpr StateEstimate confine(const StateEstimate& state) const {
    return {at, offset.clamp(state.offset_at(at)), frequency.clamp(state.frequency)};
  }
};

// One-way delays beyond the declared floors, as they would be if some estimate were the truth.
struct Delays {
  double to_host = 0;
  double to_guest = 0;

  [[nodiscard]] constexpr double round_trip() const { return to_host + to_guest; }
  [[nodiscard]] constexpr double asymmetry() const { return (to_guest - to_host) / 2; }
  [[nodiscard]] constexpr Delays if_offset_rose(double rise) const {
    return {to_host - rise, to_guest + rise};
  }
};

[[nodiscard]] constexpr Delays least_of(const std::optional<Delays>& so_far, const Delays& next) {
  if (!so_far) return next;
  return {std::min(so_far->to_host, next.to_host), std::min(so_far->to_guest, next.to_guest)};
}

}  // namespace cotime::sync
