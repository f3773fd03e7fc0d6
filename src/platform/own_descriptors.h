// For a thread that touches a state disk.
#pragma once

#include <unistd.h>

namespace cotime::platform {

// A thread that waits for a disk outlives even SIGKILL, and would keep the process's locks and sockets from
// its successor. So the calling thread gives up all descriptors but the standard three. Where the kernel
// refuses, it goes on sharing them.
inline void give_up_descriptors() {
#ifndef __SANITIZE_THREAD__  // Which would take equal numbers in two threads for one descriptor.
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
#endif
}

}  // namespace cotime::platform
