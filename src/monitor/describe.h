// Reports as JSON: the form that `cotime status --json` prints, and that its tables are drawn from.
#pragma once

#include <cotime.h>

#include <nlohmann/json.hpp>

#include "monitor/condition.h"
#include "protocol/ptp/sample.h"

namespace cotime::monitor {

[[nodiscard]] std::string_view name(records::PauseVouching cause);
[[nodiscard]] std::string_view name(records::OscillatorVouching cause);
[[nodiscard]] std::string_view name(records::Oscillator oscillator);

// Each of the envelope's settings, and what it has been widened to. That is 0 while it stands.
[[nodiscard]] std::array<std::pair<std::string_view, double>, 3> widened_settings(
    const records::SyncReport& sync);

// Such as "0.8.0", or "<0.8.0" for an agent that is too old to say.
[[nodiscard]] std::string version_text(const std::optional<records::Release>& release);

// Always "status", "synced" and "holdover_margin_ns". Counts if there is a report, and measurements only if
// it is current.
[[nodiscard]] nlohmann::json describe(const Condition& condition);

[[nodiscard]] nlohmann::json shortfall_names(std::uint64_t bits);

[[nodiscard]] nlohmann::json describe_daemon(bool serving, const std::optional<records::HostInfo>& host);

[[nodiscard]] nlohmann::json describe(const cotime_standing& host_clock);
[[nodiscard]] nlohmann::json describe(const cotime_source& source);
// Without `smp_synch`, which depends on who asks.
[[nodiscard]] nlohmann::json describe(const cotime_quality& quality);
[[nodiscard]] std::string source_text(const nlohmann::json& source);

[[nodiscard]] nlohmann::json describe(const ptp::DiscardCounts& discards);

}  // namespace cotime::monitor
