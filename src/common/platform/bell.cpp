#include "common/platform/bell.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/kernel_clocks.h"
#include "common/platform/scheduling.h"

namespace cotime::platform {

bool Bell::sleep_for(Nanos time) const {
  if (word != nullptr && time > Nanos::zero()) {
    const timespec span = to_timespec(time);
    if (::syscall(SYS_futex, word, FUTEX_WAIT, value, &span) == 0) return true;
    if (errno == ETIMEDOUT || errno == EINTR) return false;
  }
  platform::sleep_for(time);
  return false;
}

void Bell::ring() const noexcept { ::syscall(SYS_futex, word, FUTEX_WAKE, 1); }

}  // namespace cotime::platform
