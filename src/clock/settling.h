// Keeping order across a publication whose flip may have come late. The agent and readers do the same.
#pragma once

#include <algorithm>

#include "clock/terms.h"
#include "platform/counter.h"

namespace cotime::clock {

// The old model runs on in arithmetic long after the flip, and behind a dead agent the gap would grow
// without end. No flip is so late that it leaves a wider one: see Writer::publish().
constexpr Nanos kWidestGap = std::chrono::milliseconds{2};

// As judge(), for an unsettled entry. A clock that stands cannot be waited for, so it stands at the higher.
[[nodiscard]] inline Verdict judge_unsettled(const Terms& before, const Terms& next,
                                             const Snapshot& snapshot) {
  Verdict verdict = judge(next, snapshot);
  if (verdict.stands)
    verdict.reading.time = std::max(verdict.reading.time, judge(before, snapshot).reading.time);
  return verdict;
}

// Waits until `next` has passed every reading that `before` can have given by `snapshot`.
inline void outwait(const Terms& before, const Terms& next, const Snapshot& snapshot,
                    const platform::Counter& counter) {
  constexpr int kStillReads = 400;  // A counter that stands, or has gone back, is not waited for.
  const HostTime highest =
      std::min(judge(before, snapshot).reading.time, held_time(next.model, snapshot.counter) + kWidestGap);
  RawTime latest = snapshot.counter;
  for (int still = 0; held_time(next.model, latest) < highest && still < kStillReads;) {
    const RawTime now = counter.now();
    still = now > latest && next.model.slew.rate.scaled > 0 ? 0 : still + 1;
    latest = std::max(latest, now);
  }
}

}  // namespace cotime::clock
