// Finds the changes of status in a guest's rounds, from the counts in their reports. It does no I/O.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <vector>

#include "monitor/condition.h"
#include "protocol/ptp/sample.h"

namespace cotime::events {

// False if StatusChanges, having seen the one report, could learn nothing from the other.
[[nodiscard]] bool has_news(const records::GuestReport& seen, const records::GuestReport& report);

class StatusChanges {
 public:
  // `inherited` is the report that this agent's counts go on from.
  explicit StatusChanges(const std::optional<records::GuestReport>& inherited = {}) : last_(inherited) {}

  // The events that this round reveals: usually none, and two for a lapse that it also ends.
  // `recent` has the last of the agent's `samples`, each at its number modulo the size.
  [[nodiscard]] std::vector<nlohmann::json> observe(const records::GuestReport& report,
                                                    std::span<const ptp::Sample> recent = {},
                                                    std::uint64_t samples = 0);

 private:
  std::optional<records::GuestReport> last_;
  std::optional<monitor::State> state_;
};

}  // namespace cotime::events
