#include "hypervisor/region_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <sys/acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <acl/libacl.h>

#include <algorithm>
#include <memory>
#include <regex>
#include <set>

#include "common/base/errors.h"
#include "common/platform/process_search.h"
#include "hypervisor/alias.h"
#include "hypervisor/namespace_description.h"
#include "protocol/regions/folder_lock.h"
#include "protocol/regions/repair.h"
#include "protocol/transport/device.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using regions::Carrier;

platform::Descriptor open_file(const fs::path& file) {
  return regions::open_entry(file, platform::Access::kWrite);
}

// `who` is how an entry begins in the list's short text, such as "u:1000:".
void let_read_and_write(const platform::Descriptor& opened, const fs::path& file, const std::string& who) {
  using Allocated = std::unique_ptr<void, decltype(&::acl_free)>;
  // The hooks of several VMs may edit the ring's list at once.
  const regions::FolderLock turn(file.parent_path());
  acl_t list = ::acl_get_fd(opened.get());
  const Allocated old_list(list, &::acl_free);
  char* text =
      list == nullptr ? nullptr : ::acl_to_any_text(list, nullptr, ',', TEXT_NUMERIC_IDS | TEXT_ABBREVIATE);
  const Allocated old_text(text, &::acl_free);
  if (text == nullptr) throw_errno("cannot read the access control list of " + file.string());

  const std::string others = std::regex_replace(text, std::regex(who + "...,"), "");
  acl_t wanted = ::acl_from_text(fmt::format("{},{}rw-", others, who).c_str());
  // Only the file's owner may set a list, even the one that it has.
  const bool set = ::acl_calc_mask(&wanted) == 0 &&
                   (::acl_cmp(wanted, list) == 0 || ::acl_set_fd(opened.get(), wanted) == 0);
  const Allocated new_list(wanted, &::acl_free);
  if (!set) throw_errno("cannot change the access control list of " + file.string());
}

}  // namespace

void make_region(const fs::path& region, Carrier carrier) {
  regions::create_folder(region.parent_path(), true);
  const bool created = regions::create_region<transport::GuestRegion>(region, {}, carrier);
  regions::repair_region(region, region.parent_path());
  static_cast<void>(regions::map_region<transport::GuestRegion>(region, platform::Access::kRead));
  if ((regions::region_offset(region) != 0) != (carrier != Carrier::kIvshmem)) {
    throw BadInput(fmt::format("{} was made for the other carrier. Remove it first", region.string()));
  }
  if (carrier == Carrier::kIvshmem) return;
  // QEMU dies if its guest touches a page that there is no room for, and a guest's kernel may touch any.
  const auto file = open_file(region);
  if (const int error = ::posix_fallocate(file.get(), 0, regions::kPmemFileSize); error != 0) {
    if (created) regions::remove_entry(region);
    throw std::system_error(error, std::generic_category(), "cannot create " + region.string());
  }
  describe_namespace(file);
}

// Its header is not checked, since a neighbour that scribbles must not keep a VM from starting.
void make_ring(const fs::path& ring) {
  regions::create_folder(ring.parent_path(), true);
  regions::create_region<transport::RingRegion>(ring);
  if (fs::file_size(ring) < transport::kRingDeviceSize &&
      ::ftruncate(open_file(ring).get(), transport::kRingDeviceSize) != 0) {
    throw_errno("cannot extend " + ring.string());
  }
}

std::optional<gid_t> group_named(const std::string& name) {
  if (name.empty()) return std::nullopt;
  const group* entry = ::getgrnam(name.c_str());  // NOLINT(concurrency-mt-unsafe): one thread.
  if (entry == nullptr) throw BadInput(fmt::format("there is no group named {:?}", name));
  return entry->gr_gid;
}

void grant(const fs::path& file, uid_t user) {
  let_read_and_write(open_file(file), file, fmt::format("u:{}:", user));
}

void grant_group(const fs::path& file, gid_t group) {
  let_read_and_write(open_file(file), file, fmt::format("g:{}:", group));
}

void give_alias(const platform::Descriptor& opened, const fs::path& file, const fs::path& alias) {
  if (const uid_t owner = platform::facts_of(opened).st_uid; ::geteuid() == 0 && owner != 0) {
    try {
      let_read_and_write(opened, file, fmt::format("u:{}:", owner));
      if (::fchown(opened.get(), 0, static_cast<gid_t>(-1)) != 0)
        throw_errno("cannot take over " + file.string());
      // Until now its owner could give it any mode.
      ::fchmod(opened.get(), platform::facts_of(opened).st_mode & (S_ISVTX | 0666));
    } catch (const std::system_error& error) {
      // With no such lists, QEMU has to run as root or as that user.
      if (error.code() != std::errc::operation_not_supported) throw;
    }
  }
  link_alias(opened, alias);
}

RegionUsers users_of_regions() {
  using Use = std::pair<platform::FileId, pid_t>;
  const auto inspect = [](pid_t process) {
    std::set<Use> uses;
    if (platform::name_of_program(process) == "cotime-host") return uses;  // It lets go by itself.
    for (const platform::OpenFile& open : platform::files_open_in(process)) {
      if (open.name.string().find(regions::kGuestPrefix) != std::string::npos)
        uses.emplace(platform::id_of(platform::cached_facts_of(open.link)), process);
    }
    return uses;
  };
  const auto search = platform::search_processes<Use>(platform::processes_by_real_user(),
                                                      regions::kMostFilesOfAUser, inspect);
  RegionUsers users;
  for (const auto& [file, process] : search.found) users.known[file].push_back(process);
  users.known.erase(platform::FileId{});  // Those that were closed meanwhile.
  for (const auto& [user, processes] : search.unseen)
    std::ranges::copy(processes, std::back_inserter(users.unseen));
  return users;
}

std::vector<pid_t> users_of(const fs::path& file) {
  const struct stat facts = platform::cached_facts_of(file, AT_SYMLINK_NOFOLLOW);
  if (!S_ISREG(facts.st_mode)) return {};
  RegionUsers users = users_of_regions();
  const std::vector<pid_t>& known = users.known[platform::id_of(facts)];
  return known.empty() ? users.unseen : known;
}

}  // namespace cotime::vm
