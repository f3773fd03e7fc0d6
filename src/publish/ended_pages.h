// The pages that an agent has handed over from, for the handles that cannot follow it. Their readers may not
// see the markers, so their clocks move only in stairs.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "clock/pair.h"

namespace cotime::clock {

class EndedPages {
 public:
  // Gives the counter, and the time that readers of the page have there.
  using ReadClock = std::function<std::pair<RawTime, HostTime>()>;

  // Stops the clock of `pair`, and then takes it. `last` is the entry in force there, under `head`.
  void add(MappedPair& pair, Head head, const Entry& last, const Markers& markers, const ReadClock& read);

  // Lifts each to `time`, a reading of the page in force, which has `terms`.
  void follow(const Terms& terms, HostTime time);

  [[nodiscard]] bool empty() const { return pages_.empty(); }

 private:
  struct Ended {
    MappedPair pair;
    std::uint64_t generation = 0;
    Entry entry;
    Consent consent;

    void raise_to(HostTime time);  // In `entry` alone.
    void stand_at(HostTime time);
  };

  std::vector<Ended> pages_;
};

}  // namespace cotime::clock
