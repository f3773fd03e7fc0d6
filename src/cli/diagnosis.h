// Follows the links from the reference to the application, and says which is broken and what to do.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace cotime::cli {

// A link that fails only because an earlier one has is kAffected, so that kBroken points at the cause.
enum class Health : std::uint8_t { kOk, kUnknown, kWarning, kAffected, kBroken };

[[nodiscard]] std::string_view name(Health health);

struct Finding {
  std::string link;
  Health health = Health::kOk;
  std::string detail;
  std::string fix;
  std::vector<std::string> guests;  // On a host, those that it concerns.
};

// Takes a survey of either side. The findings are in the order of the links.
[[nodiscard]] std::vector<Finding> diagnose(const nlohmann::json& survey);

// The detail, after the names of the guests.
[[nodiscard]] std::string summary(const Finding& finding);

}  // namespace cotime::cli
