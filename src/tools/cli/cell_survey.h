// What the check of a cell needs besides cotime's own state: chronyd's settings on a host, and the programs
// that run on a guest's clock.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace cotime::cli {

// For a host whose time daemon is chronyd, it adds `chronyd` if the settings can be read. For a guest it adds
// `runs`, with the `pid` of each `cotime run` that this user may look into, and whether that is
// `on_reference`.
void add_cell_facts(nlohmann::json& survey);

// From what `chronyd -p` prints: its `maxslewrate_ppm`, and whether it `steps` the clock at any time.
[[nodiscard]] nlohmann::json steering_of_chronyd(const std::string& settings);

}  // namespace cotime::cli
