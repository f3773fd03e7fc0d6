// Keeping order across a publication whose flip may have come late. The agent and readers do the same.
#pragma once

#include <algorithm>

#include "clock/page.h"
#include "platform/counter.h"

namespace cotime::clock {

// A stair is a time that the host has passed, and the model that follows it is an estimate of the same. They
// differ by that model's error, however late the flip was.
constexpr Nanos kHighestStair = std::chrono::milliseconds{10};

// As judge(), for the entry under `head`. A clock that stands cannot be waited for, so it stands at the
// highest of the entries that the new one has yet to pass.
[[nodiscard]] inline Verdict judge_at(const Page& page, Head head, const Terms& terms, const View& view) {
  Verdict verdict = judge(terms, view);
  const bool marked = verdict.disruption == Disruption::kMarker;
  while (verdict.stands && (marked ? page.leans_on_earlier(head) : !head.settled())) {
    head = Head::of(head.generation() - 1, true);
    if (!page.holds(head.generation())) break;
    const Reading earlier = judge(page.load(head.generation()).terms, view).reading;
    verdict.reading.time = std::max(verdict.reading.time, earlier.time);
  }
  return verdict;
}

// The most that `before` can have given by `view`, since nobody knows how late the flip to `next` was.
[[nodiscard]] inline HostTime highest_shown(const Terms& before, const Terms& next, const View& view) {
  const HostTime by_model = held_time(before.model, view.counter);
  if (next.follows_host) return by_model;
  return std::max(by_model, std::min(judge(before, view).reading.time,
                                     held_time(next.model, view.counter) + kHighestStair));
}

// Waits until `next` has passed `highest`, or is no longer `unsettled`.
template <class Unsettled>
void outwait(HostTime highest, const Terms& next, const View& view, const platform::Counter& counter,
             Unsettled unsettled) {
  constexpr int kStillReads = 400;  // A counter that stands, or has gone back, is not waited for.
  RawTime latest = view.counter;
  for (int still = 0; held_time(next.model, latest) < highest && still < kStillReads && unsettled();) {
    const RawTime now = counter.now();
    still = now > latest && next.model.slew.rate.scaled > 0 ? 0 : still + 1;
    latest = std::max(latest, now);
  }
}

}  // namespace cotime::clock
