#include "vm/region_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/acl.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <acl/libacl.h>

#include <algorithm>
#include <memory>
#include <regex>

#include "base/errors.h"
#include "platform/procfs.h"
#include "transport/device.h"
#include "vm/namespace_description.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using transport::Carrier;

platform::Descriptor open_file(const fs::path& file) {
  return platform::Descriptor::open(file, O_RDWR | O_NOFOLLOW);
}

uid_t owner_of(const fs::path& path) {
  struct stat facts{};
  if (::lstat(path.c_str(), &facts) != 0) throw_errno("cannot examine " + path.string());
  return facts.st_uid;
}

// The folder's owner is the daemon's user, who opens a region the moment it appears. Only root can change.
class AsFolderOwner {
 public:
  explicit AsFolderOwner(const fs::path& folder) {
    transport::create_folder(folder);
    before_ = static_cast<uid_t>(::setfsuid(owner_of(folder)));
  }
  AsFolderOwner(const AsFolderOwner&) = delete;
  AsFolderOwner& operator=(const AsFolderOwner&) = delete;
  ~AsFolderOwner() { ::setfsuid(before_); }

 private:
  uid_t before_ = 0;
};

// `who` is how an entry begins in the list's short text, such as "u:1000:".
void let_read_and_write(const fs::path& file, const std::string& who) {
  using Allocated = std::unique_ptr<void, decltype(&::acl_free)>;
  const auto opened = open_file(file);
  ::flock(opened.get(), LOCK_EX);  // The hooks of several VMs may edit the ring's list at once.
  acl_t list = ::acl_get_fd(opened.get());
  const Allocated old_list(list, &::acl_free);
  char* text = ::acl_to_any_text(list, nullptr, ',', TEXT_NUMERIC_IDS | TEXT_ABBREVIATE);
  const Allocated old_text(text, &::acl_free);
  if (text == nullptr) throw_errno("cannot read the access control list of " + file.string());

  const std::string others = std::regex_replace(text, std::regex(who + "...,"), "");
  list = ::acl_from_text(fmt::format("{},{}rw-", others, who).c_str());
  const bool set = ::acl_calc_mask(&list) == 0 && ::acl_set_fd(opened.get(), list) == 0;
  const Allocated new_list(list, &::acl_free);
  if (!set) throw_errno("cannot change the access control list of " + file.string());
}

bool has_open(pid_t process, const fs::path& region) {
  return std::ranges::any_of(platform::files_open_in(process), [&](const platform::OpenFile& open) {
    std::error_code closed;
    return open.name.string().find(transport::kGuestPrefix) != std::string::npos &&
           fs::equivalent(open.link, region, closed);
  });
}

}  // namespace

void make_region(const fs::path& region, Carrier carrier) {
  {
    const AsFolderOwner owner(region.parent_path());
    transport::create_region<transport::GuestRegion>(region, {}, carrier);
  }
  static_cast<void>(transport::map_region<transport::GuestRegion>(region, platform::Access::kRead));
  if ((transport::region_offset(region) != 0) != (carrier == Carrier::kPmem)) {
    throw BadInput(fmt::format("{} was made for the other carrier. Remove it first", region.string()));
  }
  if (carrier == Carrier::kPmem) describe_namespace(region);
}

// Its header is not checked, since a neighbour that scribbles must not keep a VM from starting.
void make_ring(const fs::path& ring) {
  {
    const AsFolderOwner owner(ring.parent_path());
    transport::create_region<transport::RingRegion>(ring);
  }
  if (fs::file_size(ring) < transport::kRingDeviceSize &&
      ::ftruncate(open_file(ring).get(), transport::kRingDeviceSize) != 0) {
    throw_errno("cannot extend " + ring.string());
  }
}

void link_alias(const fs::path& file, const fs::path& alias) {
  // By way of a draft, so that a QEMU that is starting never finds the name missing.
  const fs::path draft = fmt::format("{}.{}", alias.string(), ::getpid());
  fs::remove(draft);
  fs::create_hard_link(file, draft);
  fs::rename(draft, alias);
  fs::remove(draft);  // It stays if both names were already the same file.
}

void grant(const fs::path& file, uid_t user) { let_read_and_write(file, fmt::format("u:{}:", user)); }

void grant_group(const fs::path& file, gid_t group) { let_read_and_write(file, fmt::format("g:{}:", group)); }

std::vector<pid_t> users_of(const fs::path& file) {
  if (!fs::exists(file)) return {};
  std::vector<pid_t> users = platform::all_processes();
  std::erase_if(users, [&](pid_t process) { return !has_open(process, file); });
  return users;
}

}  // namespace cotime::vm
