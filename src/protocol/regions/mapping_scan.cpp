#include "protocol/regions/mapping_scan.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "common/platform/procfs.h"
#include "protocol/regions/regions.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;
using platform::FileId;
using platform::id_of;

// An agent and QEMU each keep a descriptor. Only root can open a file that is merely mapped.
class RegionDescriptors {
 public:
  explicit RegionDescriptors(pid_t process) : process_(process) {}

  // By inode, since some file systems give /proc another device than they give stat().
  std::vector<fs::path> links_to(ino_t inode, const std::string& name) {
    if (name.find(kGuestPrefix) == std::string::npos) return {};
    if (!open_) open_ = list();
    std::vector<fs::path> links;
    for (auto [file, end] = open_->equal_range(inode); file != end; ++file) {
      if (file->second.name.native().starts_with(name)) links.push_back(file->second.link);
    }
    return links;
  }

 private:
  [[nodiscard]] std::multimap<ino_t, platform::OpenFile> list() const {
    std::multimap<ino_t, platform::OpenFile> files;
    for (const platform::OpenFile& open : platform::files_open_in(process_)) {
      if (open.name.native().find(kGuestPrefix) != std::string::npos)
        files.emplace(platform::cached_facts_of(open.link).st_ino, open);
    }
    return files;
  }

  pid_t process_;
  std::optional<std::multimap<ino_t, platform::OpenFile>> open_;
};

// The number that /proc gives the file system of that folder.
dev_t mounted_device(const fs::path& folder) {
  struct statx facts{};
  ::statx(AT_FDCWD, folder.c_str(), 0, STATX_MNT_ID, &facts);
  std::ifstream mounts{"/proc/self/mountinfo"};
  for (std::string line; std::getline(mounts, line);) {
    std::istringstream fields{line};
    std::uint64_t mount = 0;
    std::uint64_t parent = 0;
    if (fields >> mount >> parent && mount == facts.stx_mnt_id) return read_device(fields);
  }
  return id_of(folder).first;
}

}  // namespace

dev_t read_device(std::istream& fields) {
  unsigned device_major = 0;
  unsigned device_minor = 0;
  char colon = 0;
  fields >> device_major >> colon >> device_minor;
  return makedev(device_major, device_minor);
}

MappingScan::MappingScan(Sought sought, fs::path folder)
    : sought_(std::move(sought)),
      folder_(std::move(folder)),
      folder_facts_(platform::facts_of(folder_)),
      packaged_user_(packaged_user()) {
  fs::path mount = folder_;
  while (!fs::exists(mount)) mount = mount.parent_path();
  const dev_t device = id_of(mount).first;
  devices_ = {device, mounted_device(mount)};
  while (mount.has_relative_path() && id_of(mount.parent_path()).first == device) mount = mount.parent_path();
  // A file system may have been detached to make way for the present one.
  for (const fs::path& top : {fs::path{"/"}, mount}) {
    const auto add = [&](const fs::path& prefix, bool by_alias) {
      prefixes_.emplace("/" / prefix.lexically_relative(top),
                        Candidate{.by_alias = by_alias, .detached = top != "/"});
    };
    add(folder_ / kGuestPrefix, false);
    if (const auto alias = libvirt_alias(folder_ / kGuestPrefix)) add(*alias, true);
  }
}

std::vector<Candidate> MappingScan::aliases() const {
  if (!libvirt_alias(folder_ / kGuestPrefix)) return {};
  std::vector<fs::path> entries;
  if (sought_.guests) {
    for (const auto& alias : sought_.aliases) entries.push_back(alias.first);
    for (const std::string& guest : *sought_.guests)
      entries.push_back(libvirt_alias(folder_ / (std::string{kGuestPrefix} + guest)).value_or(""));
  } else {
    entries = platform::entries_of(folder_.parent_path());
  }
  std::vector<Candidate> found;
  for (const fs::path& entry : entries) {
    for (Candidate& candidate : candidates_of(entry)) {
      const struct stat facts = platform::cached_facts_of(entry, AT_SYMLINK_NOFOLLOW);
      candidate.id = id_of(facts);
      candidate.ways = {entry};
      if (S_ISREG(facts.st_mode) && may_own(facts.st_uid, candidate)) found.push_back(std::move(candidate));
    }
  }
  return found;
}

