// A guest's own event log, drawn for people.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace cotime::cli {

// Throws nlohmann::json::exception if the event is damaged.
[[nodiscard]] std::string guest_event_text(const nlohmann::json& event, bool with_exchanges);

}  // namespace cotime::cli
