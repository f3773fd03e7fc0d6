// Figures and tables for people.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace cotime::cli {

// Three digits and a unit, such as "1.25 ms", or "unbounded".
[[nodiscard]] std::string span_text(std::int64_t nanoseconds);

// The same for a key of `facts`, or "-" without it.
[[nodiscard]] std::string span(const nlohmann::json& facts, const char* key);

// Every digit, such as "86400.000000125".
[[nodiscard]] std::string seconds_text(std::int64_t nanoseconds);

// Such as "2027-01-05T12:00:00.000000125Z", cut to that many decimals.
[[nodiscard]] std::string utc_text(std::int64_t nanoseconds_since_1970, std::size_t decimals = 9);

// The counts that are not zero, such as "stalled 12, timeout 3", or "none".
[[nodiscard]] std::string counts_text(const nlohmann::json& counts);

// All take a survey's "host_clock". The first says how that stands, on one line.
[[nodiscard]] std::string host_clock_text(const nlohmann::json& clock);
// The grandmaster and the estimate of the host's error. Empty if neither is known.
[[nodiscard]] std::string quality_text(const nlohmann::json& clock);
[[nodiscard]] bool is_outdated(const nlohmann::json& clock);
[[nodiscard]] std::string leap_text(const nlohmann::json& clock);

// For what came from a file or another program: every string has its control characters escaped, so that it
// can neither drive the terminal nor begin a line.
[[nodiscard]] nlohmann::json printable(nlohmann::json value);

using Row = std::vector<std::string>;

// Left-aligned columns. A row's last cell may overhang without widening its column.
[[nodiscard]] std::string table(const std::vector<Row>& rows);

// On one line, to stdout.
void print_json(const nlohmann::json& value);

}  // namespace cotime::cli
