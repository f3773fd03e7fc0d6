#include "transport/predecessors.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "platform/process_search.h"
#include "transport/identity.h"
#include "transport/ownership.h"
#include "transport/regions.h"
#include "transport/spotter.h"

namespace cotime::transport {
namespace {

namespace fs = std::filesystem;
using platform::Descriptor;
using platform::FileId;
using platform::id_of;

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

class Search {
 public:
  Search(const Sought& sought, const Reach& reach)
      : sought_(sought),
        reach_(reach),
        folder_(fs::weakly_canonical(fs::absolute(sought.folder) / "entry").parent_path()),
        daemon_(daemon_of(folder_).value_or(0)),
        spotter_(std::make_shared<const Spotter>(sought, folder_)) {
    list_present();
  }

  Predecessors run() {
    Predecessors result;
    const auto aliases = platform::Patience{platform::kSearchPatience}.await(
        platform::run_detached([spotter = spotter_] { return spotter->aliases(); }));
    if (aliases && aliases->size() <= kMostFilesOfAUser) {
      for (const Sighting& sighting : *aliases) examine(sighting);
    } else {
      result.unsearched.push_back(folder_.parent_path());
    }

    auto processes = platform::processes_by_real_user();
    if (all_are_as_launched())
      std::erase_if(processes, [](const auto& of) { return of.first != 0 && of.first != ::geteuid(); });
    const auto look = [spotter = spotter_, present = present_, daemon = daemon_](pid_t process) {
      return process == daemon ? std::vector<Sighting>{} : spotter->mapped_by(process, present);
    };
    const auto search = platform::search_processes<Sighting>(processes, kMostFilesOfAUser, look);
    for (const Sighting& sighting : search.found) {
      if (sighting.guest.empty()) {
        examine_if_moved(sighting);
      } else {
        examine(sighting);
      }
    }
    for (const auto& unseen : search.unseen)
      result.unsearched.push_back("the processes of user " + std::to_string(unseen.first));
    result.found = std::move(found_);
    return result;
  }

 private:
  // Root's records then say which file each of these VMs has, so no other user can add anything.
  [[nodiscard]] bool all_are_as_launched() const {
    return sought_.guests &&
           std::ranges::all_of(sought_.launched,
                               [this](const FileId& file) { return present_.contains(file); }) &&
           std::ranges::all_of(*sought_.guests, [this](const std::string& guest) {
             return sought_.launched.contains(
                 id_of(platform::cached_facts_of(guest_path(folder_, guest), AT_SYMLINK_NOFOLLOW)));
           });
  }

  // A clone opens its own region by its original's alias, so no region that is in the folder is earlier.
  void list_present() {
    for (const fs::path& file : platform::entries_of(folder_)) {
      if (file.filename().string().starts_with(kGuestPrefix))
        present_.insert(id_of(platform::cached_facts_of(file, AT_SYMLINK_NOFOLLOW)));
    }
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
      return sighting.detached || device == spotter_->device() || lies_under(folder_, device, false);
    // A container's own folder may be any folder of ours, and the whole container may be on our disk.
    return device == spotter_->device() ? !linked : lies_under(folder_, device, true);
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
      if (id_of(facts) != sighting.id || !S_ISREG(facts.st_mode) ||
          !spotter_->may_own(facts.st_uid, sighting))
        return;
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
      if (!S_ISREG(facts.st_mode) || !spotter_->may_own(facts.st_uid, sighting) ||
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
  std::uint64_t folder_identity_ = identity_of_folder(folder_);
  pid_t daemon_;
  std::shared_ptr<const Spotter> spotter_;
  std::set<FileId> present_;
  std::vector<Predecessor> found_;
};

}  // namespace

Predecessors reach_predecessors(const Sought& sought, const Reach& reach) {
  return Search(sought, reach).run();
}

}  // namespace cotime::transport
