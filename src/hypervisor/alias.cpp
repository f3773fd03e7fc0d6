#include "hypervisor/alias.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstdio>
#include <future>

#include "common/base/errors.h"
#include "common/base/random.h"
#include "common/platform/file_facts.h"
#include "common/platform/procfs.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;

// Nobody can guess it, and it is no guest's. Only a folder is moved to such a name: /proc shows a file that
// a QEMU maps under its last name, and `cotime mark` finds a deleted region by that.
fs::path name_beside(const fs::path& alias) { return fmt::format("{}~{:x}", alias.string(), random_word()); }

// Another user's folder stays under that name if it is not empty, since root deletes nothing inside one.
void discard(const fs::path& entry) {
  std::error_code stays;
  fs::remove(entry, stays);
}

void put_in_place(const fs::path& draft, const fs::path& alias) {
  const auto move = [&](unsigned how) {
    return ::renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, alias.c_str(), how) == 0;
  };
  // Both fail only while another user makes and deletes the name in step with these calls.
  constexpr int kAttempts = 10'000;
  bool placed = false;
  for (int attempt = 0; !placed && attempt < kAttempts; ++attempt) {
    placed = move(0) || (errno == EISDIR && move(RENAME_EXCHANGE));
    if (!placed && errno != ENOENT) break;
  }
  const int cause = errno;
  discard(draft);
  if (!placed) throw std::system_error(cause, std::generic_category(), "cannot make " + alias.string());
}

}  // namespace

void link_alias(const platform::Descriptor& file, const fs::path& alias) {
  const struct stat facts = platform::facts_of(file);
  if (platform::id_of(platform::cached_facts_of(alias, AT_SYMLINK_NOFOLLOW)) == platform::id_of(facts))
    return;
  // In a sticky folder, nobody else could move the draft or delete it.
  if (::geteuid() != 0 && ::geteuid() != facts.st_uid)
    throw std::system_error(EPERM, std::generic_category(), "only root can make " + alias.string());
  const fs::path draft = name_beside(alias);
  if (::linkat(AT_FDCWD, platform::path_of(file).c_str(), AT_FDCWD, draft.c_str(), AT_SYMLINK_FOLLOW) != 0)
    throw_errno("cannot make " + alias.string());
  put_in_place(draft, alias);
}

void point_alias(const fs::path& file, const fs::path& alias) {
  const fs::path draft = name_beside(alias);
  fs::create_symlink(file, draft);
  put_in_place(draft, alias);
}

bool confine_alias(const platform::Descriptor& file, const fs::path& alias, pid_t process) {
  const auto mounts = platform::Descriptor::open(platform::proc_folder(process) / "ns/mnt", O_RDONLY);
  if (platform::is_same_file(platform::facts_of(mounts), platform::facts_of("/proc/self/ns/mnt")))
    return false;
  const platform::Descriptor tree{
      ::open_tree(file.get(), "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH)};
  if (tree.get() < 0) throw_errno("cannot mount " + alias.string());
  const fs::path draft = name_beside(alias);
  const struct stat user = platform::facts_of(platform::proc_folder(process));
  const auto blank = platform::Descriptor::open(draft, O_WRONLY | O_CREAT | O_EXCL, 0600);
  if (::ftruncate(blank.get(), platform::facts_of(file).st_size) != 0 ||
      ::fchown(blank.get(), user.st_uid, user.st_gid) != 0) {
    discard(draft);
    return false;
  }
  put_in_place(draft, alias);
  // Only a thread of its own goes there. A slave passes no mount back.
  std::async(std::launch::async, [&] {
    if (::unshare(CLONE_FS) != 0 || ::setns(mounts.get(), CLONE_NEWNS) != 0 ||
        ::mount(nullptr, alias.parent_path().c_str(), nullptr, MS_SLAVE, nullptr) != 0 ||
        ::move_mount(tree.get(), "", AT_FDCWD, alias.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0)
      throw_errno("cannot keep " + alias.string() + " for QEMU");
  }).get();
  return true;
}

platform::Descriptor listen_at_alias(const fs::path& alias) {
  const fs::path draft = name_beside(alias.parent_path() / "qemu");
  sockaddr_un address{.sun_family = AF_UNIX};
  if (std::max(draft.native().size(), alias.native().size()) >= sizeof address.sun_path)
    throw BadInput(fmt::format("{} is too long a path for a socket", alias.string()));
  draft.native().copy(static_cast<char*>(address.sun_path), sizeof address.sun_path);
  platform::Descriptor listener{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  if (listener.get() < 0 || ::fchmod(listener.get(), 0600) != 0 ||
      ::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener.get(), 0) != 0)
    throw_errno("cannot make " + alias.string());
  put_in_place(draft, alias);
  return listener;
}

void clear_alias(const fs::path& alias) {
  if (::unlink(alias.c_str()) == 0 || errno == ENOENT) return;
  const fs::path aside = name_beside(alias);
  if (::rename(alias.c_str(), aside.c_str()) == 0) return discard(aside);
  if (errno != ENOENT) throw_errno("cannot remove " + alias.string());
}

}  // namespace cotime::vm
