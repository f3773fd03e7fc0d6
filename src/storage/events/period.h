// The times by which events are dated.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/kernel_clocks.h"
#include "protocol/records/host_status.h"

namespace cotime::events {

// Since 1970, by the system clock. Both ends belong to it.
struct Period {
  Nanos since = Nanos::min();
  Nanos until = Nanos::max();

  [[nodiscard]] static Period none() { return {Nanos::max(), Nanos::min()}; }
  [[nodiscard]] bool is_empty() const { return since > until; }
  [[nodiscard]] Period within(const Period& other) const {
    return {std::max(since, other.since), std::min(until, other.until)};
  }
  void take_in(const Period& other) { *this = {std::min(since, other.since), std::max(until, other.until)}; }
  [[nodiscard]] bool overlaps(const Period& other) const {
    return since <= other.until && until >= other.since;
  }
  friend bool operator==(const Period&, const Period&) = default;
};

using Periods = std::vector<Period>;

// The same time in order, with a gap between neighbours. The other two take only such lists.
[[nodiscard]] Periods merged(Periods periods);
[[nodiscard]] bool overlaps(const Periods& periods, const Period& other);
[[nodiscard]] Periods without(const Periods& periods, const Periods& holes);

// A log may hold any numbers, and a sum of them may not fit.
[[nodiscard]] inline Nanos clamped(Int128 time) {
  return Nanos{static_cast<std::int64_t>(std::clamp<Int128>(time, INT64_MIN, INT64_MAX))};
}

// The most by which a time is misplaced on its way from the reference to the system clock.
constexpr Nanos kDatingError = std::chrono::milliseconds{1};

// When the machine booted, by the system clock. Only a step of that clock moves it.
struct Boot {
  std::uint64_t id = 0;  // Of the boot and the time namespace. 0 if it is not known.
  Nanos utc{};
  Nanos guest_came{};  // In this boot. 0 if it is not known.

  [[nodiscard]] static std::uint64_t own_id();
};

// One moment on the system clock and on the reference.
struct Moment {
  Nanos utc{};
  std::optional<HostTime> reference;
  std::uint64_t timescale = 0;
  Boot boot;

  // `read_reference` returns a records::Dated.
  [[nodiscard]] static Moment now(const auto& read_reference) {
    constexpr int kTries = 5;  // The thread may be held up between the two clocks.
    for (int attempt = 0; attempt < kTries; ++attempt) {
      const Nanos utc = utc_now();
      const records::Dated reference = read_reference();
      const Nanos booted = utc - read_clock(CLOCK_BOOTTIME);
      if (std::chrono::abs(utc_now() - utc) >= kDatingError / 4) continue;
      return {utc,
              reference.timescale == 0 ? std::nullopt : std::optional{reference.time},
              reference.timescale,
              {Boot::own_id(), booted}};
    }
    return {utc_now()};
  }
};

}  // namespace cotime::events
