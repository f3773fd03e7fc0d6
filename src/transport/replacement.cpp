#include "transport/replacement.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <string>

#include "platform/owner_lock.h"
#include "platform/procfs.h"
#include "transport/regions.h"

namespace cotime::transport {
namespace {

namespace fs = std::filesystem;

ino_t inode_of(const fs::path& path) {
  struct stat facts{};
  return ::stat(path.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

pid_t owner(const fs::path& file) try {
  return platform::owner_of(file).value_or(0);
} catch (const std::system_error&) {
  return 0;
}

bool void_file(const fs::path& file, const BeforeVoiding& before_voiding = {}) try {
  const platform::Mapping mapping = map_unchecked<GuestRegion>(file, platform::Access::kWrite);
  if (before_voiding) before_voiding(mapping.as<GuestRegion>());
  void_region(mapping.as<GuestRegion>());
  return true;
} catch (const std::runtime_error&) {
  return false;
}

// The inodes that a process maps under any of these names.
std::set<ino_t> mapped_by(pid_t process, const std::set<std::string>& names) {
  std::set<ino_t> inodes;
  std::ifstream maps{platform::proc_folder(process) / "maps"};
  for (std::string line; std::getline(maps, line);) {
    const std::size_t name = line.find('/');
    if (name == std::string::npos || !names.contains(line.substr(name))) continue;
    std::string skipped;
    ino_t inode = 0;
    std::istringstream{line} >> skipped >> skipped >> skipped >> skipped >> inode;
    inodes.insert(inode);
  }
  return inodes;
}

}  // namespace

void void_region(GuestRegion& region) {
  region.launch.write({});
  region.host_status.make_void();
}

bool remove_region(const fs::path& path) {
  void_file(path);
  return fs::remove(path);
}

Predecessors void_predecessors(const fs::path& path, const std::vector<fs::path>& aliases,
                               const BeforeVoiding& before_voiding) {
  // A clone opens its own region by its original's alias, so no region that is still in the folder is
  // earlier.
  std::set<ino_t> present{0};
  for (const fs::path& file : platform::entries_of(path.parent_path())) {
    if (file.filename().string().starts_with(kGuestPrefix)) present.insert(inode_of(file));
  }
  std::set<ino_t> voided;
  std::set<std::string> names;
  std::vector<fs::path> all = aliases;
  all.push_back(path);
  for (const fs::path& name : all) {
    const std::string canonical = fs::weakly_canonical(fs::absolute(name));
    names.insert({canonical, canonical + " (deleted)"});
    if (const ino_t inode = inode_of(name);
        !present.contains(inode) && !fs::is_symlink(name) && void_file(name, before_voiding))
      voided.insert(inode);
  }

  std::map<pid_t, std::set<ino_t>> holders;
  for (const pid_t pid : platform::all_processes()) {
    std::set<ino_t> inodes = mapped_by(pid, names);
    std::erase_if(inodes, [&present](ino_t inode) { return present.contains(inode); });
    if (inodes.empty()) continue;
    // An agent and QEMU each keep a descriptor, which opens the file although it has no name.
    for (const auto& [descriptor, name] : platform::files_open_in(pid)) {
      if (!names.contains(name)) continue;
      const ino_t inode = inode_of(descriptor);
      if (inodes.contains(inode) && !voided.contains(inode) && void_file(descriptor, before_voiding))
        voided.insert(inode);
    }
    holders.emplace(pid, std::move(inodes));
  }

  Predecessors found;
  // The daemon lets go of an old file by itself. So do the readers of an agent that has taken the new one.
  holders.erase(owner(daemon_lock_path(path.parent_path())));
  const bool followed = owner(path) != 0;
  for (const auto& [pid, inodes] : holders) {
    if (std::ranges::includes(voided, inodes)) {
      found.voided.push_back(pid);
    } else if (!followed) {
      found.unvoided.push_back(pid);
    }
  }
  return found;
}

}  // namespace cotime::transport
