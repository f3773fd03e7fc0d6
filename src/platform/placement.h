// What a thread with no privilege can do to get a core when it wakes.
#pragma once

#include <pthread.h>

#include <span>

namespace cotime::platform {

// Confines the thread to these cores, unless it already is. Gives 0, or an errno.
[[nodiscard]] int keep_on(pthread_t thread, std::span<const int> cores);

// From Linux 6.12, a thread with a short slice preempts others when it wakes. Its share of the CPU stays the
// same. Earlier kernels ignore the request.
void ask_for_short_slice();

}  // namespace cotime::platform
