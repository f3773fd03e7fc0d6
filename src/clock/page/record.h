// What a page says of the stamps that were taken on it, and on the pages before it.
#pragma once

#include <cstdint>

#include "clock/page/page.h"

namespace cotime::clock {

// The generations whose bounds stand.
struct Record {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  Retractions retractions;

  [[nodiscard]] bool upholds(std::uint64_t generation) const {
    return generation >= first && generation < end && !retractions.include(generation);
  }
};

// The confirmed generations since the last that was taken back. The agent keeps them in the region too, for
// handles that have no page to ask.
struct Confirmed {
  static constexpr std::size_t kOffset = offsetof(transport::GuestRegion, confirmed);

  struct Run {
    std::uint64_t lineage = 0;
    std::uint64_t first = 0;
    std::uint64_t end = 0;

    [[nodiscard]] bool has(std::uint64_t generation) const { return generation >= first && generation < end; }
  };

  Run latest;
  Run earlier;  // Of the lineage before.

  [[nodiscard]] bool include(std::uint64_t generation) const {
    return latest.has(generation) || earlier.has(generation);
  }
  void note(const Entry& entry);
};

// The record of a page that is in force, and whose `terms` have just been read.
[[nodiscard]] Record record_on(const Page& page, const Terms& terms);

// The record of a lost page. It has only the generations that an exchange has confirmed, since no agent can
// take the others back any more.
[[nodiscard]] Record settled_on(const Page& page);

}  // namespace cotime::clock
