// The note `last-page` in the state folder, which lists the boots in which a guest's clock was set. It speaks
// when every other trace of them is lost. No call here waits long for a disk that hangs.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "common/platform/detached.h"

namespace cotime::clock {

class DiskNote {
 public:
  // With an empty `folder` there is no note.
  DiskNote(const std::filesystem::path& folder, const std::string& guest, const char* file = "last-page");
  DiskNote(const DiskNote&) = delete;
  DiskNote& operator=(const DiskNote&) = delete;
  ~DiskNote();

  // Asks whether `number` is listed, and waits a second at most.
  void ask(std::uint64_t number);
  // False also if the note is absent. Empty until the disk has said, however late that is.
  [[nodiscard]] std::optional<bool> answer();

  // Starts to add `number`, unless the last attempt is still under way, or it was there a moment ago or when
  // the file was last as it is now.
  void keep(std::uint64_t number);

 private:
  std::filesystem::path file_;
  std::uint64_t signature_;  // Added to each number. A line without one speaks for every guest.
  std::future<bool> asked_;
  std::optional<bool> answer_;
  platform::DiskCopy<std::uint64_t> copy_;
  std::chrono::steady_clock::time_point overdue_;  // For the last attempt.
  std::array<std::uint64_t, 2> imprints_{};        // Before the last two attempts.
};

}  // namespace cotime::clock
