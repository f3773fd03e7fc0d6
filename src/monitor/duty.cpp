#include "monitor/duty.h"

#include "common/base/kernel_clocks.h"
#include "protocol/regions/regions.h"

namespace cotime::monitor {

std::optional<records::DutyReport> read_duty(const std::filesystem::path& folder) try {
  constexpr auto kRead = platform::Access::kRead;
  const std::filesystem::path path = regions::notes_path(folder);
  const platform::Mapping head(regions::open_entry(path, kRead), path, kRead, sizeof(records::Duty));
  return report_of(head.as<records::Duty>());
} catch (const std::runtime_error&) {
  return std::nullopt;
}

records::DutyReport report_of(const records::Duty& duty) {
  return duty.report([] { return read_clock(CLOCK_MONOTONIC_RAW); });
}

}  // namespace cotime::monitor
