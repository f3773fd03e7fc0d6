#include "platform/detached.h"

namespace cotime::platform {

std::chrono::steady_clock::time_point deadline_in(Nanos time) {
  return std::chrono::steady_clock::now() + time;
}

}  // namespace cotime::platform
