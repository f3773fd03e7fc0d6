#include "transport/predecessors.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "platform/procfs.h"
#include "transport/identity.h"
#include "transport/ownership.h"
#include "transport/regions.h"

namespace cotime::transport {
namespace {

namespace fs = std::filesystem;
using platform::Descriptor;
using platform::FileId;
using platform::id_of;

// A file, as a process maps it or as a folder lists it.
struct Sighting {
  FileId id;
  fs::path name;
  std::string guest;
  bool by_alias = false;
  bool detached = false;  // Its file system is mounted nowhere, so its name is a path from the top of that.
  pid_t holder = 0;
  std::vector<fs::path> ways;  // Each may open it.
};

dev_t read_device(std::istream& fields) {
  unsigned device_major = 0;
  unsigned device_minor = 0;
  char colon = 0;
  fields >> device_major >> colon >> device_minor;
  return makedev(device_major, device_minor);
}

bool shares_our_mounts(pid_t process) {
  std::error_code gone;
  return fs::read_symlink(platform::proc_folder(process) / "ns/mnt", gone) ==
         fs::read_symlink("/proc/self/ns/mnt", gone);
}

// Whether that file system is mounted at the folder or above it, even if other mounts cover it.
bool lies_under(const fs::path& folder, dev_t wanted, bool only_memory) {
  std::ifstream mounts{"/proc/self/mountinfo"};
  for (std::string line; std::getline(mounts, line);) {
    std::istringstream fields{line};
    std::string skipped;
    std::string place;
    const dev_t device = read_device(fields >> skipped >> skipped);
    fields >> skipped >> place;
    if (device == wanted && (folder / "").string().starts_with((fs::path{place} / "").string()) &&
        (!only_memory || line.find(" - tmpfs ") != std::string::npos))
      return true;
  }
  return false;
}

// By inode, since some file systems give /proc another device than they give stat().
std::multimap<ino_t, fs::path> regions_open_in(pid_t process) {
  std::multimap<ino_t, fs::path> links;
  for (const platform::OpenFile& open : platform::files_open_in(process)) {
    if (open.name.native().find(kGuestPrefix) != std::string::npos)
      links.emplace(platform::cached_facts_of(open.link).st_ino, open.link);
  }
  return links;
}

class Search {
 public:
  Search(const Sought& sought, const Reach& reach)
      : sought_(sought),
        reach_(reach),
        folder_(fs::weakly_canonical(fs::absolute(sought.folder) / "entry").parent_path()),
        folder_facts_(platform::facts_of(folder_)),
        daemon_(daemon_of(folder_).value_or(0)) {
    list_present();
    fs::path mount = folder_;
    while (!fs::exists(mount)) mount = mount.parent_path();
    device_ = id_of(mount).first;
    while (mount.has_relative_path() && id_of(mount.parent_path()).first == device_)
      mount = mount.parent_path();
    // A file system may have been detached to make way for the present one.
    for (const fs::path& top : {fs::path{"/"}, mount}) {
      const auto add = [&](const fs::path& prefix, bool by_alias) {
        prefixes_.emplace("/" / prefix.lexically_relative(top),
                          Sighting{.by_alias = by_alias, .detached = top != "/"});
      };
      add(folder_ / kGuestPrefix, false);
      if (const auto alias = libvirt_alias(folder_ / kGuestPrefix)) add(*alias, true);
    }
  }

  std::vector<Predecessor> run() {
    if (libvirt_alias(folder_ / kGuestPrefix)) {
      for (const fs::path& entry : platform::entries_of(folder_.parent_path())) {
        for (Sighting& sighting : sightings_of(entry)) {
          sighting.id = id_of(platform::cached_facts_of(entry, AT_SYMLINK_NOFOLLOW));
          sighting.ways = {entry};
          examine(sighting);
        }
      }
    }
    for (const pid_t process : platform::all_processes()) {
      if (process == daemon_) continue;
      for (const Sighting& sighting : mapped_by(process)) {
        if (sighting.guest.empty()) {
          examine_if_moved(sighting);
        } else {
          examine(sighting);
        }
      }
    }
    return std::move(found_);
  }

 private:
  // A clone opens its own region by its original's alias, so no region that is in the folder is earlier.
  void list_present() {
    for (const fs::path& file : platform::entries_of(folder_)) {
      if (file.filename().string().starts_with(kGuestPrefix))
        present_.insert(id_of(platform::cached_facts_of(file, AT_SYMLINK_NOFOLLOW)));
    }
  }

