#include "common/platform/descriptor.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include "common/base/errors.h"

namespace cotime::platform {

// A cancellation within a destructor would end the program.
Descriptor::~Descriptor() {
  if (number_ < 0) return;
  int usual = 0;
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &usual);
  ::close(number_);
  ::pthread_setcancelstate(usual, nullptr);
}

Descriptor Descriptor::open(const std::filesystem::path& path, int flags, mode_t mode) {
  const int number = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (number < 0) throw_errno("cannot open " + path.string());
  return Descriptor{number};
}

}  // namespace cotime::platform
