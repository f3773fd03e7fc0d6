#include "protocol/regions/replacement.h"

#include "common/base/random.h"
#include "protocol/records/claim.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/repair.h"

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

transport::HostConsent give_consent(const platform::Mapping& region, std::uint64_t epoch) {
  auto& guest = region.as<transport::GuestRegion>();
  const transport::HostConsent consent{random_word(), region.as<records::Claim>(records::kClaimOffset).boot,
                                       epoch};
  guest.consent.write(consent);
  guest.host_status.consented_timescale = guest.host_status.timescale.load();
  return consent;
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
