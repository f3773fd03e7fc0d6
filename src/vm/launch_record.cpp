#include "vm/launch_record.h"

#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "platform/procfs.h"

namespace cotime::vm {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LaunchRecord, region, alias, guest, vouched, trouble, inode)

namespace {

namespace fs = std::filesystem;

fs::path record_path(const Places& places, const std::string& uuid) {
  return places.running() / (uuid + ".json");
}

}  // namespace

bool LaunchRecord::has_lost_region() const {
  struct stat facts{};
  if (::stat(region.c_str(), &facts) != 0) return errno != EACCES;
  return inode != 0 && facts.st_ino != inode;
}

void replace_text(const fs::path& file, const std::string& text) {
  fs::create_directories(file.parent_path());
  const fs::path draft = file.string() + ".new";
  if (!(std::ofstream{draft} << text << std::flush)) throw_errno("cannot write " + draft.string());
  fs::rename(draft, file);
}

void write_launch(const Places& places, const std::string& uuid, const LaunchRecord& record) {
  replace_text(record_path(places, uuid), nlohmann::json(record).dump());
}

void forget_launch(const Places& places, const std::string& uuid) { fs::remove(record_path(places, uuid)); }

std::optional<LaunchRecord> launch_of(const std::string& uuid, const Places& places) {
  std::ifstream file{record_path(places, uuid)};
  if (!file) return std::nullopt;
  return nlohmann::json::parse(file).get<LaunchRecord>();
}

std::vector<LaunchRecord> launches(const Places& places) {
  std::vector<LaunchRecord> records;
  for (const fs::path& entry : platform::entries_of(places.running())) {
    if (entry.extension() != ".json") continue;
    if (auto record = launch_of(entry.stem(), places)) records.push_back(std::move(*record));
  }
  return records;
}

}  // namespace cotime::vm