  // One for each guest whose region a file of that name may be.
  [[nodiscard]] std::vector<Sighting> sightings_of(const std::string& name) const {
    std::vector<Sighting> sightings;
    for (auto [alias, end] = sought_.aliases.equal_range(name); alias != end; ++alias)
      sightings.push_back({.name = name, .guest = alias->second, .by_alias = true});
    if (!sightings.empty()) return sightings;
    for (const auto& [prefix, kind] : prefixes_) {
      if (!name.starts_with(prefix)) continue;
      const std::string guest = name.substr(prefix.size());
      if (is_guest_name(guest) && (!sought_.guests || sought_.guests->contains(guest)))
        sightings.push_back(
            {.name = name, .guest = guest, .by_alias = kind.by_alias, .detached = kind.detached});
    }
    return sightings;
  }

  // Those with no guest have no region's name, but are shared memory on the folder's file system.
  [[nodiscard]] std::vector<Sighting> mapped_by(pid_t process) const {
    std::vector<Sighting> mapped;
    // Any user can have thousands of mappings and descriptors, so each is looked at once.
    std::set<FileId> seen;
    std::optional<std::multimap<ino_t, fs::path>> descriptors;
    std::ifstream maps{platform::proc_folder(process) / "maps"};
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
      if (present_.contains(id) || !seen.insert(id).second) continue;
      const std::string shown = line.substr(name, line.rfind(" (deleted)") - name);
      const fs::path mapping = platform::proc_folder(process) / "map_files" / range;
      std::vector<Sighting> named = sightings_of(shown);
      if (named.empty() && shared && id.first == device_)
        mapped.push_back({.id = id, .name = shown, .holder = process, .ways = {mapping, shown}});
      for (Sighting& sighting : named) {
        sighting.id = id;
        sighting.holder = process;
        // An agent and QEMU each keep a descriptor. Only root can open a file that is merely mapped.
        if (!descriptors) descriptors = regions_open_in(process);
        for (auto [open, end] = descriptors->equal_range(id.second); open != end; ++open) {
          if (std::error_code closed;
              fs::read_symlink(open->second, closed).native().starts_with(sighting.name.native()))
            sighting.ways.push_back(open->second);
        }
        sighting.ways.push_back(mapping);
        mapped.push_back(std::move(sighting));
      }
    }
    return mapped;
  }

  [[nodiscard]] static bool has_its_name(const Sighting& sighting) {
    return id_of(platform::cached_facts_of(sighting.name, AT_SYMLINK_NOFOLLOW)) == sighting.id;
  }

  // Whether the name means here what it means to the holder. `linked`: the file is known to have some name.
  [[nodiscard]] bool is_from_here(const Sighting& sighting, bool linked) const {
    if (sought_.launched.contains(sighting.id) || has_its_name(sighting)) return true;
    const dev_t device = sighting.id.first;
    // Even a process of ours may have been lent a container's region.
    if (shares_our_mounts(sighting.holder))
      return sighting.detached || device == device_ || lies_under(folder_, device, false);
    // A container's own folder may be any folder of ours, and the whole container may be on our disk.
    return device == device_ ? !linked : lies_under(folder_, device, true);
  }

  // Whether that user can have made a file under that name, and not only in /dev/shm, where anybody can.
  [[nodiscard]] bool may_own(uid_t user, const Sighting& sighting) const {
    const bool anybody = folder_facts_.st_ino == 0 || (folder_facts_.st_mode & (S_IWGRP | S_IWOTH)) != 0;
    return user == 0 || user == ::geteuid() || user == folder_facts_.st_uid ||
           sought_.launched.contains(sighting.id) || (anybody && !sighting.by_alias) ||
           user == packaged_user();
  }

  void examine(const Sighting& sighting) {
    if (!present_.contains(sighting.id)) list_present();  // It may have been made since the search began.
    if (present_.contains(sighting.id)) return;
    auto known = std::ranges::find(found_, sighting.id, &Predecessor::id);
    if (known == found_.end() || !known->reached) {
      const std::optional<bool> reached = try_to_reach(sighting);
      if (!reached) return;
      if (known == found_.end()) known = found_.insert(known, {.guest = sighting.guest, .id = sighting.id});
      known->reached = *reached;
    }
    if (sighting.holder != 0 && std::ranges::count(known->holders, sighting.holder) == 0)
      known->holders.push_back(sighting.holder);
  }

