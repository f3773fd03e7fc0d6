// What a run leaves behind: a table for the terminal, report.json and report.html.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "sim/judge/verdict.h"

namespace cotime::sim {

using Json = nlohmann::ordered_json;

// For each event, its occurrences as they really happened.
[[nodiscard]] std::vector<std::vector<Span>> landed_spans(const Scenario& scenario, const Evidence& evidence);

// The content of report.json. The table and the page are drawn from it.
[[nodiscard]] Json report_of(const Scenario& scenario, const Evidence& evidence, const Verdict& verdict);

// The time series that the page plots.
[[nodiscard]] Json plots_of(const Scenario& scenario, const Evidence& evidence, const Verdict& verdict);

[[nodiscard]] std::string table_of(const Json& report);

// Writes both files into `folder`, prints the table (or the JSON) and returns the exit code.
int deliver(const Json& report, const Json& plots, const std::filesystem::path& folder, bool as_json);

// Judges a run and delivers its report.
int conclude(const Scenario& scenario, const Evidence& evidence, const std::filesystem::path& folder,
             bool as_json);

}  // namespace cotime::sim
