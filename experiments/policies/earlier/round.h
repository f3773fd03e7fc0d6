// What steering and status need to know about the round that has just ended.
#pragma once

#include "base/time.h"

namespace cotime::sync {

// The daemon may be kept off its core for 50 ms, and that must not cost a dropout.
constexpr Nanos kPreemption{52'000'000};

struct Round {
  bool sampled = false;  // It brought evidence.
  bool trusted = false;  // The estimate is steady and agrees with the proof.
  bool smooth = false;   // It is trusted, and no round since its youth has been thin or out of line.
  bool synced = false;   // The clock was SYNCED up to now.
  double astray = 0;     // How far the clock is from the estimate.
};

}  // namespace cotime::sync
