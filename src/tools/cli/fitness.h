// Judges what `cotime qualify` has measured. No I/O and no clock.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "tools/cli/finding.h"

namespace cotime::cli {

// The run passes unless a finding is broken. docs/guide/qualify.md describes the measurements.
[[nodiscard]] std::vector<Finding> judge_fitness(const nlohmann::json& measured);

enum class Pass : std::uint8_t { kNoEvidence, kEarned, kRefuted };

// What the run says of a shared oscillator for this host's KVM guests.
[[nodiscard]] Pass judge_shared_oscillator(const nlohmann::json& measured);

// And of the rate that the launch has worked out for that guest.
[[nodiscard]] Pass judge_stated_rate(const nlohmann::json& measured);

}  // namespace cotime::cli
