#include "protocol/regions/entries.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <thread>

#include "common/base/default_paths.h"
#include "common/base/errors.h"
#include "common/platform/detached.h"
#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "protocol/regions/regions.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;
using platform::Descriptor;
using platform::facts_of;
using platform::in_held_folder;

uid_t owner_of_folder(const fs::path& entry) { return facts_of(entry.parent_path() / ".").st_uid; }

void make_missing_folders(const fs::path& folder, std::optional<uid_t> private_to) {
  if (std::error_code error; folder.empty() || fs::exists(folder, error)) return;
  make_missing_folders(folder.parent_path(), std::nullopt);
  if (!fs::is_directory(folder.parent_path())) throw BadInput(folder.string() + " is not a folder");
  in_held_folder(folder, [&](const fs::path& held) {
    if (::mkdir(held.c_str(), 0700) != 0) {
      if (errno == EEXIST) return;
      throw_errno("cannot create " + folder.string());
    }
    const auto made = Descriptor::open(held, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
    if (private_to) return platform::give_if_root(made, *private_to);
    ::fchmod(made.get(), 0755);
  });
}

// As its owner, or by its access control list.
bool is_writable_by(const Descriptor& file, uid_t user) {
  if (facts_of(file).st_uid == user) return true;
  struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, transport::kMaxGuests + 8>
        entries;  // Each VM may have a user of its own.
  } list{};
  ::fgetxattr(file.get(), "system.posix_acl_access", &list, sizeof list);
  return (facts_of(file).st_mode & S_IWGRP) != 0 &&
         std::ranges::any_of(list.entries, [user](const auto& entry) {
           return entry.e_tag == ACL_USER && entry.e_id == user && (entry.e_perm & ACL_WRITE) != 0;
         });
}

// The daemon takes a lease for a moment, to learn whether anybody has a region.
Descriptor open_past_a_lease(const fs::path& held, int flags) {
  constexpr int kTries = 20;
  for (int tries = 1; tries < kTries; ++tries) {
    Descriptor file{::open(held.c_str(), flags | O_CLOEXEC)};
    if (file.get() >= 0) return file;
    if (errno != EWOULDBLOCK) break;
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  return Descriptor::open(held, flags);
}

Descriptor open_plain(const fs::path& held, const fs::path& path, platform::Access access) {
  const auto place = Descriptor::open(held, O_PATH | O_NOFOLLOW);
  const struct stat facts = facts_of(place);
  if (!S_ISREG(facts.st_mode)) throw BadInput(path.string() + " is not a plain file");
  const bool writes = access == platform::Access::kWrite;
  // Only a plain file gets this far, unless the name has just gone to another.
  auto file = open_past_a_lease(held, (writes ? O_RDWR : O_RDONLY) | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY);
  if (!platform::is_same_file(facts, facts_of(file)))
    throw std::system_error(ENOENT, std::generic_category(), "cannot open " + path.string());
  if (writes && facts.st_nlink > 1 && !is_writable_by(file, owner_of_folder(held)) &&
      !has_magic<transport::GuestRegion>(file) && !has_magic<transport::RingRegion>(file))
    throw BadInput(path.string() + " is a second name of a file that is not cotime's");
  return file;
}

}  // namespace

std::optional<uid_t> packaged_user() {
  // systemd gives that folder to whichever user the unit names.
  constexpr Nanos kDiskPatience = std::chrono::milliseconds{200};
  const auto owner = platform::Patience{kDiskPatience}.await(
      platform::run_detached([] { return platform::cached_facts_of(kDefaultHostState).st_uid; }));
  if (owner.value_or(0) != 0) return owner;
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> text{};
  ::getpwnam_r("cotime", &entry, text.data(), text.size(), &found);
  return found != nullptr ? std::optional{entry.pw_uid} : std::nullopt;
}

void require_honest_path(const fs::path& folder) {
  if (::geteuid() == 0 && !folder.empty()) static_cast<void>(platform::honest_path(folder));
}

void create_folder(const fs::path& folder, bool for_packaged_daemon) {
  require_honest_path(folder);
  if (std::error_code error; folder.empty() || fs::is_directory(folder, error)) return;
  const fs::path whole = (fs::absolute(folder) / "entry").parent_path();
  const bool packaged = ::geteuid() == 0 && (for_packaged_daemon || whole == kDefaultRegionFolder);
  make_missing_folders(whole, packaged ? packaged_user() : std::nullopt);
  if (std::error_code error; fs::exists(whole, error) && !fs::is_directory(whole, error))
    throw BadInput(folder.string() + " is not a folder");
}

bool create_entry(const fs::path& path, std::string_view head, std::size_t size, mode_t mode,
                  const platform::BeforeLinking& before_linking, platform::Extent used) {
  bool created = false;
  in_held_folder(path, [&](const fs::path& held) {
    created = platform::create_whole(held, head, size, mode, before_linking, used, owner_of_folder(held));
  });
  return created;
}

Descriptor open_entry(const fs::path& path, platform::Access access) {
  Descriptor file;
  in_held_folder(path, [&](const fs::path& held) { file = open_plain(held, path, access); });
  return file;
}

bool remove_entry(const fs::path& path) try {
  bool removed = false;
  in_held_folder(path, [&](const fs::path& held) { removed = fs::remove(held); });
  return removed;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return false;
}

}  // namespace cotime::regions
