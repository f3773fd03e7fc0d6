#include "protocol/regions/ownership.h"

#include <fmt/format.h>

#include "common/platform/file_facts.h"
#include "common/platform/owner_lock.h"
#include "protocol/regions/regions.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;

// An owner of a file that has since been replaced does not count, so the name has the inode.
fs::path stand_in_for(const fs::path& path) {
  return path.parent_path() / fmt::format(".owner-{}", platform::facts_of(path).st_ino);
}

std::optional<pid_t> holder_of(const fs::path& path) try {
  if (std::error_code error; !fs::is_regular_file(fs::symlink_status(path, error))) return std::nullopt;
  return platform::owner_of(open_entry(path, platform::Access::kRead), path);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return std::nullopt;
}

std::optional<pid_t> known_owner_of(const fs::path& path) try {
  return owner_of_entry(path);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

// Each claimant locks one file and then looks at the other, so two cannot both miss each other.
platform::Descriptor own_entry(const fs::path& path, std::string_view role) {
  platform::Descriptor file = open_entry(path, platform::Access::kWrite);
  platform::Descriptor lock;
  fs::path other = stand_in_for(path);
  try {
    lock = platform::lock_as_owner(std::move(file), path, role);
  } catch (const std::system_error&) {
    throw;
  } catch (const std::runtime_error&) {
    if (holder_of(path)) throw;
    create_entry(other, {}, 0, 0600);
    lock = platform::lock_as_owner(open_entry(other, platform::Access::kWrite), other, role);
    other = path;
  }
  if (const auto rival = holder_of(other))
    throw std::runtime_error(fmt::format("{} is owned by another {}, pid {}", path.string(), role, *rival));
  return lock;
}

std::optional<pid_t> owner_of_entry(const fs::path& path) {
  const auto owner = holder_of(path);
  return owner ? owner : holder_of(stand_in_for(path));
}

std::optional<pid_t> daemon_of(const fs::path& folder) { return known_owner_of(daemon_lock_path(folder)); }

std::optional<pid_t> standby_of(const fs::path& folder) { return known_owner_of(notes_path(folder)); }

}  // namespace cotime::regions
