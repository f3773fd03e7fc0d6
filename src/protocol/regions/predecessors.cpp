#include "protocol/regions/predecessors.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "common/platform/process_search.h"
#include "protocol/records/claim.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/mapping_scan.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/identity.h"

namespace cotime::regions {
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
        scan_(std::make_shared<const MappingScan>(sought, folder_)) {
    list_present();
  }

  Predecessors run(Record record) {
    Predecessors result;
    if (hidden() == Predecessors::Hidden::kNothing && all_are_at_home()) return result;
    const auto aliases = platform::Patience{platform::kSearchPatience}.await(
        platform::run_detached([scan = scan_] { return scan->aliases(); }));
    if (aliases && aliases->size() <= kMostFilesOfAUser) {
      for (const Candidate& candidate : *aliases) examine(candidate);
    } else {
      result.unsearched.push_back(folder_.parent_path());
    }

    auto processes = platform::processes_by_real_user();
    const bool as_launched = all_are_as_launched();
    bool unread = !platform::sees_every_user_of(folder_);
    if (as_launched || ::geteuid() != 0)
      std::erase_if(processes, [](const auto& of) { return of.first != ::geteuid(); });
    const auto inspect = [scan = scan_, present = present_, daemon = daemon_,
                          standby = standby_of(folder_)](pid_t process) {
      const bool serves = process == daemon || process == standby;
      return serves ? std::vector<Candidate>{} : scan->mapped_by(process, present);
    };
    const auto search = platform::search_processes<Candidate>(processes, kMostFilesOfAUser, inspect);
    for (const Candidate& candidate : search.found) {
      if (candidate.unread) {
        unread = true;
      } else if (candidate.guest.empty()) {
        examine_if_moved(candidate);
      } else {
        examine(candidate);
      }
    }
    for (const auto& unseen : search.unseen)
      result.unsearched.push_back("the processes of user " + std::to_string(unseen.first));
    if (unread && !as_launched) result.hidden = hidden();
    saw_everything_ = !unread && result.unsearched.empty();
    const bool is_any_held =
        std::ranges::any_of(found_, [](const auto& one) { return !one.holders.empty(); });
    if (saw_everything_ && !sought_.guests)
      missing_from(listed_).strike_off(folder_, record == Record::kMend && !is_any_held);
    result.found = std::move(found_);
    return result;
  }

  [[nodiscard]] bool lacks_a_vm() const { return listed_.complete() && missing_from(listed_).has_a_vm(); }
  [[nodiscard]] bool may_lack_a_vm() const {
    return listed_.follows_a_lost_record() || missing_from(listed_).has_a_vm();
  }
  [[nodiscard]] bool saw_everything() const { return saw_everything_; }

  [[nodiscard]] Predecessors::Hidden hidden() const {
    const ListedFiles lost = missing_from(ListedFiles{folder_});
    if (!lost.empty()) return Predecessors::Hidden::kLostRegion;
    return lost.complete() ? Predecessors::Hidden::kNothing : Predecessors::Hidden::kUnknown;
  }

 private:
  // Those that are neither in the folder nor have been found.
  [[nodiscard]] ListedFiles missing_from(ListedFiles lost) const {
    std::vector<fs::path> files = regions_in_folder();
    files.push_back(ring_path(folder_));
    for (const fs::path& file : files)
      lost.tick_off(file.filename().native(), platform::cached_facts_of(file, AT_SYMLINK_NOFOLLOW).st_ino);
    for (const Predecessor& earlier : found_)
      lost.tick_off(std::string{kGuestPrefix} + earlier.guest, earlier.id.second);
    return lost;
  }

  // Each named guest has taken up the region that is in the folder.
  [[nodiscard]] bool all_are_at_home() const try {
    return sought_.guests && std::ranges::includes(present_, sought_.launched) &&
           std::ranges::all_of(*sought_.guests, [this](const std::string& guest) {
             const auto region =
                 map_unchecked<transport::GuestRegion>(guest_path(folder_, guest), platform::Access::kRead);
             return region.as<records::Claim>(records::kClaimOffset).page % 2 == 1;
           });
  } catch (const std::runtime_error&) {
    return false;
  }

  // Root's records then say which file each of these VMs has, so no other user can add anything.
  [[nodiscard]] bool all_are_as_launched() const {
    return sought_.guests && std::ranges::includes(present_, sought_.launched) &&
           std::ranges::all_of(*sought_.guests, [this](const std::string& guest) {
             return sought_.launched.contains(
                 id_of(platform::cached_facts_of(guest_path(folder_, guest), AT_SYMLINK_NOFOLLOW)));
           });
  }

