#include "vm/sought_guests.h"

#include "regions/regions.h"

namespace cotime::vm {

SoughtGuests::SoughtGuests(const std::filesystem::path& folder, const std::optional<std::string>& name)
    : sought_{.folder = folder} {
  std::set<std::string> guests;
  for (LaunchRecord& launch : vm::launches()) {
    if (launch.guest.empty() || (name && launch.guest != *name && launch.vm != *name)) continue;
    if (std::error_code error; weakly_canonical(launch.region.parent_path(), error) != folder) continue;
    guests.insert(launch.guest);
    sought_.aliases.emplace(launch.alias, launch.guest);
    sought_.launched.insert(launch.file());
    launches_.push_back(std::move(launch));
  }
  if (!name) return;
  if (guests.empty() || (regions::is_guest_name(*name) && exists(regions::guest_path(folder, *name)))) {
    static_cast<void>(regions::guest_path(folder, *name));  // It refuses a name that no guest can have.
    guests.insert(*name);
  }
  sought_.guests = std::move(guests);
}

}  // namespace cotime::vm
