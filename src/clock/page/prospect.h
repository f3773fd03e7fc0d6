// What a SYNCED reading may promise of the time ahead.
#pragma once

#include <algorithm>

#include "clock/page/margin.h"
#include "clock/page/terms.h"

namespace cotime::clock {

struct Prospect {
  HostTime synced_until;  // The same at every moment of one leg.
  Nanos widest;           // What widest_error() allows the bound to be now.
};

// Requires that the reading at `counter` is SYNCED. A model that is about to take over counts only if it goes
// on from the one in force with no dropout.
[[nodiscard]] inline Prospect prospect_at(const Terms& terms, RawTime counter) {
  const ClockModel& model = terms.leg_at(counter).model;
  const bool hands_on = counter < terms.from && synced_end(model) >= terms.from;
  const Nanos widest = widest_error(model, counter);
  if (!hands_on) return {synced_until(model), widest};
  const Reading next = reading_at(terms.next.model, terms.from);
  if (next.status != Status::kSynced) return {time_at(model, terms.from - Nanos{1}), widest};
  return {synced_until(terms.next.model), std::max(widest, next.error)};
}

}  // namespace cotime::clock
