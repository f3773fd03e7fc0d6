// A survey, drawn for people.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace cotime::cli {

// A row for each guest of a host, or one guest's detail; then each broken link.
[[nodiscard]] std::string status_text(const nlohmann::json& survey);

}  // namespace cotime::cli
