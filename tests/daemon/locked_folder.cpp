// Preloaded, it holds up each stat() of a missing name in $LOCKED_FOLDER for as long as the file
// $LOCKED_WHILE exists, as the kernel's lock on a folder does. It leaves a byte in that file for each.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <string_view>

namespace {

int look_up(const char* path, struct stat* facts, int flags) {
  const char* const folder = std::getenv("LOCKED_FOLDER");
  const char* const lock = std::getenv("LOCKED_WHILE");
  const int result = ::fstatat(AT_FDCWD, path, facts, flags);
  if (result == 0 || errno != ENOENT || folder == nullptr || lock == nullptr ||
      !std::string_view{path}.starts_with(folder))
    return result;
  std::fstream{lock}.put('x');
  while (::access(lock, F_OK) == 0) ::usleep(10'000);
  return ::fstatat(AT_FDCWD, path, facts, flags);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int stat(const char* path, struct stat* facts) noexcept {
  return look_up(path, facts, 0);
}

extern "C" [[gnu::visibility("default")]] int lstat(const char* path, struct stat* facts) noexcept {
  return look_up(path, facts, AT_SYMLINK_NOFOLLOW);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
