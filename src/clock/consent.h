// Names an operator's consent to set the clock back, which is all that lowers a handle's mark.
#pragma once

#include <cstdint>

namespace cotime::clock {

// The ids on one page, and on those that it hands over to, count up from a random start.
struct Consent {
  static constexpr std::uint64_t kNone = 1;
  static constexpr std::uint64_t kUnstated = 0;  // By an agent of release 0.4.0.

  std::uint64_t id = kNone;

  // Such an agent gives no sign of a consent but an epoch that it has begun.
  [[nodiscard]] static constexpr Consent implied_by(std::uint64_t epoch) { return {epoch << 1U}; }

  [[nodiscard]] constexpr Consent next(std::uint64_t random) const {
    return {id <= kNone ? random >> 2U | std::uint64_t{1} << 62 : id + 1};
  }

  // False also for one that came before `seen`, as on an old copy of the page.
  [[nodiscard]] constexpr bool is_news_after(Consent seen) const {
    constexpr std::uint64_t kMostInARow = std::uint64_t{1} << 24;
    return id > kNone && (seen.id <= kNone || seen.id - id > kMostInARow);
  }
};

}  // namespace cotime::clock
