// The clock page of releases 0.3.0 to 0.5.0, which an upgrade ends.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "clock/consent.h"
#include "clock/page.h"
#include "platform/descriptor.h"

namespace cotime::clock {

constexpr std::uint64_t kEarlierVersion = 2;

// How a page of the earlier layout ran on from its last round.
struct EarlierCourse {
  ClockModel model;
  Markers markers;  // Those that it accounts for.
  std::uint64_t tick_scale = 0;
  records::Dated tie;  // A time that the host had passed at `tied_at`.
  RawTime tied_at{};

  // The most that its readers have at `view`, which is by a page with `our_scale`.
  [[nodiscard]] HostTime time_at(const View& view, std::uint64_t our_scale) const;
};

// How far a clock is known to have got.
struct Reach {
  HostTime time{};
  std::uint64_t epoch = 0;
  std::uint64_t timescale = 0;
  bool consented = false;  // Its page, of the earlier layout, holds a consent.
  std::optional<EarlierCourse> course;
  Keepsake keepsake{};  // Only a ceiling has one.
};

// Takes the bound from that page's readers for good. Empty unless it is such a page, has the boot and the
// counter of `ours`, and has been set.
std::optional<Reach> end_earlier_page(const platform::Descriptor& page, const PageHeader& ours);

// Release 0.5.0 keeps a copy of its last entry beside the page. It moves that of a lost page to the second
// name, until the next page is set.
inline constexpr std::array kEarlierCopySuffixes{".last", ".lost"};

// Empty unless the copy has been set, and has this `label`: the boot's name plus the counter file's number.
[[nodiscard]] std::optional<Reach> reach_of_earlier_copy(const platform::Descriptor& copy,
                                                         std::uint64_t label);

}  // namespace cotime::clock
