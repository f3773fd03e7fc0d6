// Turns readings into the host's UTC and TAI, and back, by the translation that was current when it was made.
#pragma once

#include <cotime.h>

#include <cstdint>
#include <optional>

#include "records/translation.h"
#include "transport/translation_page.h"

namespace cotime::clock {

enum class Scale : bool { kUtc, kTai };

// Meant for one call of the library. It goes to the page again only for a time outside the segment in hand.
class Translator {
 public:
  Translator(const transport::TranslationPage& page, Scale scale);

  // Both return 0 or a negative errno, as cotime.h says, and leave `result` alone on failure.
  [[nodiscard]] int from_reference(const cotime_reading& reading, cotime_reading& result);
  [[nodiscard]] int to_reference(std::int64_t time_ns, const cotime_reading& now, cotime_reading& result);

 private:
  // A segment, and where it stands among the others.
  struct Place {
    records::Segment segment;
    HostTime next_from = HostTime::max();       // The latest has none.
    HostTime unbroken_until = HostTime::max();  // No bound reaches past this.
  };

  [[nodiscard]] int check(const cotime_reading& reading) const;
  [[nodiscard]] Place latest_place() const;
  template <class StartsLater>
  void seek(const StartsLater& starts_later);
  [[nodiscard]] double bound(HostTime time, double uncertainty) const;

  const transport::TranslationPage& page_;
  Scale scale_;
  std::optional<records::Translation> latest_;
  Place place_;
};

[[nodiscard]] cotime_standing standing_at(const records::Translation& translation, HostTime now);

}  // namespace cotime::clock
