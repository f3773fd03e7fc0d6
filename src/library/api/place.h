// Which tick a cycle gives next, and how many it calls missed. This is a pure function of its place on the
// schedule and of one reading. Ticks go by their numbers, as in schedule.h.
#pragma once

#include <algorithm>
#include <cstdint>

#include "clock/page/epoch.h"

namespace cotime::clock {

struct Place {
  static constexpr std::int64_t kNoTick = INT64_MIN;

  // What a reading that has a time says of the schedule.
  struct Moment {
    std::int64_t newest;  // The last tick that is due.
    std::uint64_t epoch;
    std::uint64_t run;  // Time rises within one. A new epoch ends it, and so does a break in UTC or TAI.
  };

  // The last tick stays used up unless the timescale has gone back. An untrusted one is given up to a period
  // early, so it may be the next that is due.
  [[nodiscard]] constexpr Place at(const Moment& now) const {
    Place place = *this;
    place.run = now.run;
    if (now.run == run || last <= now.newest + 1) return place;
    // An observer's own epoch may have run ahead of the guest's. What it gave there counts against what it
    // owes.
    const bool returns = is_private(epoch) && now.epoch == guests_epoch;
    place.last = returns ? now.newest + 1 : kNoTick;
    place.uncounted = returns ? uncounted - (last - place.last) : 0;
    return place;
  }

  // The rest are for a place that is `at` that moment.

  [[nodiscard]] constexpr std::int64_t next(const Moment& now, bool trusted) const {
    return trusted ? now.newest : std::max(now.newest, (last == kNoTick ? now.newest : last) + 1);
  }

  // An epoch's first tick has none. But those of a private epoch's first are told at the return from it.
  [[nodiscard]] constexpr std::int64_t missed_before(std::int64_t number, const Moment& now) const {
    const bool returns = is_private(epoch) && now.epoch == guests_epoch;
    if (last == kNoTick || (now.epoch != epoch && !returns)) return 0;
    return std::max<std::int64_t>(number - last - 1 + (returns ? uncounted : 0), 0);
  }

  [[nodiscard]] constexpr Place after(std::int64_t number, const Moment& now) const {
    if (!is_private(now.epoch)) return {number, 0, now.run, now.epoch, now.epoch};
    const std::int64_t skipped = last != kNoTick && now.epoch != epoch ? number - last - 1 : 0;
    return {number, uncounted + skipped, now.run, now.epoch, guests_epoch};
  }

  std::int64_t last = kNoTick;  // The last tick that was given out.
  std::int64_t uncounted = 0;   // Ticks before that one which nobody got, and no `missed` has told of.
  std::uint64_t run = 0;
  std::uint64_t epoch = 0;         // That of the last tick,
  std::uint64_t guests_epoch = 0;  // and that of the last one outside a private epoch.
};

}  // namespace cotime::clock
