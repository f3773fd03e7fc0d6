// Lets the commands that change a folder's files take turns.
#pragma once

#include <filesystem>

#include "base/time.h"
#include "platform/descriptor.h"

namespace cotime::transport {

// The lock is on a file that only root and the folder's owner can open, and that exists only meanwhile.
class FolderLock {
 public:
  // Thousands of times as long as a turn.
  static constexpr Nanos kPatience = std::chrono::seconds{2};

  // Goes on without the lock once the patience has run out, or at once if no file can be made in the folder.
  explicit FolderLock(const std::filesystem::path& folder, Nanos patience = kPatience);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock();

  // True if another process kept the lock.
  [[nodiscard]] bool timed_out() const { return timed_out_; }
  // Throws std::runtime_error if so.
  void require_turn() const;

 private:
  [[nodiscard]] bool try_to_take();

  std::filesystem::path path_;
  platform::Descriptor file_;
  bool timed_out_ = false;
};

}  // namespace cotime::transport