  // A clone opens its own region by its original's alias, so no region that is in the folder is earlier.
  void list_present() {
    for (const fs::path& file : regions_in_folder())
      present_.insert(id_of(platform::cached_facts_of(file, AT_SYMLINK_NOFOLLOW)));
  }

  // Without those that have been moved aside: to a name that no guest can have, or from a sought one's.
  [[nodiscard]] std::vector<fs::path> regions_in_folder() const {
    std::vector<fs::path> files = platform::entries_of(folder_);
    std::erase_if(files, [this](const fs::path& file) {
      const std::string name = file.filename();
      if (!name.starts_with(kGuestPrefix)) return true;
      const std::string guest = name.substr(kGuestPrefix.size());
      return !is_guest_name(guest) ||
             (sought_.guests && !sought_.guests->contains(guest) && was_sought_guests(file));
    });
    return files;
  }

  [[nodiscard]] bool was_sought_guests(const fs::path& file) const try {
    const auto home = home_of(open_entry(file, platform::Access::kRead));
    return home && !guest_at_home(home->file, "").empty();
  } catch (const std::runtime_error&) {
    return false;
  }

  [[nodiscard]] static bool has_its_name(const Candidate& candidate) {
    return id_of(platform::cached_facts_of(candidate.name, AT_SYMLINK_NOFOLLOW)) == candidate.id;
  }

  // Whether the name means here what it means to the holder. `linked`: the file is known to have some name.
  [[nodiscard]] bool is_from_here(const Candidate& candidate, bool linked) const {
    if (candidate.by_header || sought_.launched.contains(candidate.id) || has_its_name(candidate))
      return true;
    const dev_t device = candidate.device;
    // Even a process of ours may have been lent a container's region.
    if (shares_our_mounts(candidate.holder))
      return candidate.detached || scan_->is_our_device(device) || lies_under(folder_, device, false);
    // A container's own folder may be any folder of ours, and the whole container may be on our disk.
    return scan_->is_our_device(device) ? !linked || listed_.has(candidate.id.second)
                                        : lies_under(folder_, device, true);
  }

  void examine(const Candidate& candidate) {
    if (!present_.contains(candidate.id)) list_present();  // It may have been made since the search began.
    if (present_.contains(candidate.id)) return;
    auto known = std::ranges::find(found_, candidate.id, &Predecessor::id);
    if (known == found_.end() || !known->reached) {
      const std::optional<bool> reached = try_to_reach(candidate);
      if (!reached) return;
      if (known == found_.end()) known = found_.insert(known, {.guest = candidate.guest, .id = candidate.id});
      known->reached = *reached;
    }
    if (candidate.holder != 0 && std::ranges::count(known->holders, candidate.holder) == 0)
      known->holders.push_back(candidate.holder);
  }

  // The region or its folder may have been renamed, or have another name for its holder.
  void examine_if_moved(Candidate candidate) try {
    for (const fs::path& way : candidate.ways) {
      const Descriptor place{::open(way.c_str(), O_PATH | O_CLOEXEC)};
      if (place.get() < 0) continue;
      const fs::path itself = platform::path_of(place);
      const struct stat facts = platform::cached_facts_of(itself);
      if (facts.st_ino != candidate.id.second || !S_ISREG(facts.st_mode) ||
          !scan_->may_own(facts.st_uid, candidate))
        return;
      const auto home = home_of(Descriptor::open(itself, O_RDONLY | O_NONBLOCK));
      if (!home || !has_left_here(candidate, home->folder, facts.st_nlink > 0)) return;
      candidate.guest = guest_at_home(home->file, candidate.name.filename());
      candidate.ways = {itself};
      candidate.by_header = true;
      if (!candidate.guest.empty()) examine(candidate);
      return;
    }
  } catch (const std::system_error&) {
    return;  // It is another user's.
  }

  [[nodiscard]] bool has_left_here(const Candidate& candidate, std::uint64_t home, bool linked) const {
    const bool listed = listed_.has(candidate.id.second);
    if (home != folder_identity_) return listed && !linked;
    if (listed || !linked) return true;
    // A container's daemon may know its own folder by our folder's path.
    const bool in_sight = shares_our_mounts(candidate.holder) || has_its_name(candidate);
    return in_sight ? daemon_of(candidate.name.parent_path()).value_or(daemon_) == daemon_
                    : !listed_.complete();
  }

