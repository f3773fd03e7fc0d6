#include "platform/descriptor.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/errors.h"

namespace cotime::platform {

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

Descriptor Descriptor::open(const std::filesystem::path& path, int flags, mode_t mode) {
  const int number = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (number < 0) throw_errno("cannot open " + path.string());
  return Descriptor{number};
}

}  // namespace cotime::platform
