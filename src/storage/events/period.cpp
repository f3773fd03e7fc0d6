#include "storage/events/period.h"

#include <fstream>

#include "common/platform/machine.h"

#include "protocol/transport/identity.h"

namespace cotime::events {

Periods merged(Periods periods) {
  std::erase_if(periods, [](const Period& period) { return period.is_empty(); });
  std::ranges::sort(periods, {}, &Period::since);
  Periods whole;
  for (const Period& period : periods) {
    if (whole.empty() || Int128{period.since.count()} - whole.back().until.count() > 1)
      whole.push_back(period);
    whole.back().take_in(period);
  }
  return whole;
}

bool overlaps(const Periods& periods, const Period& other) {
  const auto first = std::ranges::lower_bound(periods, other.since, {}, &Period::until);
  return first != periods.end() && first->overlaps(other);
}

Periods without(const Periods& periods, const Periods& holes) {
  Periods rest;
  for (Period period : periods) {
    for (auto hole = std::ranges::lower_bound(holes, period.since, {}, &Period::until);
         hole != holes.end() && !period.is_empty() && hole->overlaps(period); ++hole) {
      if (hole->since > period.since) rest.push_back({period.since, hole->since - Nanos{1}});
      period = hole->until < period.until ? Period{hole->until + Nanos{1}, period.until} : Period::none();
    }
    if (!period.is_empty()) rest.push_back(period);
  }
  return rest;
}

std::uint64_t Boot::own_id() {
  static const std::uint64_t id = []() -> std::uint64_t {
    try {
      std::string offsets;
      std::getline(std::ifstream{"/proc/self/timens_offsets"}, offsets, '\0');
      return transport::identity_of(platform::boot_id() + offsets);
    } catch (const std::runtime_error&) {
      return 0;
    }
  }();
  return id;
}

}  // namespace cotime::events
