#include "sim/live/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdio>

#include "common/base/errors.h"

namespace cotime::sim {

platform::Mapping make_mapped_file(const std::filesystem::path& path, std::string_view head,
                                   std::size_t size) {
  std::filesystem::create_directories(path.parent_path());
  platform::create_whole(path, head, size, 0600);
  return {path, platform::Access::kWrite};
}

void let_all_read(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code gone;
  std::filesystem::permissions(path, perms::group_read | perms::others_read,
                               std::filesystem::perm_options::add, gone);
}

void lose_file(const std::filesystem::path& path, FileLoss::Fault fault) {
  namespace fs = std::filesystem;
  std::error_code gone;  // The programs replace these files too.
  const fs::path folder = path.parent_path();
  const fs::path aside = folder.string() + ".aside";
  switch (fault) {
    case FileLoss::Fault::kDeleted:
      fs::remove(path, gone);
      return;
    case FileLoss::Fault::kReplaced:
      if (fs::copy_file(path, aside, gone)) fs::rename(aside, path, gone);
      break;
    case FileLoss::Fault::kTruncated:
      fs::resize_file(path, 0, gone);
      return;
    case FileLoss::Fault::kRemounted:
      fs::create_directory(aside, folder, gone);
      if (::renameat2(AT_FDCWD, aside.c_str(), AT_FDCWD, folder.c_str(), RENAME_EXCHANGE) != 0 &&
          errno != ENOENT)
        throw_errno("cannot replace " + folder.string());
  }
  while (fs::exists(aside)) fs::remove_all(aside, gone);
}

void keep_from_children(const platform::Mapping& mapping) {
  ::madvise(&mapping.as<std::byte>(), mapping.size(), MADV_DONTFORK);
}

}  // namespace cotime::sim
