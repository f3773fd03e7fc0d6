// When a member first met a marker that the agent had yet to see, in one word.
#pragma once

#include <cstdint>

#include "clock/page/terms.h"

namespace cotime::clock {

struct MetMarker {
  // The counter in units of about a millisecond, above some of the markers' bits. 0 if none has been met.
  std::uint64_t word = 0;

  [[nodiscard]] static MetMarker of(const Markers& markers, RawTime now) {
    return {(static_cast<std::uint64_t>(ns(now)) & ~kName) | name_of(markers)};
  }

  [[nodiscard]] bool names(const Markers& markers) const { return (word & kName) == name_of(markers); }

  // How long ago these markers were met, or 0 if they were not.
  [[nodiscard]] Nanos age(const Markers& markers, RawTime now) const {
    return names(markers) ? Nanos{static_cast<std::int64_t>(of(markers, now).word - word)} : Nanos{};
  }

 private:
  static constexpr std::uint64_t kName = (std::uint64_t{1} << 20) - 1;

  // Never 0.
  [[nodiscard]] static std::uint64_t name_of(const Markers& markers) {
    return (markers.signal.marker() + markers.vmclock) % kName + 1;
  }
};

}  // namespace cotime::clock
