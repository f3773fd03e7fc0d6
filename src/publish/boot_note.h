// The note in the state folder that names the last boot in which the clock was set. It shows that there was
// an earlier page when every other trace of it is lost. No call here waits for a disk that hangs.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <future>

namespace cotime::clock {

class BootNote {
 public:
  // With an empty `folder` there is no note.
  BootNote(const std::filesystem::path& folder, std::uint64_t boot);
  BootNote(const BootNote&) = delete;
  BootNote& operator=(const BootNote&) = delete;
  ~BootNote();

  // False if the note is absent or names another boot. True also if the disk takes over a second to say.
  [[nodiscard]] bool may_name_this_boot() const;

  // Starts to write the note, unless it was there a moment ago or the last attempt is still under way.
  void keep();

 private:
  std::filesystem::path file_;
  std::uint64_t boot_;
  std::future<bool> writing_;
  std::chrono::steady_clock::time_point overdue_;  // For `writing_`.
  bool written_ = false;
};

}  // namespace cotime::clock
