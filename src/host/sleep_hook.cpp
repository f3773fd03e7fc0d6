#include "host/sleep_hook.h"

#include <algorithm>

#include "base/errors.h"
#include "platform/lost_pages.h"
#include "platform/machine_watch.h"
#include "transport/entries.h"
#include "transport/telling.h"

namespace cotime::host {

int hold_alarms(const std::filesystem::path& regions) {
  platform::survive_lost_pages();
  const auto hold = [](const std::string& /*guest*/, transport::GuestRegion& region) {
    region.host_status.hold_alarm();
    return std::string{};
  };
  return transport::tell_guests({.folder = regions}, hold).report("cotime-host");
}

int before_suspend(const std::filesystem::path& regions) {
  transport::require_honest_path(regions);
  const int announced = exit_code_of("cotime-host", [&] {
    if (std::filesystem::is_directory(regions)) platform::announce_suspend(suspend_notice(regions));
    return kExitFine;
  });
  return std::max(announced, hold_alarms(regions));
}

}  // namespace cotime::host
