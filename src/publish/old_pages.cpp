#include "publish/old_pages.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <csignal>

#include "clock/files.h"
#include "platform/held_folder.h"

namespace cotime::clock {

using platform::Descriptor;
using platform::facts_of;
using platform::HeldFolder;

OldPages::OldPages(const std::filesystem::path& page, std::uint64_t boot)
    : page_(absolute(page)), prefix_(page.filename().string() + ".old-" + std::to_string(boot) + '-') {}

void OldPages::recall() {
  HeldFolder folder{page_.parent_path()};
  std::error_code unlistable;
  for (const auto& entry : std::filesystem::directory_iterator(page_.parent_path(), unlistable)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(prefix_) || platform::is_a_strangers(entry)) continue;
    const Descriptor file{::open(folder.plain_file(entry).c_str(), O_PATH | O_CLOEXEC)};
    if (file.get() >= 0 && name == prefix_ + std::to_string(facts_of(file).st_ino)) watch(file);
    files_.try_emplace(name);
  }
}

bool OldPages::watch_page() try {
  if (platform::is_a_strangers(page_)) return false;
  const auto file =
      Descriptor::open(HeldFolder{page_.parent_path()}.plain_file(page_), O_RDONLY | O_NONBLOCK);
  PageHeader header;  // The earlier layout starts alike.
  if (::read(file.get(), &header, sizeof header) <= 0 || header.inode != facts_of(file).st_ino) return false;
  watch(file);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

const Descriptor& OldPages::watch(const Descriptor& file) {
  Descriptor& own = files_[prefix_ + std::to_string(facts_of(file).st_ino)];
  // On an overlay, a mapping holds the file beneath, and a lease takes no notice of that.
  struct statfs system{};
  if (own.get() < 0 && ::fstatfs(file.get(), &system) == 0 && system.f_type != OVERLAYFS_SUPER_MAGIC)
    own = Descriptor{::open(platform::path_of(file).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  ::fcntl(own.get(), F_SETSIG, SIGURG);  // An opening during the lease would otherwise kill the agent.
  keep_names();
  return own.get() < 0 ? file : own;
}

void OldPages::keep_names() const try {
  const HeldFolder folder{page_.parent_path()};
  for (const auto& [name, file] : files_) {
    const auto path = folder.entry(page_.parent_path() / name);
    // In a lesser user's folder, root would no longer trust a file that has two names.
    if ((folder.exposed() && facts_of(file).st_uid != facts_of(path.parent_path()).st_uid) ||
        ::linkat(AT_FDCWD, platform::path_of(file).c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0)
      ::mknod(path.c_str(), S_IFREG | S_IRUSR, 0);
  }
} catch (const std::runtime_error&) {
  return;  // The folder is gone. That is another loss, which brings another call.
}

bool OldPages::are_in_use() {
  std::erase_if(files_, [this](const auto& each) {
    const auto& [name, file] = each;
    if (::fcntl(file.get(), F_SETLEASE, F_WRLCK) != 0) return false;
    ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
    ::unlink(HeldFolder{page_.parent_path()}.entry(page_.parent_path() / name).c_str());
    return true;
  });
  return !files_.empty();
}

}  // namespace cotime::clock
