// The doctor's check of a cell: whether the axes of this host or guest can fire together with those of other
// hosts, also after a move. docs/guide/cell.md explains the six things that this takes.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "tools/cli/finding.h"

namespace cotime::cli {

// A finding for each of the six, which is broken if that is missing. The survey has had add_cell_facts().
[[nodiscard]] std::vector<Finding> check_cell(const nlohmann::json& survey);

// For a doctor that was not asked about a cell: one sound finding, which only names what a cell would lack.
[[nodiscard]] Finding mention_cell(const std::vector<Finding>& checked);

}  // namespace cotime::cli
