// Reads the logs and the records of a host or of a guest, for `cotime events` and `cotime audit`.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "storage/events/verdict.h"

namespace cotime::events {

struct Question {
  Period period;
  std::size_t last = SIZE_MAX;  // The most events to list.
  Nanos asked_at{};
  std::chrono::steady_clock::time_point patient_until = std::chrono::steady_clock::now() + kLongestLag;
  bool has_orphans = false;  // The host has guests that its regions do not show.

  // Otherwise it asks only for the log's last lines.
  [[nodiscard]] bool names_a_period() const { return period != Period{}; }
  // A period with no end stops when it was asked about.
  [[nodiscard]] Period window() const {
    return {period.since, period.until == Nanos::max() ? std::max(period.since, asked_at) : period.until};
  }
  [[nodiscard]] Claim future() const { return {{asked_at + Nanos{1}}, Claim::Rank::kDoubted, "future"}; }
};

struct History {
  std::vector<nlohmann::json> events;  // Those that speak of the period, oldest first.
  // For each guest that the question is about, by its name. A VM's own agent does not know that.
  std::map<std::string, Claims> claims;
  Periods unknown_guests;  // When a host that is asked about all its guests may have had others too.
};

// The history of `guest`, or of all guests if that is empty. If `regions` is given, what they show is added.
[[nodiscard]] History host_history(const std::filesystem::path& logs, const std::filesystem::path& regions,
                                   const std::string& guest, const Question& question);

[[nodiscard]] History utc_history(const std::filesystem::path& logs, const Question& question);

// The history of the guest of that `name`, or else of all that share the folder. Throws if the folder has a
// daemon's log.
[[nodiscard]] History guest_history(const std::filesystem::path& state,
                                    const std::optional<std::string>& name, const Question& question);

// A record is some seconds behind. This waits for one that still grows to reach the period's end, unless a
// sample of the guest from `take_sample` shows that nothing has changed since.
[[nodiscard]] std::vector<Stretch> await_record(const std::filesystem::path& file, const Question& question,
                                                const std::function<GuestSample()>& take_sample = {},
                                                Nanos guest_came = {});

}  // namespace cotime::events
