#include "clock/publish/old_pages.h"

#include <fcntl.h>
#include <unistd.h>

#include "clock/page/files.h"
#include "common/platform/held_folder.h"
#include "common/platform/lease.h"

namespace cotime::clock {

using platform::Descriptor;
using platform::facts_of;
using platform::HeldFolder;

OldPages::OldPages(const std::filesystem::path& page, std::uint64_t boot, const Sources& sources)
    : page_(absolute(page)), prefix_(prefix_for(boot)), survivors_(page_, boot, sources) {}

std::string OldPages::prefix_for(std::uint64_t boot) const {
  return page_.filename().string() + ".old-" + std::to_string(boot) + '-';
}

void OldPages::recall(std::uint64_t former_boot) {
  const std::string former = prefix_for(former_boot);
  HeldFolder folder{page_.parent_path()};
  std::error_code unlistable;
  for (const auto& entry : std::filesystem::directory_iterator(page_.parent_path(), unlistable)) {
    const std::string name = entry.path().filename();
    const std::string& prefix = name.starts_with(former) ? former : prefix_;
    if (!name.starts_with(prefix) || platform::is_a_strangers(entry)) continue;
    const Descriptor file{::open(folder.plain_file(entry).c_str(), O_PATH | O_CLOEXEC)};
    if (file.get() >= 0 && name == prefix + std::to_string(facts_of(file).st_ino)) watch(file);
    files_.try_emplace(name);
  }
}

bool OldPages::watch_page() try {
  if (platform::is_a_strangers(page_)) return false;
  const auto file =
      Descriptor::open(HeldFolder{page_.parent_path()}.plain_file(page_), O_RDONLY | O_NONBLOCK);
  PageHeader header;
  if (::read(file.get(), &header, sizeof header) <= 0 || header.inode != facts_of(file).st_ino) return false;
  watch(file);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

const Descriptor& OldPages::watch(const Descriptor& file) {
  Descriptor& own = files_[prefix_ + std::to_string(facts_of(file).st_ino)];
  if (own.get() < 0 && file.get() >= 0)
    own = Descriptor{::open(platform::path_of(file).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  survivors_.start_over();
  keep_names();
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): it never outlives the argument.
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
  survivors_.keep_note();
  std::optional<bool> all_are_gone;
  std::erase_if(files_, [&](const auto& each) {
    const auto& [name, file] = each;
    const std::optional<bool> is_held = platform::has_other_openers(file);
    if (!is_held.has_value() && !all_are_gone.has_value()) all_are_gone = survivors_.are_gone();
    if (is_held.value_or(all_are_gone == false)) return false;
    ::unlink(HeldFolder{page_.parent_path()}.entry(page_.parent_path() / name).c_str());
    return true;
  });
  return !files_.empty();
}

}  // namespace cotime::clock
