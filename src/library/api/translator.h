// Turns readings into the host's UTC and TAI, and back, by the translation that was current when it was made.
#pragma once

#include <cotime.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "library/api/scales.h"
#include "protocol/transport/translation_page.h"

namespace cotime::clock {

// Meant for one call of the library. It reads each part of the page once at most, and only as much history as
// it needs.
class Translator {
 public:
  Translator(const transport::TranslationPage& page, Scale scale, Watch watch = Watch::kKept);

  // Both return 0 or a negative errno, as cotime.h says, and leave `result` alone on failure.
  [[nodiscard]] int from_reference(const cotime_reading& reading, cotime_reading& result);
  [[nodiscard]] int to_reference(std::int64_t time_ns, const cotime_reading& now, cotime_reading& result);

  [[nodiscard]] const std::optional<records::Translation>& latest() const { return latest_; }

 private:
  // A segment, and how far the ones after it carry on from it.
  struct Position {
    records::Segment segment;
    HostTime unbroken_until = HostTime::max();  // No bound reaches past this.
    bool reaches_on = true;                     // No segment starts where this one ends.
  };

  // Newest first.
  struct History {
    explicit History(std::uint64_t closed)
        : unread(closed), oldest(closed - std::min<std::uint64_t>(closed, places.size())) {}

    std::array<Position, transport::TranslationPage::kPastSegments> places;
    std::size_t count = 0;
    std::uint64_t unread;  // The page's count of closed segments, less those that were tried.
    std::uint64_t oldest;
  };

  [[nodiscard]] int check(const cotime_reading& reading) const;
  [[nodiscard]] bool predicts(const cotime_reading& now) const;
  [[nodiscard]] bool read_older(History& history) const;
  template <class StartsLater>
  [[nodiscard]] const Position& seek(const StartsLater& starts_later);
  [[nodiscard]] static double bound(const Position& place, HostTime time, double uncertainty);

  const transport::TranslationPage& page_;
  Scale scale_;
  Watch watch_;
  std::optional<records::Translation> latest_;
  Position open_;
  std::optional<History> history_;
};

// Empty too if the region has been cut short beyond mending.
[[nodiscard]] std::optional<records::Translation> latest_of(const transport::TranslationPage& page);

[[nodiscard]] cotime_source public_form(const records::TimeSource& source);
[[nodiscard]] cotime_standing standing_at(const records::Translation& translation, HostTime now);

}  // namespace cotime::clock
