// The times by which events are dated.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include "base/kernel_clocks.h"
#include "records/host_status.h"

namespace cotime::events {

// Since 1970, by the system clock. Both ends belong to it.
struct Period {
  Nanos since = Nanos::min();
  Nanos until = Nanos::max();

  [[nodiscard]] bool overlaps(const Period& other) const {
    return since <= other.until && until >= other.since;
  }
  friend bool operator==(const Period&, const Period&) = default;
};

// A log may hold any numbers, and a sum of them may not fit.
[[nodiscard]] inline Nanos clamped(Int128 time) {
  return Nanos{static_cast<std::int64_t>(std::clamp<Int128>(time, INT64_MIN, INT64_MAX))};
}

// The most by which a time is misplaced on its way from the reference to the system clock.
constexpr Nanos kDatingError = std::chrono::milliseconds{1};

// One moment on the system clock and on the reference.
struct Moment {
  Nanos utc{};
  std::optional<HostTime> reference;
  std::uint64_t timescale = 0;

  // `read_reference` returns a records::Dated.
  [[nodiscard]] static Moment now(const auto& read_reference) {
    constexpr int kTries = 5;  // The thread may be held up between the two clocks.
    for (int attempt = 0; attempt < kTries; ++attempt) {
      const Nanos utc = utc_now();
      const records::Dated reference = read_reference();
      if (reference.timescale == 0) break;
      if (std::chrono::abs(utc_now() - utc) < kDatingError / 4)
        return {utc, reference.time, reference.timescale};
    }
    return {utc_now()};
  }
};

}  // namespace cotime::events
