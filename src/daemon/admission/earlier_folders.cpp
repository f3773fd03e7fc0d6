#include "daemon/admission/earlier_folders.h"

#include <sstream>

#include "common/platform/held_folder.h"
#include "common/platform/machine.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "storage/store/database.h"

namespace cotime::host {

// The file has the boot's id, and then one folder a line.
Folders swap_folder_list(const std::filesystem::path& state, const std::filesystem::path& regions) {
  constexpr std::size_t kLongestList = 1 << 16;
  const std::filesystem::path file = state / "last-regions";
  Folders earlier;
  try {
    const std::filesystem::path present = platform::honest_path(regions);
    std::string list = platform::boot_id() + '\n' + present.string() + '\n';
    std::istringstream last(exists(file) ? platform::read_in_held_folder(file, kLongestList) : "");
    std::string line;
    const bool is_of_this_boot = std::getline(last, line) && line == platform::boot_id();
    while (is_of_this_boot && std::getline(last, line)) {
      if (line == present || guests_left_in({line}).empty()) continue;
      earlier.emplace_back(line);
      list += line + '\n';
    }
    store::create_durable_folder(state);
    if (list != last.str()) platform::write_in_held_folder(file, list);
  } catch (const std::runtime_error&) {
    return earlier;  // The calibration store says what is wrong with the disk.
  }
  return earlier;
}

std::set<std::string> guests_left_in(const Folders& folders) {
  std::set<std::string> guests;
  for (const std::filesystem::path& folder : folders) {
    try {
      if (regions::daemon_of(folder)) continue;
      for (const std::string& guest : regions::guest_names(folder)) guests.insert(guest);
    } catch (const std::runtime_error&) {
      continue;  // It has been removed.
    }
  }
  return guests;
}

}  // namespace cotime::host
