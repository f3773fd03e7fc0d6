// The quantity that this part reasons about: the reference's lead over the raw counter,
//
//   lead(t) = reference(t) - t - origin,     drift = d lead / dt.
//
// The origin is a whole number chosen at each fresh start. It keeps leads small enough for a double to
// resolve far less than a nanosecond. Leads are in nanoseconds, and drifts are plain ratios.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace cotime::sync {

constexpr double kPpm = 1e-6;
constexpr double kPpb = 1e-9;

// No queue or cache miss takes this long, so a longer round trip has met a stall.
constexpr double kStalledNs = 100'000;

// An interval this wide is no basis for an estimate.
constexpr double kVagueNs = 10'000;

[[nodiscard]] constexpr double real(Nanos span) { return static_cast<double>(span.count()); }

// Turns a drift into the counter's frequency error, and the other way round.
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
};

// One exchange: lead(sent) <= lead.high, and lead(received) >= lead.low.
struct Bracket {
  RawTime sent{};
  RawTime received{};
  Interval lead;
};

// A guess at the lead, as a straight line.
struct Track {
  RawTime at{};
  double lead = 0;
  double drift = 0;

  [[nodiscard]] constexpr double lead_at(RawTime time) const { return lead + drift * real(time - at); }
};

// What is proved at one moment. Later, each edge of `drift` moves outwards by at most `ramp` a nanosecond.
struct Proved {
  RawTime at{};
  Interval lead;
  Interval drift;
  double ramp = 0;

  // The nearest track that this allows.
  [[nodiscard]] constexpr Track confine(const Track& track) const {
    return {at, lead.clamp(track.lead_at(at)), drift.clamp(track.drift)};
  }
};

// One-way delays beyond the declared floors, as they would be if some track were the truth.
struct Delays {
  double to_host = 0;
  double to_guest = 0;

  [[nodiscard]] constexpr double round_trip() const { return to_host + to_guest; }
  [[nodiscard]] constexpr double asymmetry() const { return (to_guest - to_host) / 2; }
  [[nodiscard]] constexpr Delays if_lead_rose(double rise) const { return {to_host - rise, to_guest + rise}; }
};

[[nodiscard]] constexpr Delays least_of(const std::optional<Delays>& so_far, const Delays& next) {
  if (!so_far) return next;
  return {std::min(so_far->to_host, next.to_host), std::min(so_far->to_guest, next.to_guest)};
}

}  // namespace cotime::sync
