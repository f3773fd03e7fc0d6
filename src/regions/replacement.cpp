#include "regions/replacement.h"

#include "regions/allow_list.h"
#include "regions/regions.h"
#include "regions/repair.h"

namespace cotime::regions {
namespace {

std::optional<platform::Mapping> void_if_region(const std::filesystem::path& path) try {
  change_region(open_entry(path, platform::Access::kWrite), path, [&](transport::GuestRegion& region) {
    if (!settle_consent(path, region)) pass_on_consent(path);
    void_region(region);
  });
  return map_unchecked<transport::GuestRegion>(path, platform::Access::kRead);
} catch (const std::runtime_error&) {
  return std::nullopt;  // No reader has a bound from such a file.
}

// With no daemon to do that, it would pass for a lost one.
void strike_off(const platform::Mapping& region) try {
  const auto folder = region.path().parent_path();
  if (exists(daemon_lock_path(folder))) AllowList(folder).forget(region);
} catch (const std::runtime_error&) {
  return;
}

}  // namespace

void void_region(transport::GuestRegion& region) {
  region.launch.write({});
  region.host_status.make_void();
}

bool settle_consent(const std::filesystem::path& path, const transport::GuestRegion& region) {
  if (region.host_status.consented_timescale != 0) return false;
  // A region that is new, or was cut short, has had no agent to answer.
  if (std::error_code absent; region.report.checksum() != 0)
    std::filesystem::remove(consent_path(path), absent);
  return true;
}

bool remove_region(const std::filesystem::path& path) {
  const auto voided = void_if_region(path);
  const bool removed = remove_entry(path);
  if (voided) strike_off(*voided);
  return removed;
}

}  // namespace cotime::regions
