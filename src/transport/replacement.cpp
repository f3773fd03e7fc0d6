#include "transport/replacement.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <ranges>
#include <set>
#include <sstream>
#include <string>

#include "platform/file_facts.h"
#include "platform/owner_lock.h"
#include "platform/procfs.h"
#include "records/claim.h"
#include "transport/regions.h"
#include "transport/regrowth.h"

namespace cotime::transport {
namespace {

namespace fs = std::filesystem;

// Another file system may have the same inode.
using FileId = std::pair<dev_t, ino_t>;

FileId id_of(const fs::path& path) {
  const struct stat facts = platform::facts_of(path);
  return {facts.st_dev, facts.st_ino};
}

// True if an agent has ended the page of the region before this one, so that its readers need no marker.
bool is_followed(const fs::path& file) try {
  const platform::Mapping region = map_unchecked<GuestRegion>(file, platform::Access::kRead);
  const auto& claim = region.as<records::Claim>(records::kClaimOffset);
  // An agent of release 0.3.0 leaves no claim, and takes its readers along.
  return claim.took_over == region.inode() || (claim.page == 0 && platform::owner_of(file));
} catch (const std::runtime_error&) {
  return false;
}

pid_t owner(const fs::path& file) try {
  return platform::owner_of(file).value_or(0);
} catch (const std::system_error&) {
  return 0;
}

bool void_file(const fs::path& file, const fs::path& folder, const BeforeVoiding& before_voiding = {}) try {
  regrow_region(file, folder);
  const platform::Mapping mapping = map_unchecked<GuestRegion>(file, platform::Access::kWrite);
  if (before_voiding) before_voiding(mapping.as<GuestRegion>());
  void_region(mapping.as<GuestRegion>());
  return true;
} catch (const std::runtime_error&) {
  return false;
}

struct MappedFile {
  fs::path link;  // It opens the file, but only for root.
  std::string name;
};

// The files that a process maps under any of these names.
std::map<FileId, MappedFile> mapped_by(pid_t process, const std::set<std::string>& names) {
  std::map<FileId, MappedFile> files;
  std::ifstream maps{platform::proc_folder(process) / "maps"};
  for (std::string line; std::getline(maps, line);) {
    const std::size_t name = line.find('/');
    if (name == std::string::npos || !names.contains(line.substr(name))) continue;
    std::string range;
    std::string skipped;
    unsigned device_major = 0;
    unsigned device_minor = 0;
    char colon = 0;
    ino_t inode = 0;
    std::istringstream{line} >> range >> skipped >> skipped >> std::hex >> device_major >> colon >>
        device_minor >> std::dec >> inode;
    files[{makedev(device_major, device_minor), inode}] = {
        platform::proc_folder(process) / "map_files" / range,
        line.substr(name, line.rfind(" (deleted)") - name)};
  }
  return files;
}

// What /proc may call a file that had this name. If its file system has been detached to make way for the
// present one, that is its path from the mount point.
void add_names(std::set<std::string>& names, const fs::path& name) {
  const fs::path canonical = fs::weakly_canonical(fs::absolute(name));
  fs::path mount = canonical.parent_path();
  while (mount.has_relative_path() && id_of(mount.parent_path()).first == id_of(mount).first)
    mount = mount.parent_path();
  for (const std::string each : {canonical, "/" / canonical.lexically_relative(mount)})
    names.insert({each, each + " (deleted)"});
}

// A clone opens its own region by its original's alias, so no region that is still in the folder is earlier.
std::set<FileId> regions_in(const fs::path& folder) {
  std::set<FileId> present{FileId{}};
  for (const fs::path& file : platform::entries_of(folder)) {
    if (file.filename().string().starts_with(kGuestPrefix)) present.insert(id_of(file));
  }
  return present;
}

}  // namespace

void void_region(GuestRegion& region) {
  region.launch.write({});
  region.host_status.make_void();
}

bool remove_region(const fs::path& path) {
  void_file(path, path.parent_path());
  return fs::remove(path);
}

Predecessors void_predecessors(const fs::path& path, const std::vector<fs::path>& aliases,
                               const BeforeVoiding& before_voiding) {
  const std::set<FileId> present = regions_in(path.parent_path());
  std::set<FileId> voided;
  const auto void_once = [&](FileId id, const fs::path& file) {
    if (!present.contains(id) && !voided.contains(id) && void_file(file, path.parent_path(), before_voiding))
      voided.insert(id);
  };
  std::set<std::string> names;
  std::vector<fs::path> all = aliases;
  all.push_back(path);
  for (const fs::path& name : all) {
    add_names(names, name);
    if (!fs::is_symlink(name)) void_once(id_of(name), name);
  }

  std::map<pid_t, std::map<FileId, MappedFile>> holders;
  for (const pid_t pid : platform::all_processes()) {
    auto files = mapped_by(pid, names);
    std::erase_if(files, [&present](const auto& file) { return present.contains(file.first); });
    if (files.empty()) continue;
    // An agent and QEMU each keep a descriptor, which opens the file although it has no name.
    for (const auto& [descriptor, name] : platform::files_open_in(pid)) {
      if (names.contains(name) && files.contains(id_of(descriptor))) void_once(id_of(descriptor), descriptor);
    }
    holders.emplace(pid, std::move(files));
  }

  Predecessors found;
  holders.erase(owner(daemon_lock_path(path.parent_path())));  // It lets go of an old file by itself.
  for (auto& [pid, files] : holders) {
    for (const auto& [id, file] : files) void_once(id, file.link);
    std::erase_if(files, [&](const auto& file) {
      return !voided.contains(file.first) &&
             is_followed(path.parent_path() / fs::path{file.second.name}.filename());
    });
    if (files.empty()) continue;
    const bool reached = std::ranges::includes(voided, files | std::views::keys);
    (reached ? found.voided : found.unvoided).push_back(pid);
  }
  return found;
}

}  // namespace cotime::transport
