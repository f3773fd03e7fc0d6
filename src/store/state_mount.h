// systemd lets a unit write its state folder through a mount, which leaves with that folder if it is moved or
// deleted. Only a restart brings the mount to the new one.
#pragma once

#include <sys/stat.h>

#include <chrono>
#include <optional>

#include "platform/descriptor.h"

namespace cotime::store {

class StateMount {
 public:
  // Asks this process to stop, if systemd gave it the folder, that has been replaced or deleted, and nobody
  // is still at work on it. It may wait for the disk. Call it from one thread.
  void restart_if_lost();

 private:
  [[nodiscard]] bool has_come_to_rest(const struct stat& found);

  platform::Descriptor given_;
  std::optional<struct stat> last_found_;
  std::chrono::steady_clock::time_point found_since_;
};

}  // namespace cotime::store
