// How long one thread has been ready to run while another task had its core, by the kernel's own count.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "base/time.h"
#include "platform/descriptor.h"

namespace cotime::platform {

// Of the thread that constructs it. It does not allocate.
class RunDelay {
 public:
  // Since the last call. Zero if the kernel keeps no such count.
  [[nodiscard]] Nanos take() {
    std::array<char, 64> line{};  // The time on a core, this delay, and the number of turns.
    const ssize_t size = std::max<ssize_t>(::pread(file_.get(), line.data(), line.size(), 0), 0);
    char* const end = line.data() + size;
    std::int64_t total = total_;
    if (char* const space = std::find(line.data(), end, ' '); space != end)
      std::from_chars(space + 1, end, total);
    return Nanos{total - std::exchange(total_, total)};
  }

 private:
  Descriptor file_{::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  std::int64_t total_ = 0;
};

}  // namespace cotime::platform