  // Empty if that guest is not sought. One whose name is lost goes by its file's.
  [[nodiscard]] std::string guest_at_home(std::uint64_t home_file, std::string file) const {
    const auto is_home = [home_file](const std::string& guest) {
      return transport::identity_of(std::string{kGuestPrefix} + guest) == home_file;
    };
    if (sought_.guests) {
      const auto guest = std::ranges::find_if(*sought_.guests, is_home);
      return guest == sought_.guests->end() ? "" : *guest;
    }
    for (const fs::path& entry : platform::entries_of(folder_)) {
      if (transport::identity_of(entry.filename().native()) == home_file) file = entry.filename();
    }
    if (file.starts_with(kGuestPrefix)) file.erase(0, kGuestPrefix.size());
    return is_guest_name(file) ? file : "unnamed";
  }

  // Empty if the file is no region of this folder's, or its holder has let go of it.
  [[nodiscard]] std::optional<bool> try_to_reach(const Candidate& candidate) const {
    bool forbidden = false;
    for (const fs::path& way : candidate.ways) {
      const Descriptor place{
          ::open(way.c_str(), O_PATH | O_CLOEXEC | (candidate.holder == 0 ? O_NOFOLLOW : 0))};
      if (place.get() < 0) {
        forbidden = errno == EPERM || errno == EACCES;
        continue;
      }
      const fs::path itself = platform::path_of(place);
      const struct stat facts = platform::cached_facts_of(itself);
      // Some file systems give /proc another device than they give stat().
      if (facts.st_ino != candidate.id.second) continue;
      if (!S_ISREG(facts.st_mode) || !scan_->may_own(facts.st_uid, candidate) ||
          !is_from_here(candidate, facts.st_nlink > 0))
        return std::nullopt;
      return reach_if_region(candidate, itself, facts.st_nlink == 0 || has_its_name(candidate));
    }
    const bool judged = candidate.by_alias && has_its_name(candidate);
    return forbidden && !judged && is_from_here(candidate, false) ? std::optional{false} : std::nullopt;
  }

  // A name that may be a lie proves nothing, so such a file must have a region's header.
  [[nodiscard]] std::optional<bool> reach_if_region(const Candidate& candidate, const fs::path& file,
                                                    bool name_is_true) const try {
    const auto read_only = Descriptor::open(file, O_RDONLY | O_NONBLOCK);
    if (name_is_true ? is_guest_region(read_only) : has_magic<transport::GuestRegion>(read_only)) {
      reach_(candidate.guest, Descriptor::open(file, O_RDWR | O_NONBLOCK));
      return true;
    }
    // A QEMU that finds no alias makes a file of zeros, which was never a region.
    return name_is_true && !candidate.by_alias ? std::optional{false} : std::nullopt;
  } catch (const std::runtime_error&) {
    return false;
  }

  const Sought& sought_;
  const Reach& reach_;
  fs::path folder_;
  std::uint64_t folder_identity_ = identity_of_folder(folder_);
  ListedFiles listed_{folder_};
  pid_t daemon_;
  std::shared_ptr<const MappingScan> scan_;
  std::set<FileId> present_;
  std::vector<Predecessor> found_;
  bool saw_everything_ = false;
};

}  // namespace

Predecessors reach_predecessors(const Sought& sought, const Reach& reach) {
  return Search(sought, reach).run(Record::kMend);
}

Strays find_strays(const fs::path& folder, Record record) {
  const Sought all{.folder = folder};
  const Reach leave_alone = [](const std::string& /*guest*/, const Descriptor& /*file*/) {};
  Search search(all, leave_alone);
  // A record may be incomplete for a whole boot, which is worth one search, but not one at every `status`.
  const auto least =
      record == Record::kMend ? Predecessors::Hidden::kUnknown : Predecessors::Hidden::kLostRegion;
  if (search.hidden() < least) return {};
  Strays strays;
  for (const Predecessor& earlier : search.run(record).found) {
    if (!earlier.holders.empty()) strays.guests.insert(earlier.guest);
  }
  strays.saw_everything = search.saw_everything();
  strays.may_be_more = has_lost_a_vm(folder) && !strays.saw_everything;
  return strays;
}

bool has_lost_a_vm(const fs::path& folder) { return Search({.folder = folder}, {}).lacks_a_vm(); }

bool may_have_lost_a_vm(const fs::path& folder) { return Search({.folder = folder}, {}).may_lack_a_vm(); }

bool lists_a_lost_region(const fs::path& folder) {
  return !ListedFiles{folder}.empty() &&
         Search({.folder = folder}, {}).hidden() == Predecessors::Hidden::kLostRegion;
}

bool has_lost_a_region(const fs::path& folder) {
  return ListedFiles{folder}.complete() && lists_a_lost_region(folder);
}

}  // namespace cotime::regions
