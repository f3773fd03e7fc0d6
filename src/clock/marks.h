// What readers last saw. After a backward jump of the counter, nothing else knows it.
//
// Each handle has a file in the folder beside the page, and each thread a cache line in that file, so an
// ordinary read shares nothing. Only a file's owner can write or shorten it, and others read it without
// mapping it. A file outlives its handle and passes, marks and all, to that user's next one.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "clock/page.h"

namespace cotime::clock {

// A reader offers a mark, checks that the page and the markers still stand, and only then gives it out. So
// whoever looks after a change finds an offer for every reading from before it. An offer may come to nothing.
struct alignas(64) Mark {
  std::atomic<std::int64_t> offered;
  std::atomic<std::int64_t> given;
};

struct HighestMarks {
  std::int64_t offered = 0;  // Never below `given`.
  std::int64_t given = 0;
};

// The highest mark that an honest reader could have left before a disruption: a little past the newest time
// that the agent or the host has vouched for.
[[nodiscard]] std::int64_t plausible_mark(const Entry& entry, HostTime host);

class MarkFolder {
 public:
  explicit MarkFolder(const std::filesystem::path& page);

  // For the agent: makes the folder, open to all users, and empties it.
  void create() const;
  void clear() const;

  // Marks in files of other users, who may lie, count up to `limit` only. Marks that the caller is
  // unable to look at count as `limit`. It does not allocate.
  [[nodiscard]] HighestMarks highest(std::int64_t limit) const noexcept;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

class MarkFile {
 public:
  static constexpr std::size_t kMarks = 64;
  // For threads that find no mark free, and for every thread of a process that inherited the handle.
  static constexpr std::uint32_t kShared = 0;

  explicit MarkFile(const MarkFolder& folder);
  MarkFile(const MarkFile&) = delete;
  MarkFile& operator=(const MarkFile&) = delete;
  ~MarkFile();

  // Whether the calling thread has a mark to itself yet, and that mark.
  [[nodiscard]] bool has_own() const { return own_offset() < (kMarks - 1) * sizeof(Mark); }
  [[nodiscard]] Mark& own() const {
    return *reinterpret_cast<Mark*>(reinterpret_cast<std::byte*>(marks_ + 1) + own_offset());
  }

  // The calling thread's number, after trying to get it one; otherwise kShared.
  [[nodiscard]] std::uint32_t number() const noexcept;

  [[nodiscard]] Mark& operator[](std::uint32_t number) const { return marks_[number]; }

  // This file's own, which needs no system call that could fail.
  [[nodiscard]] HighestMarks highest() const noexcept;

 private:
  friend struct ThreadNumbers;

  // A place is a mark's offset in the file, with the count of forks in its upper half. So one comparison
  // tells both that a thread has a number and that the handle is this process's own.
  [[nodiscard]] std::uint64_t own_offset() const { return thread_place - first_place_; }

  [[gnu::tls_model("initial-exec")]] static inline thread_local std::uint64_t thread_place = 0;

  Mark* marks_ = nullptr;
  std::uint64_t first_place_;  // Of number 1, in the process that opened the handle.
};

// For words that several threads may write.
inline void raise_to(std::atomic<std::int64_t>& word, std::int64_t value) {
  std::int64_t seen = word.load(std::memory_order_relaxed);
  while (seen < value && !word.compare_exchange_weak(seen, value)) {
  }
}

}  // namespace cotime::clock
