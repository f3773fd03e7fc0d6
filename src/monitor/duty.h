// Who keeps the time in a folder of regions. regions/ownership.h gives the processes.
#pragma once

#include <filesystem>
#include <optional>

#include "protocol/records/duty.h"

namespace cotime::monitor {

// Empty if no daemon has run there, its notes are lost, or this user may not look.
[[nodiscard]] std::optional<records::DutyReport> read_duty(const std::filesystem::path& folder);

[[nodiscard]] records::DutyReport report_of(const records::Duty& duty);

}  // namespace cotime::monitor
