// Tells a disk that hangs from a thread that only gets no core.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>

#include "common/base/time.h"

namespace cotime::platform {

// Make one of these for each piece of work.
class DiskWait {
 public:
  explicit DiskWait(Nanos limit = std::chrono::seconds{5});

  // On the thread that does the work.
  void begin();

  // Whether the worker has waited too long for the disk. One other thread calls this. Each call adds the time
  // since the last, unless the worker could be running.
  [[nodiscard]] bool has_hung();

 private:
  std::atomic<pid_t> worker_ = 0;
  Nanos left_;
  std::chrono::steady_clock::time_point polled_;
};

}  // namespace cotime::platform
