// What the doctor and the fitness check say about one link of the chain.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace cotime::cli {

// A link that fails only because an earlier one has is kAffected, so that kBroken points at the cause.
enum class Grade : std::uint8_t { kOk, kUnknown, kWarning, kAffected, kBroken };

[[nodiscard]] std::string_view name(Grade grade);

struct Finding {
  std::string link;
  Grade grade = Grade::kOk;
  std::string detail;
  std::string fix;
  std::vector<std::string> guests;  // On a host, those that it concerns.
};

struct Problem {
  std::string detail;
  std::string fix;
};

// One warning for them all, or `otherwise` as the detail of a sound link.
[[nodiscard]] Finding warn_of(std::string link, const std::vector<Problem>& problems, std::string otherwise);

[[nodiscard]] bool any_broken(const std::vector<Finding>& findings);

// The detail, after the names of the guests.
[[nodiscard]] std::string summary(const Finding& finding);

[[nodiscard]] std::string findings_text(const std::vector<Finding>& findings);
[[nodiscard]] nlohmann::json describe(const std::vector<Finding>& findings);

}  // namespace cotime::cli
