#include "daemon/reference/sleep_hook.h"

#include <algorithm>
#include <set>

#include "common/base/errors.h"
#include "common/platform/held_folder.h"
#include "common/platform/instances.h"
#include "common/platform/lost_pages.h"
#include "common/platform/machine_watch.h"
#include "hypervisor/marking.h"
#include "protocol/regions/regions.h"

namespace cotime::host {
namespace {

int hold_each(const std::filesystem::path& regions, void (records::HostStatus::*how)()) {
  const auto hold = [how](const std::string& /*guest*/, transport::GuestRegion& region) {
    (region.host_status.*how)();
    return std::string{};
  };
  platform::survive_lost_pages();
  return regions::notify_guests(vm::sought_guests(platform::honest_path(regions), {}), hold)
      .report("cotime-host");
}

}  // namespace

int hold_alarms(const std::filesystem::path& regions) {
  return hold_each(regions, &records::HostStatus::hold_alarm);
}

int mark_guests(const std::filesystem::path& regions) {
  platform::survive_lost_pages();
  return vm::mark_guests(platform::honest_path(regions), {}).outcome.report("cotime-host");
}

int run_sleep_hook(bool before, const std::filesystem::path& regions, const std::filesystem::path& settings) {
  int worst = kExitFine;
  const auto attempt = [&worst](const auto& step) {
    worst = std::max(worst, exit_code_of("cotime-host", step));
  };
  const auto tell = [&](const std::filesystem::path& folder) {
    attempt([&] {
      regions::require_honest_path(folder);
      if (!before) regions::remove_entry(suspend_notice(folder));
      if (before && std::filesystem::is_directory(folder))
        platform::in_held_folder(suspend_notice(folder), platform::announce_suspend);
      return kExitFine;
    });
    if (before) attempt([&] { return hold_each(folder, &records::HostStatus::hold_warning); });
  };
  tell(regions);
  std::set told{regions::daemon_lock_path(std::filesystem::absolute(regions)).lexically_normal()};
  for (const auto& files : platform::files_of_instances("cotime-host", settings, regions::packaged_user())) {
    for (const std::filesystem::path& file : files) {
      if (file == regions::daemon_lock_path(file.parent_path()) && told.insert(file).second)
        tell(file.parent_path());
    }
  }
  return worst;
}

}  // namespace cotime::host
