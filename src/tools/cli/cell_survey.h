// What the check of a cell needs besides cotime's own state: chronyd's settings on a host, and the programs
// that run on a guest's clock.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace cotime::cli {

// It adds `translation_error_ns`, the present bound on TAI. For a host it adds `chronyds`, with the steering
// of each that runs, or `unread`. For a guest it adds `runs`, with the `pid` of each `cotime run` that this
// user may look into, and whether that is `on_reference`.
void add_cell_facts(nlohmann::json& survey);

// From what `chronyd -p` prints: its `maxslewrate_ppm`, and whether it `steps` the clock at any time.
[[nodiscard]] nlohmann::json steering_of_chronyd(const std::string& settings);

}  // namespace cotime::cli
