#include "hypervisor/alias_lock.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "common/platform/machine.h"
#include "common/platform/scheduling.h"
#include "hypervisor/alias.h"
#include "hypervisor/launch_record.h"
#include "protocol/regions/entries.h"
#include "protocol/regions/folder_lock.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;

fs::path lock_path(const Places& places, const fs::path& alias) {
  return places.running() / (alias.filename().string() + ".lock");
}

bool try_lock(const Places& places, const fs::path& lock, const std::string& uuid, std::int64_t daemon) {
  const regions::FolderLock turn(places.running());
  if (turn.timed_out()) return false;
  std::string holder;
  std::string starter;
  if (std::ifstream{lock} >> holder >> starter && holder != uuid && is_alive(starter)) return false;
  replace_text(lock, fmt::format("{} {}\n", uuid, process_id(daemon)));
  return true;
}

}  // namespace

void lock_alias(const Places& places, const fs::path& alias, const std::string& uuid, std::int64_t daemon) {
  regions::create_folder(places.running());
  while (!try_lock(places, lock_path(places, alias), uuid, daemon))
    platform::sleep_for(std::chrono::milliseconds{20});
}

void unlock_alias(const Places& places, const fs::path& alias, const std::string& uuid,
                  const std::function<bool()>& confine) {
  if (platform::first_word_of(lock_path(places, alias)) != uuid) return;
  if (!confine || !confine()) clear_alias(alias);
  fs::remove(lock_path(places, alias));
}

void clear_unused_alias(const Places& places, const fs::path& alias) {
  const regions::FolderLock turn(places.running());
  const auto has_it = [&](const auto& launch) { return launch.second.alias == alias; };
  if (!turn.timed_out() && !fs::exists(lock_path(places, alias)) &&
      std::ranges::none_of(launches_by_uuid(places), has_it))
    clear_alias(alias);
}

}  // namespace cotime::vm
