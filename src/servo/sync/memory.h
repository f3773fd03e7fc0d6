// What an agent leaves for its successor besides the evidence. Unlike that, it outlasts disruptions and other
// settings. It is a plain value, and so a format: see agent/evidence_keeper.cpp.
#pragma once

#include <cstdint>
#include <type_traits>

#include "servo/sync/assumptions.h"
#include "servo/sync/epochs.h"

namespace cotime::sync {

struct Memory {
  FailureRecord failures;
  std::uint64_t measured_on = 0;  // The timescale against which `frequency` was measured, or 0.
  double frequency = 0;
  bool settled = false;  // Otherwise `frequency` is a guess that the proof allows.
  EpochLedger epochs;
};
static_assert(std::is_trivially_copyable_v<Memory>);

}  // namespace cotime::sync
