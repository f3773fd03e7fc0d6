// A guest's own event log, drawn for people.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace cotime::cli {

// Throws nlohmann::json::exception if the event is damaged.
[[nodiscard]] std::string guest_event_text(const nlohmann::json& event, bool with_exchanges);

// An event's `tally` counts the starts and ends of dropouts, and the wrong stretches, since the guest booted.
// So a gap shows what is missing, whichever agent lost it. This gives the event after each gap a `lost`.
void note_lost_events(std::vector<nlohmann::json>& events);

}  // namespace cotime::cli
