// systemd lets a unit write its state folder through a mount, which leaves with that folder if it is moved or
// deleted. Only a restart brings the mount to the new one.
#pragma once

#include <sys/stat.h>

#include <optional>

namespace cotime::store {

class StateMount {
 public:
  // Asks this process to stop, if systemd gave it the folder and it has become another one that is read-only.
  // It may wait for the disk.
  void restart_if_lost();

 private:
  std::optional<struct stat> given_;
};

}  // namespace cotime::store
