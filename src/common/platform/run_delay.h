// How long one thread has been ready to run while another task had its core, by the kernel's own count.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "common/base/time.h"
#include "common/platform/descriptor.h"

namespace cotime::platform {

// Measures the thread that constructs it. It does not allocate.
class RunDelay {
 public:
  struct Waits {
    Nanos time{};
    std::int64_t count = 0;  // How often it was given a core.
  };

  // Since the last call. Zero if the kernel keeps no such count.
  [[nodiscard]] Waits take() {
    std::array<char, 64> line{};  // The time on a core, this delay, and the number of turns.
    const ssize_t size = std::max<ssize_t>(::pread(file_.get(), line.data(), line.size(), 0), 0);
    char* const end = line.data() + size;
    std::int64_t total = total_;
    std::int64_t count = count_;
    if (char* const space = std::find(line.data(), end, ' '); space != end) {
      if (const char* const next = std::from_chars(space + 1, end, total).ptr; next != end)
        std::from_chars(next + 1, end, count);
    }
    return {Nanos{total - std::exchange(total_, total)}, count - std::exchange(count_, count)};
  }

 private:
  Descriptor file_{::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  std::int64_t total_ = 0;
  std::int64_t count_ = 0;
};

}  // namespace cotime::platform
