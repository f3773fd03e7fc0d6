#include "regions/replacement.h"

#include "regions/regions.h"
#include "regions/repair.h"

namespace cotime::regions {
namespace {

void void_if_region(const std::filesystem::path& path) try {
  change_region(open_entry(path, platform::Access::kWrite), path, [&](transport::GuestRegion& region) {
    settle_consent(path, region);
    void_region(region);
  });
} catch (const std::runtime_error&) {
  return;  // No reader has a bound from such a file.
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
  void_if_region(path);
  return remove_entry(path);
}

}  // namespace cotime::regions
