#include "monitor/host_clock.h"

#include "clock/translator.h"
#include "monitor/condition.h"

namespace cotime::monitor {

void SystemClockCopies::add(const transport::GuestRegion& region) {
  const auto translation = region.translations.latest();
  const auto now = reference_now(region);
  if (translation && now)
    by_offset_.emplace(translation->segment.offset, clock::standing_at(*translation, *now));
}

std::optional<cotime_standing> SystemClockCopies::standing() const {
  if (by_offset_.empty()) return std::nullopt;
  return std::next(by_offset_.begin(), std::ssize(by_offset_) / 2)->second;
}

}  // namespace cotime::monitor