// One for each guest whose region a file of that name may be.
std::vector<Candidate> MappingScan::candidates_of(const std::string& name) const {
  std::vector<Candidate> candidates;
  for (auto [alias, end] = sought_.aliases.equal_range(name); alias != end; ++alias)
    candidates.push_back({.name = name, .guest = alias->second, .by_alias = true});
  if (!candidates.empty()) return candidates;
  for (const auto& [prefix, kind] : prefixes_) {
    if (!name.starts_with(prefix)) continue;
    const std::string guest = name.substr(prefix.size());
    if (is_guest_name(guest) && (!sought_.guests || sought_.guests->contains(guest)))
      candidates.push_back(
          {.name = name, .guest = guest, .by_alias = kind.by_alias, .detached = kind.detached});
  }
  return candidates;
}

std::vector<Candidate> MappingScan::mapped_by(pid_t process, const std::set<FileId>& present) const {
  std::vector<Candidate> mapped;
  // Any user can have thousands of mappings and descriptors, so each is looked at once.
  std::set<FileId> seen;
  RegionDescriptors descriptors{process};
  std::ifstream maps{platform::proc_folder(process) / "maps"};
  if (!maps && platform::is_closed_to_us(process)) return {{.holder = process, .unread = true}};
  for (std::string line; std::getline(maps, line);) {
    const std::size_t name = line.find('/');
    if (name == std::string::npos) continue;
    const bool shared = line[line.find(' ') + 4] == 's';
    if (!shared && line.find(kGuestPrefix, name) == std::string::npos) continue;
    std::istringstream fields{line};
    std::string range;
    std::string skipped;
    FileId id;
    id.first = read_device(fields >> range >> skipped >> skipped >> std::hex);
    fields >> std::dec >> id.second;
    const bool here = is_our_device(id.first);
    const auto is_it = [&](const FileId& file) { return file == id || (here && file.second == id.second); };
    if (!seen.insert(id).second || std::ranges::any_of(present, is_it)) continue;
    const std::string shown = line.substr(name, line.rfind(" (deleted)") - name);
    std::vector<Candidate> candidates = candidates_of(shown);
    const bool unnamed = candidates.empty() && shared && here;
    if (unnamed) candidates.push_back({.name = shown});
    if (candidates.empty()) continue;
    std::vector<fs::path> ways = descriptors.links_to(id.second, shown);
    ways.push_back(platform::proc_folder(process) / "map_files" / range);
    if (unnamed) ways.emplace_back(shown);
    const FileId examined = id_of(platform::cached_facts_of(ways.front()));
    for (Candidate& candidate : candidates) {
      candidate.id = examined.second == id.second ? examined : id;
      candidate.device = id.first;
      candidate.holder = process;
      candidate.ways = ways;
      mapped.push_back(std::move(candidate));
    }
  }
  std::erase_if(mapped, [this](const Candidate& candidate) { return is_a_strangers(candidate); });
  return mapped;
}

bool MappingScan::may_own(uid_t user, const Candidate& candidate) const {
  const bool anybody = folder_facts_.st_ino == 0 || (folder_facts_.st_mode & (S_IWGRP | S_IWOTH)) != 0;
  return user == 0 || user == ::geteuid() || user == folder_facts_.st_uid ||
         sought_.launched.contains(candidate.id) || (anybody && !candidate.by_alias) ||
         user == packaged_user_;
}

// The first way is through /proc, so no other file system is asked.
bool MappingScan::is_a_strangers(const Candidate& candidate) const {
  const struct stat facts = platform::cached_facts_of(candidate.ways.front());
  return facts.st_ino == candidate.id.second &&
         (!S_ISREG(facts.st_mode) || !may_own(facts.st_uid, candidate));
}

}  // namespace cotime::regions
