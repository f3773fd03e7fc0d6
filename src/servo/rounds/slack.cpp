#include "servo/rounds/slack.h"

#include <algorithm>

namespace cotime::rounds {
namespace {

// A search ends after so many sleeps, which are 4 ms of a cycle of 8 kHz.
constexpr int kMostSleepsSearched = 32;

// Long enough to remember a burst through the short rounds that follow it.
constexpr int kRoundsRemembered = 64;
// One that took longer was stalled. This limit lets it be forgotten in a second or two.
constexpr Nanos kLongestRound{500'000};

}  // namespace

Slack::Slack(const clock::CycleTable& table, RawTime now) {
  table.for_each(now, [this](const clock::SleepPattern& pattern) { cycles_.push_back(pattern); });
}

Slack::Gap Slack::overlap_after(int cpu, RawTime time) const {
  Gap gap{RawTime::min(), RawTime::max()};
  for (const clock::SleepPattern& cycle : cycles_) {
    if (cycle.cpu != cpu) continue;
    const Nanos ahead = (cycle.wakes - time) % cycle.period;
    const RawTime wakes = time + (ahead > Nanos::zero() ? ahead : ahead + cycle.period);
    gap = {std::max(gap.from, wakes - cycle.sleep), std::min(gap.until, wakes)};
  }
  return gap;
}

std::optional<RawTime> Slack::start_for(int cpu, RawTime due, Nanos length, Nanos reach) const {
  const RawTime latest = due + reach;
  Gap longest{due, due};
  RawTime time = due;
  for (int searched = 0; searched < kMostSleepsSearched; ++searched) {
    Gap gap = overlap_after(cpu, time);
    gap.from = std::max(gap.from, due);
    if (gap.from >= latest) break;
    if (const RawTime last_start = std::min(gap.until - length, latest); last_start > gap.from) {
      // Guests' cycles often share a phase. Rounds that were apart should not all meet at the gap's start.
      return gap.from + (gap.from - due) % (last_start - gap.from);
    }
    if (gap.until - gap.from > longest.until - longest.from) longest = gap;
    time = std::max(gap.from, gap.until);
  }
  return longest.until > longest.from ? std::optional{longest.from} : std::nullopt;
}

Sleep RoundFitter::fit(Sleep sleep, Nanos period, bool answered, int cpu, RawTime now) {
  longest_ = std::max(longest_ - longest_ / kRoundsRemembered, std::min(now - due_, kLongestRound));
  const RawTime booked = now + sleep.time;
  // A round goes on after it has booked the next one, and the wake-up from an idle CPU varies.
  due_ =
      answered ? slack_.start_for(cpu, booked, 2 * longest_, reach_within(period)).value_or(booked) : booked;
  sleep.time += due_ - booked;
  sleep.booking.next_round += due_ - booked;
  return sleep;
}

}  // namespace cotime::rounds
