// The exchanges that a guest completed, from which the judge works out what could have been proved.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/ptp/sample.h"

namespace cotime::sim {

// A limit on the offset (reference less counter) at one value of the guest's counter.
struct OffsetLimit {
  RawTime counter{};
  Nanos offset{};
};

// The best that one burst of exchanges says. The declared floors are not yet taken off.
struct Burst {
  Nanos at{};  // True time, when its last exchange completed.
  OffsetLimit low;
  OffsetLimit high;
  Nanos round_trip{};  // The shortest, less the correction fields.

  [[nodiscard]] static constexpr Burst of(Nanos now, const ptp::Sample& sample) {
    const OffsetLimit low{sample.t2, Nanos{ns(sample.t1) - ns(sample.t2)} + sample.residence_to_guest};
    const OffsetLimit high{sample.t3, Nanos{ns(sample.t4) - ns(sample.t3)} - sample.residence_to_host};
    return {now, low, high, high.offset - low.offset};
  }

  // False if `next` is too late to belong to this burst: the offset may have moved by tens of nanoseconds.
  [[nodiscard]] constexpr bool absorb(const Burst& next) {
    constexpr Nanos kLongest = std::chrono::microseconds{100};
    if (next.at - at > kLongest || abs(next.low.counter - high.counter) > kLongest) return false;
    at = next.at;
    if (next.low.offset > low.offset) low = next.low;
    if (next.high.offset < high.offset) high = next.high;
    round_trip = std::min(round_trip, next.round_trip);
    return true;
  }
};

struct ExchangeLog {
  std::vector<Burst> bursts;  // In time order.

  // `now` is true time.
  void add(Nanos now, const ptp::Sample& sample) {
    const Burst next = Burst::of(now, sample);
    if (bursts.empty() || !bursts.back().absorb(next)) bursts.push_back(next);
  }
};

}  // namespace cotime::sim
