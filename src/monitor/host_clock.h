// How the host's system clock stands, from the copies in its guests' regions. For use on the host.
#pragma once

#include <cotime.h>

#include <map>
#include <optional>

#include "transport/layout.h"

namespace cotime::monitor {

class SystemClockCopies {
 public:
  void add(const transport::GuestRegion& region);

  // A guest can write over its own copy, so the one with the median offset stands for all.
  [[nodiscard]] std::optional<cotime_standing> standing() const;

 private:
  std::multimap<Nanos, cotime_standing> by_offset_;
};

}  // namespace cotime::monitor
