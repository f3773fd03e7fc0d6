// Finds the changes of status in a guest's rounds, from the counts in their reports. It does no I/O.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "guest/service.h"
#include "monitor/condition.h"

namespace cotime::guest {

// False if StatusChanges, having seen the one report, could learn nothing from the other.
[[nodiscard]] bool has_news(const records::GuestReport& seen, const records::GuestReport& report);

class StatusChanges {
 public:
  // `inherited` is the report that this agent's counts go on from.
  explicit StatusChanges(const std::optional<records::GuestReport>& inherited = {}) : last_(inherited) {}

  // The events that this round reveals: usually none, and two for a lapse that it also ends.
  [[nodiscard]] std::vector<nlohmann::json> observe(const RoundRecord& round);

 private:
  [[nodiscard]] nlohmann::json event(const RoundRecord& round, monitor::State to,
                                     std::string_view cause) const;

  std::optional<records::GuestReport> last_;
  std::optional<monitor::State> state_;
};

}  // namespace cotime::guest
