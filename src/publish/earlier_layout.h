// The clock page of releases 0.3.0 to 0.5.0, which an upgrade ends.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/page.h"
#include "platform/descriptor.h"

namespace cotime::clock {

constexpr std::uint64_t kEarlierVersion = 2;

// How far a clock is known to have got.
struct Reach {
  HostTime time{};
  std::uint64_t epoch = 0;
  std::uint64_t timescale = 0;
  bool consented = false;  // Its page, of the earlier layout, holds a consent.
};

// Takes the bound from that page's readers for good. Empty unless it is such a page, has the boot and the
// counter of `ours`, and has been set.
std::optional<Reach> end_earlier_page(const platform::Descriptor& page, const PageHeader& ours);

}  // namespace cotime::clock
