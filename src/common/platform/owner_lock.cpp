#include "common/platform/owner_lock.h"

#include <fcntl.h>
#include <unistd.h>

#include <stdexcept>
#include <string>

#include "common/base/errors.h"

namespace cotime::platform {

// A lock on an open file description survives the closing of the process's other descriptors, but records
// no pid. So the pid is the length of the locked range.
Descriptor lock_as_owner(Descriptor file, const std::filesystem::path& path, std::string_view role) {
  struct flock range{};
  range.l_type = F_WRLCK;
  range.l_len = ::getpid();
  if (::fcntl(file.get(), F_OFD_SETLK, &range) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) throw_errno("cannot lock " + path.string());
  throw std::runtime_error(path.string() + " is owned by another " + std::string(role) + ", pid " +
                           std::to_string(owner_of(file, path).value_or(0)));
}

std::optional<pid_t> owner_of(const Descriptor& file, const std::filesystem::path& path) {
  struct flock range{};
  range.l_type = F_RDLCK;
  range.l_len = 1;
  if (::fcntl(file.get(), F_OFD_GETLK, &range) != 0) throw_errno("cannot examine " + path.string());
  if (range.l_type == F_UNLCK) return std::nullopt;
  return static_cast<pid_t>(range.l_len);
}

}  // namespace cotime::platform
