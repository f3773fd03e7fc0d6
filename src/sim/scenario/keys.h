// The types of value that a scenario file has, on top of config::Table. Private to this folder.
#pragma once

#include "common/config/toml_file.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

constexpr config::Limits kPpmLimits{-10'000, 10'000};

[[nodiscard]] std::optional<Nanos> seconds_key(const config::Table& table, std::string_view key,
                                               double least = 0);
[[nodiscard]] std::optional<Nanos> nanos_key(const config::Table& table, std::string_view key,
                                             config::Limits limits);
[[nodiscard]] std::optional<Range> ramp_key(const config::Table& table, std::string_view key,
                                            config::Limits limits);
// Unlike a ramp, a range may not fall.
[[nodiscard]] std::optional<Range> range_key(const config::Table& table, std::string_view key,
                                             config::Limits limits);
[[nodiscard]] std::optional<PerPath<bool>> paths_key(const config::Table& table, std::string_view key,
                                                     std::string_view word_for_both);
// The selection under "guests"; all if there is none.
[[nodiscard]] GuestSet guests_key(const config::Table& table, std::size_t guest_count);

template <class Enumeration>
[[nodiscard]] std::optional<Enumeration> word_key(const config::Table& table, std::string_view key,
                                                  const std::vector<std::string_view>& words) {
  const auto place = table.word(key, words);
  return place ? std::optional{static_cast<Enumeration>(*place)} : std::nullopt;
}

// Requires the scenario's length and guests.
[[nodiscard]] Event read_event(const config::Table& table, const Scenario& scenario);

}  // namespace cotime::sim
