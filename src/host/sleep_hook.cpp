#include "host/sleep_hook.h"

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "platform/machine_watch.h"
#include "platform/owner_lock.h"
#include "platform/process.h"
#include "transport/regions.h"

namespace cotime::host {
namespace {

using transport::GuestRegion;

constexpr Nanos kGlance = std::chrono::milliseconds{10};
constexpr Nanos kPatience = std::chrono::seconds{2};

// One guest's ruined file must not keep the others from being told.
std::vector<platform::Mapping> regions_in(const std::filesystem::path& folder) {
  std::vector<platform::Mapping> regions;
  if (!std::filesystem::is_directory(folder)) return regions;
  for (const std::string& name : transport::guest_names(folder)) {
    exit_code_of("cotime-host", [&] {
      regions.push_back(transport::map_unchecked<GuestRegion>(transport::guest_path(folder, name),
                                                              platform::Access::kWrite));
      return kExitFine;
    });
  }
  return regions;
}

bool is_served(const platform::Mapping& region) {
  const auto host = region.as<GuestRegion>().host.read();
  return host && host->reference == records::ReferenceState::kFine;
}

}  // namespace

void alarm_all(const std::filesystem::path& regions) {
  for (const platform::Mapping& region : regions_in(regions)) region.as<GuestRegion>().notice.raise_alarm();
}

void before_suspend(const std::filesystem::path& regions) {
  if (!std::filesystem::is_directory(regions)) return;
  platform::announce_suspend(suspend_notice(regions));
  // An alarm would be of no use while the daemon still answers, since guests would be SYNCED again at once.
  const auto lock = transport::daemon_lock_path(regions);
  const auto guests = regions_in(regions);
  for (Nanos waited{}; waited < kPatience && std::filesystem::exists(lock) && platform::owner_of(lock) &&
                       std::ranges::any_of(guests, is_served);
       waited += kGlance)
    platform::sleep_for(kGlance);
  alarm_all(regions);
}

}  // namespace cotime::host
