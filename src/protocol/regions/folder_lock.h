// Lets the commands that change a folder's files take turns.
#pragma once

#include <filesystem>
#include <optional>

#include "common/base/time.h"
#include "common/platform/descriptor.h"

namespace cotime::regions {

// The lock is on a file that only root and the folder's owner can open, and that exists only meanwhile.
// Root does not wait for a lock that another user can hold. In such a user's folder, its commands take turns
// by a file in /run, and try the folder's own lock just once.
class FolderLock {
 public:
  // Thousands of times as long as a turn.
  static constexpr Nanos kPatience = std::chrono::seconds{2};

  // Goes on without the lock once the patience has run out, or at once if no file can be made in the folder.
  explicit FolderLock(const std::filesystem::path& folder, Nanos patience = kPatience);

  // True if another process kept the lock.
  [[nodiscard]] bool timed_out() const { return waited_for().refused(); }
  // Throws std::runtime_error if so.
  void require_turn() const;
  // True if root has gone ahead while a lesser user has its turn.
  [[nodiscard]] bool shared() const { return roots_ && own_.refused(); }

 private:
  class File {
   public:
    File(std::filesystem::path path, Nanos patience);
    File(const File&) = delete;
    File& operator=(const File&) = delete;
    ~File();

    [[nodiscard]] bool refused() const { return refused_; }
    [[nodiscard]] const std::filesystem::path& path() const { return path_; }

   private:
    [[nodiscard]] bool try_to_take();

    std::filesystem::path path_;
    platform::Descriptor file_;
    bool refused_ = false;
  };

  [[nodiscard]] static std::optional<File> roots_lock(const std::filesystem::path& folder, Nanos patience);
  [[nodiscard]] const File& waited_for() const { return roots_ ? *roots_ : own_; }

  std::optional<File> roots_;
  File own_;
};

}  // namespace cotime::regions
