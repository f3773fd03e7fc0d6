#include "host/sleep_hook.h"

#include "base/errors.h"
#include "platform/machine_watch.h"
#include "transport/regions.h"

namespace cotime::host {

void hold_alarms(const std::filesystem::path& regions) {
  using transport::GuestRegion;
  if (!std::filesystem::is_directory(regions)) return;
  for (const std::string& name : transport::guest_names(regions)) {
    // One guest's ruined file must not keep the others from being told.
    exit_code_of("cotime-host", [&] {
      const auto path = transport::guest_path(regions, name);
      transport::map_unchecked<GuestRegion>(path, platform::Access::kWrite)
          .as<GuestRegion>()
          .host_status.hold_alarm();
      return kExitFine;
    });
  }
}

void before_suspend(const std::filesystem::path& regions) {
  if (!std::filesystem::is_directory(regions)) return;
  platform::announce_suspend(suspend_notice(regions));
  hold_alarms(regions);
}

}  // namespace cotime::host
