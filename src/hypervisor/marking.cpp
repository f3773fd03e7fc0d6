#include "hypervisor/marking.h"

#include "hypervisor/launch_record.h"
#include "protocol/records/claim.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/repair.h"

namespace cotime::vm {
namespace {

// No daemon has had a time to give it, and no agent has used it, so a date would tell nobody anything.
bool is_unused(const transport::GuestRegion& region) {
  const auto* const claim = reinterpret_cast<const records::Claim*>(
      reinterpret_cast<const std::byte*>(&region) + records::kClaimOffset);
  return region.host_status.timescale == 0 && claim->page == 0;
}

std::string why_undated(const records::HostStatus& host_status) {
  if (host_status.signal().held()) return "the host is being suspended, or its clock is not to be trusted";
  if (host_status.timescale == 0) return "no daemon has served this region. Start the daemon, and mark again";
  return "the host's reference cannot be read, or the region is being written over";
}

std::map<std::string, LaunchRecord> launches_meant(const std::filesystem::path& folder,
                                                   const std::optional<std::string>& name) {
  auto launches = launches_by_uuid({});
  std::erase_if(launches, [&](const auto& each) {
    const LaunchRecord& launch = each.second;
    std::error_code error;
    return launch.guest.empty() || (name && launch.guest != *name && launch.vm != *name) ||
           weakly_canonical(launch.region.parent_path(), error) != folder;
  });
  return launches;
}

}  // namespace

regions::Sought sought_guests(const std::filesystem::path& folder, const std::optional<std::string>& name) {
  regions::Sought sought{.folder = folder};
  std::set<std::string> guests;
  for (const auto& [uuid, launch] : launches_meant(folder, name)) {
    guests.insert(launch.guest);
    sought.aliases.emplace(launch.alias, launch.guest);
    sought.launched.insert(launch.file());
  }
  if (!name) return sought;
  if (guests.empty() || (regions::is_guest_name(*name) && exists(regions::guest_path(folder, *name)))) {
    static_cast<void>(regions::guest_path(folder, *name));  // It refuses a name that no guest can have.
    guests.insert(*name);
  }
  sought.guests = std::move(guests);
  return sought;
}

transport::Raised mark_region(records::HostStatus& host_status, const std::filesystem::path& folder) {
  regions::inherit_reference(host_status, host_status, folder);
  if (host_status.is_settable() && !regions::daemon_of(folder) && !regions::standby_of(folder))
    host_status.withdraw_time();
  return transport::raise_marker(host_status);
}

Marked mark_guests(const std::filesystem::path& folder, const std::optional<std::string>& name) {
  Marked marked;
  const auto raise = [&](const std::string& guest, transport::GuestRegion& region) -> std::string {
    const transport::Raised raised = mark_region(region.host_status, folder);
    marked.marks[guest] = raised.marks;
    if (raised.dated || is_unused(region)) return "";
    return "the marker has no date, so a jump of the counter will show: " + why_undated(region.host_status);
  };
  marked.outcome = regions::notify_guests(sought_guests(folder, name), raise);
  if (::geteuid() == 0) return marked;
  // Only root sees a VM's QEMU, but anybody may read its launch's record.
  for (const auto& [uuid, launch] : launches_meant(folder, name)) {
    if (launch.has_lost_region() && !marked.outcome.earlier_files.contains(launch.file()))
      marked.outcome.fail(kExitCheckFailed,
                          launch.guest + ": its VM's region has been deleted, and only root can reach it");
  }
  return marked;
}

}  // namespace cotime::vm
