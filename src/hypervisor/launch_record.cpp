#include "hypervisor/launch_record.h"

#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "common/platform/procfs.h"
#include "common/platform/whole_file.h"
#include "protocol/regions/entries.h"
#include "protocol/regions/regions.h"

namespace cotime::vm {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LaunchRecord, region, alias, guest, vouched, trouble, inode,
                                                device, vm, starter, ran, rate, watcher)

namespace {

namespace fs = std::filesystem;

fs::path record_path(const Places& places, const std::string& uuid) {
  return places.running() / (uuid + ".json");
}

}  // namespace

bool LaunchRecord::has_lost_region() const {
  struct stat facts{};
  if (::stat(region.c_str(), &facts) != 0) return errno != EACCES;
  return (inode != 0 && facts.st_ino != inode) || (device != 0 && facts.st_dev != device);
}

void replace_text(const fs::path& file, const std::string& text) {
  regions::create_folder(file.parent_path());
  platform::replace_file(file, text, 0644);
}

void write_launch(const Places& places, const std::string& uuid, const LaunchRecord& record) {
  replace_text(record_path(places, uuid),
               nlohmann::json(record).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void forget_launch(const Places& places, const std::string& uuid) { fs::remove(record_path(places, uuid)); }

std::optional<LaunchRecord> launch_of(const std::string& uuid, const Places& places) try {
  return nlohmann::json::parse(std::ifstream{record_path(places, uuid)}).get<LaunchRecord>();
} catch (const std::exception&) {
  return std::nullopt;
}

std::map<std::string, LaunchRecord> launches_by_uuid(const Places& places) {
  std::map<std::string, LaunchRecord> records;
  for (const fs::path& entry : platform::entries_of(places.running())) {
    if (entry.extension() != ".json") continue;
    if (auto record = launch_of(entry.stem(), places)) records.emplace(entry.stem(), std::move(*record));
  }
  return records;
}

// At a VM's end the hook deletes its record first, and then its region. So the record is read once more.
std::set<std::string> launched_without_region(const std::filesystem::path& regions) {
  std::set<std::string> names;
  for (const auto& [uuid, launch] : launches_by_uuid({})) {
    std::error_code no_folder;
    // One with no guest's name is still being launched, or runs with a blank device.
    if ((launch.guest.empty() && !launch.ran) || !launch.has_lost_region() ||
        !std::filesystem::equivalent(launch.region.parent_path(), regions, no_folder))
      continue;
    const std::string file = launch.region.filename();
    if (const auto again = launch_of(uuid);
        again && again->file() == launch.file() && file.starts_with(regions::kGuestPrefix))
      names.insert(file.substr(regions::kGuestPrefix.size()));
  }
  return names;
}

std::string process_id(std::int64_t pid) {
  std::string line;
  std::getline(std::ifstream{platform::proc_folder(static_cast<pid_t>(pid)) / "stat"}, line);
  const std::size_t name_ends = line.rfind(") ");
  if (name_ends == std::string::npos || line[name_ends + 2] == 'Z') return "";
  std::istringstream fields{line.substr(name_ends + 2)};
  constexpr int kStartTimeField = 20;
  std::string start_time;
  for (int field = 0; field < kStartTimeField; ++field) fields >> start_time;
  return std::to_string(pid) + "@" + start_time;
}

bool is_alive(const std::string& id) {
  return !id.empty() && process_id(std::strtol(id.c_str(), nullptr, 10)) == id;
}

}  // namespace cotime::vm
