#include "hypervisor/attached_vms.h"

#include "common/base/errors.h"
#include "hypervisor/definition.h"
#include "hypervisor/launch_record.h"
#include "hypervisor/machine_fit.h"
#include "hypervisor/own_arguments.h"
#include "hypervisor/pmem_room.h"
#include "hypervisor/qualification.h"
#include "hypervisor/region_files.h"
#include "protocol/regions/regions.h"

namespace cotime::vm {
namespace {

LaunchRecord launch_now(const Domain& domain, bool has_devices, const Places& places) {
  auto record = launch_of(domain.uuid, places);
  if (!record && !has_devices)
    return {.trouble = "it was attached after it started. Shut it down and start it"};
  if (!record) {
    return {.trouble =
                "cotime's hook did not see it start. Restart libvirtd, then shut the VM down and start it"};
  }
  if (!record->guest.empty() && record->has_lost_region()) {
    return {.trouble = "its region has been deleted or replaced. Shut it down and start it"};
  }
  if (!record->guest.empty() && !users_of(record->alias).empty() && users_of(record->region).empty())
    return {.trouble = "its device was plugged in again, and is blank. Shut it down and start it"};
  if (!has_devices)
    return {.region = record->region, .guest = record->guest, .trouble = "its device is unplugged"};
  return *record;
}

// Whether an agent has ever reported in this launch's region. Null if there is none that this user may read.
nlohmann::json agent_seen(const LaunchRecord& launch) try {
  using transport::GuestRegion;
  if (launch.guest.empty()) return nullptr;
  const auto region = regions::map_unchecked<GuestRegion>(launch.region, platform::Access::kRead);
  return region.as<GuestRegion>().report.checksum() != 0;
} catch (const std::runtime_error&) {
  return nullptr;
}

// What would end the VM, or spoil its next start. Its definition may have been edited since `attach`.
std::string hazard_of(const Domain& domain, const LaunchRecord& launch) try {
  if (!launch.watcher.empty() && !is_alive(launch.watcher))
    return "its watcher cotime-watch-qemu has ended, so it cannot be saved or migrated. Shut it down and "
           "start it";
  const Definition next(domain.next_xml);
  if (const auto devices = next.devices()) {
    require_fit(next, devices->carrier);
    require_sound_room(next);
    require_own_slot(next);
    require_tsc_as_attached(next);
  }
  if (domain.running || domain.saved) require_sound_room(Definition(domain.xml));
  return "";
} catch (const BadInput& error) {
  return error.what();
}

nlohmann::json or_null(const std::string& text) {
  return text.empty() ? nlohmann::json() : nlohmann::json(text);
}

}  // namespace

nlohmann::json attached_vms(Hypervisor& hypervisor, const Places& places) {
  auto rows = nlohmann::json::array();
  for (const Domain& domain : hypervisor.domains()) {
    const bool attached_now = Definition(domain.xml).devices().has_value();
    const Definition definition(attached_now ? domain.xml : domain.next_xml);
    const auto devices = definition.devices();
    if (!devices) continue;
    LaunchRecord launch = domain.running ? launch_now(domain, attached_now, places) : LaunchRecord{};
    if (domain.saved && !attached_now)
      launch.trouble = "it was attached after it was saved. Start it, shut it down and start it again";
    rows.push_back({{"name", domain.name},
                    {"uuid", domain.uuid},
                    {"running", domain.running},
                    {"carrier", name(devices->carrier)},
                    {"regions", definition.regions()},
                    {"may_change_epoch", definition.may_change_epoch()},
                    {"guest", or_null(launch.guest)},
                    {"vouched", launch.vouched},
                    {"trouble", or_null(launch.trouble)},
                    {"no_stated_rate", or_null(launch.vouched ? why_unstated(launch.rate, places) : "")},
                    {"agent_seen", agent_seen(launch)},
                    {"hazard", or_null(hazard_of(domain, launch))}});
  }
  return rows;
}

}  // namespace cotime::vm
