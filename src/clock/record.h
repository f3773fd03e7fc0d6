// What a page says of the stamps that were taken on it, and on the pages before it.
#pragma once

#include <cstdint>

#include "clock/page.h"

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

// For a page in force, whose `terms` have just been read.
[[nodiscard]] Record record_on(const Page& page, const Terms& terms);

// For one that is lost: only those that an exchange has confirmed, since no agent takes them back any more.
[[nodiscard]] Record settled_on(const Page& page);

}  // namespace cotime::clock