  // The region or its folder may have been renamed, which only its header can show.
  void examine_if_moved(Sighting sighting) try {
    for (const fs::path& way : sighting.ways) {
      const Descriptor place{::open(way.c_str(), O_PATH | O_CLOEXEC)};
      if (place.get() < 0) continue;
      const fs::path itself = platform::path_of(place);
      const struct stat facts = platform::cached_facts_of(itself);
      if (id_of(facts) != sighting.id || !S_ISREG(facts.st_mode) || !may_own(facts.st_uid, sighting)) return;
      const auto home = home_file_in(Descriptor::open(itself, O_RDONLY | O_NONBLOCK), folder_identity_);
      if (!home || !shares_our_mounts(sighting.holder)) return;
      // A container's daemon may know its own folder by our folder's path.
      if (daemon_of(sighting.name.parent_path()).value_or(daemon_) != daemon_) return;
      sighting.guest = guest_at_home(*home, sighting.name.filename());
      sighting.ways = {itself};
      if (!sighting.guest.empty()) examine(sighting);
      return;
    }
  } catch (const std::system_error&) {
    return;  // It is another user's.
  }

  // Empty if that guest is not sought. One whose name is lost goes by its file's.
  [[nodiscard]] std::string guest_at_home(std::uint64_t home_file, std::string file) const {
    const auto is_home = [home_file](const std::string& guest) {
      return identity_of(std::string{kGuestPrefix} + guest) == home_file;
    };
    if (sought_.guests) {
      const auto guest = std::ranges::find_if(*sought_.guests, is_home);
      return guest == sought_.guests->end() ? "" : *guest;
    }
    for (const fs::path& entry : platform::entries_of(folder_)) {
      if (identity_of(entry.filename().native()) == home_file) file = entry.filename();
    }
    if (file.starts_with(kGuestPrefix)) file.erase(0, kGuestPrefix.size());
    return is_guest_name(file) ? file : "unnamed";
  }

  // Empty if the file is no region of this folder's, or its holder has let go of it.
  [[nodiscard]] std::optional<bool> try_to_reach(const Sighting& sighting) const {
    bool forbidden = false;
    for (const fs::path& way : sighting.ways) {
      const Descriptor place{
          ::open(way.c_str(), O_PATH | O_CLOEXEC | (sighting.holder == 0 ? O_NOFOLLOW : 0))};
      if (place.get() < 0) {
        forbidden = errno == EPERM || errno == EACCES;
        continue;
      }
      const fs::path itself = platform::path_of(place);
      const struct stat facts = platform::cached_facts_of(itself);
      // Some file systems give /proc another device than they give stat().
      if (facts.st_ino != sighting.id.second) continue;
      if (!S_ISREG(facts.st_mode) || !may_own(facts.st_uid, sighting) ||
          !is_from_here(sighting, facts.st_nlink > 0))
        return std::nullopt;
      return reach_if_region(sighting, itself, facts.st_nlink == 0 || has_its_name(sighting));
    }
    const bool judged = sighting.by_alias && has_its_name(sighting);
    return forbidden && !judged && is_from_here(sighting, false) ? std::optional{false} : std::nullopt;
  }

  // A name that may be a lie proves nothing, so such a file must have a region's header.
  [[nodiscard]] std::optional<bool> reach_if_region(const Sighting& sighting, const fs::path& file,
                                                    bool name_is_true) const try {
    const auto read_only = Descriptor::open(file, O_RDONLY | O_NONBLOCK);
    if (name_is_true ? is_guest_region(read_only) : has_magic<GuestRegion>(read_only)) {
      reach_(sighting.guest, Descriptor::open(file, O_RDWR | O_NONBLOCK));
      return true;
    }
    // A QEMU that finds no alias makes a file of zeros, which was never a region.
    return name_is_true && !sighting.by_alias ? std::optional{false} : std::nullopt;
  } catch (const std::runtime_error&) {
    return false;
  }

  const Sought& sought_;
  const Reach& reach_;
  fs::path folder_;
  struct stat folder_facts_;
  std::uint64_t folder_identity_ = identity_of_folder(folder_);
  pid_t daemon_;
  dev_t device_ = 0;
  std::map<std::string, Sighting>
      prefixes_;  // What /proc may show before a guest's name, and what that says.
  std::set<FileId> present_;
  std::vector<Predecessor> found_;
};

}  // namespace

std::vector<Predecessor> reach_predecessors(const Sought& sought, const Reach& reach) {
  return Search(sought, reach).run();
}

}  // namespace cotime::transport
