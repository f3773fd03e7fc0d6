// What each publication leaves in the region, for an agent that finds the page lost. The region is the one
// file that outlasts the clock's folder, and the only one that can show whether the counter has jumped since.
#pragma once

#include <optional>

#include "clock/page/files.h"
#include "protocol/transport/layout.h"

namespace cotime::clock {

// It gives no bound, since the region may be an old copy.
struct SavedClock {
  std::uint64_t label = 0;  // Of the boot and the counter.
  std::uint64_t generation = 0;
  std::uint64_t tick_scale = 0;
  Markers markers;
  Cover ceiling;
  Line target;
  Line slew;
  std::uint64_t epoch = 0;
  std::uint64_t timescale = 0;
  std::optional<Question> question;

  [[nodiscard]] static transport::Checksummed<SavedClock>& in(Files& files) {
    static_assert(sizeof(transport::Checksummed<SavedClock>) <= sizeof(transport::GuestRegion::saved_clock));
    return *reinterpret_cast<transport::Checksummed<SavedClock>*>(
        &files.region[offsetof(transport::GuestRegion, saved_clock)]);
  }

  // What the lost page's readers have at `view`, which is by a page with `our_scale`.
  [[nodiscard]] HostTime time_at(View view, std::uint64_t our_scale) const {
    view.counter = rescaled(view.counter, our_scale, tick_scale);
    const Leg leg{{.target = target, .slew = slew, .ceiling = Status::kHoldover}, timescale};
    const Terms terms{.markers = markers, .published_at = slew.anchor, .last = leg, .next = leg};
    return judge(terms, ceiling, view).reading.time;
  }
};

}  // namespace cotime::clock
