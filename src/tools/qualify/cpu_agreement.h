// Whether the TSC reads the same on every CPU.
//
// Two threads pass stamps to and fro. No stamp is seen before it was taken, so the quickest pass each way
// confines the difference between the two counters to an interval, as an exchange does for a guest.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <stdexcept>

#include "common/base/time.h"

namespace cotime::qualify {

// Where the other CPU's counter lies against the first's. The width is their quickest round trip.
struct CounterDifference {
  Nanos least{};
  Nanos most{};

  [[nodiscard]] bool may_be_zero() const { return least <= Nanos::zero() && most >= Nanos::zero(); }
};

// This process may not run on a CPU, as when a cpuset keeps it off.
struct ForbiddenCpu : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Reads the counter of the CPU that calls it, which is its argument.
using ReadCounter = std::function<RawTime(int)>;

// Takes about a millisecond on idle CPUs. Empty if the two never ran at the same moment within `patience`.
// Throws ForbiddenCpu.
[[nodiscard]] std::optional<CounterDifference> compare_counters(int first_cpu, int other_cpu,
                                                                const ReadCounter& read, Nanos patience);

}  // namespace cotime::qualify
