// systemd lets a unit write its state folder through a mount, which leaves with that folder if it is moved or
// deleted, and is missing or read-only if the disk was ailing at the start. Only a restart makes a new mount.
#pragma once

#include <sys/stat.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <utility>
#include <vector>

#include "common/platform/descriptor.h"

namespace cotime::store {

class StateMount {
 public:
  // The unit's own folder, and `state` if that is another. None, unless systemd runs this program.
  [[nodiscard]] static std::vector<StateMount> of_unit(const std::filesystem::path& state);

  // Asks this process to stop, if systemd gave it the folder, that has been replaced, deleted or mended, and
  // nobody is still at work on it. It may wait for the disk. Call it from one thread.
  void restart_if_lost();

 private:
  enum class Obstacle { kNone, kMissing, kReadOnly, kErrors };  // To writing, from the least.

  StateMount(std::filesystem::path folder, bool made_at_start)
      : folder_(std::move(folder)), made_at_start_(made_at_start) {}

  [[nodiscard]] bool has_been_mended(Obstacle found);
  [[nodiscard]] bool has_come_to_rest(const struct stat& found, bool exists);

  std::filesystem::path folder_;
  bool made_at_start_;  // Otherwise systemd may refuse to start the program while the folder is missing.
  platform::Descriptor given_;
  std::optional<Obstacle> first_obstacle_;
  std::optional<struct stat> last_found_;
  std::chrono::steady_clock::time_point found_since_;
};

}  // namespace cotime::store
