// How often guests may come when one core cannot serve them all as often as they ask. Past its capacity,
// bursts overlap, requests wait unseen, and agents spin: fewer rounds then give a better clock.
#pragma once

#include <span>

#include "base/time.h"
#include "host/windows.h"
#include "records/guest_report.h"
#include "records/host_info.h"

namespace cotime::host {

// The period that HostInfo should announce to guests that ask for these, or zero if all can have their way.
// It slows the fastest guests first.
[[nodiscard]] inline Nanos least_period(std::span<const Nanos> wanted) {
  constexpr double kMostRoundsPerSecond = 45'000;
  constexpr Nanos kUsual = Windows::kPeriod;
  const auto fits = [&](Nanos least) {
    double rounds = 0;
    for (const Nanos period : wanted)
      rounds += 1e9 / static_cast<double>(records::period_within(period, least).count());
    return rounds <= kMostRoundsPerSecond;
  };
  if (fits(kUsual / 8)) return Nanos::zero();  // No agent is faster, whatever its report claims.
  for (const Nanos least : {kUsual / 4, kUsual / 2, kUsual, kUsual * 2, kUsual * 3}) {
    if (fits(least)) return least;
  }
  return kUsual * 4;  // An agent would take a longer silence for an outage.
}

}  // namespace cotime::host
