#include "sim/live/mapped_file.h"

#include <sys/mman.h>

namespace cotime::sim {

platform::Mapping make_mapped_file(const std::filesystem::path& path, std::string_view head,
                                   std::size_t size) {
  std::filesystem::create_directories(path.parent_path());
  platform::create_whole(path, head, size, 0600);
  return {path, platform::Access::kWrite};
}

void let_all_read(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::filesystem::permissions(path, perms::group_read | perms::others_read,
                               std::filesystem::perm_options::add);
}

void keep_from_children(const platform::Mapping& mapping) {
  ::madvise(&mapping.as<std::byte>(), mapping.size(), MADV_DONTFORK);
}

}  // namespace cotime::sim
