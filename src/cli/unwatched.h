// The parts of a period for which an event log cannot speak, on a host or in a guest.
#pragma once

#include <cstddef>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/period.h"

namespace cotime::cli {

struct Question {
  Period period;
  std::size_t last = SIZE_MAX;  // The most events to list.
  Nanos asked_at{};

  // Otherwise it asks only for the log's last lines.
  [[nodiscard]] bool names_a_period() const { return period != Period{}; }
};

// All three go by the guest's name, which a VM's own agent does not know.
using Records = std::map<std::string, std::filesystem::path>;  // Each is a monitor::coverage_file().
using Holes = std::map<std::string, std::vector<Period>>;      // Where the log's numbers show missing lines.
using Unwatched = std::map<std::string, std::vector<Period>>;

struct Answer {
  std::vector<nlohmann::json> events;
  Unwatched unwatched;
};

// A record is some seconds behind. This lets those that still grow reach the period's end.
void await_records(const Records& records, const Question& question);

// At any moment of the period.
[[nodiscard]] bool was_watched(const std::filesystem::path& record, const Period& period);

// For the guests that `holes` names. If it names none, nothing was watched. A period with no start begins
// with the record, and one with no end stops when it was asked about.
[[nodiscard]] Unwatched find_unwatched(const Records& records, const Holes& holes, const Question& question);

// Throws, with a line for each stretch, unless there is none.
void require_watched(const Unwatched& unwatched);

}  // namespace cotime::cli
