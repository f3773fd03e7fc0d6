// What steering and status need to know about the round that has just ended.
#pragma once

#include "base/time.h"

namespace cotime::sync {

// The daemon may be kept off its core for 50 ms, and that must not cost a dropout.
constexpr Nanos kPreemption{52'000'000};

struct Round {
  bool sampled = false;  // It brought evidence.
  bool trusted = false;  // The estimate is steady and agrees with the proof.
  bool smooth = false;   // No round since the estimate was young has been thin or out of line.
  bool synced = false;   // The clock was SYNCED up to now.
};

}  // namespace cotime::sync
