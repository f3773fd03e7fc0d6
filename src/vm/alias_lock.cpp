#include "vm/alias_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>

#include "platform/descriptor.h"
#include "platform/machine.h"
#include "platform/scheduling.h"
#include "vm/launch_record.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;

fs::path lock_path(const Places& places, const fs::path& alias) {
  return places.running() / (alias.filename().string() + ".lock");
}

bool try_lock(const Places& places, const fs::path& lock, const std::string& uuid, std::int64_t daemon) {
  const auto folder = platform::Descriptor::open(places.running(), O_RDONLY | O_DIRECTORY);
  ::flock(folder.get(), LOCK_EX);
  std::string holder;
  std::string starter;
  if (std::ifstream{lock} >> holder >> starter && holder != uuid && fs::exists("/proc/" + starter))
    return false;
  replace_text(lock, fmt::format("{} {}\n", uuid, daemon));
  return true;
}

}  // namespace

void lock_alias(const Places& places, const fs::path& alias, const std::string& uuid, std::int64_t daemon) {
  fs::create_directories(places.running());
  while (!try_lock(places, lock_path(places, alias), uuid, daemon))
    platform::sleep_for(std::chrono::milliseconds{20});
}

void unlock_alias(const Places& places, const fs::path& alias, const std::string& uuid) {
  if (platform::first_word_of(lock_path(places, alias)) != uuid) return;
  fs::remove(alias);
  fs::remove(lock_path(places, alias));
}

}  // namespace cotime::vm
