// The clock page, byte for byte. One agent writes it, and applications map it read-only.
//
// It is a ring of entries, and `head` names the one in force. The writer fills the next entry and then
// moves `head`, so a writer that stalls or dies leaves a whole entry behind. The move may come later than
// the writer meant, when the old course has already passed the new one. So a new entry is *unsettled* until
// the writer has made sure that no reading of the old one is ahead of it; until then each reader makes sure
// of that itself. docs/clock-page.md has the argument, and tests/model checks it.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <string>

#include "clock/course.h"
#include "clock/shortcut.h"
#include "platform/mapping.h"

namespace cotime::clock {

// If the old course is ahead by no more than this, it is quicker to let the new one pass it than to look up
// what readers really saw.
constexpr Nanos kLongestWait{2000};
// Ends such a wait even if the counter stands still. At half speed it takes under 300 reads.
constexpr int kMostWaitingReads = 400;

// The words that outsiders raise to void the clock.
struct Markers {
  std::uint64_t vmclock = 0;
  std::uint64_t region = 0;
  std::uint64_t alarm = 0;

  // Shifted apart, so that a restore which lowers one and raises another does not cancel.
  [[nodiscard]] std::uint64_t digest() const {
    return vmclock + std::rotl(region, 21) + std::rotl(alarm, 42);
  }
};

// The files that hold the markers, by inode number; 0 for none.
struct MarkerFiles {
  std::uint64_t vmclock = 0;
  std::uint64_t region = 0;

  [[nodiscard]] std::uint64_t digest() const { return vmclock + std::rotl(region, 32); }
};

// What an ordinary read needs besides the shortcut.
struct Terms {
  std::uint64_t epoch = 0;  // The course's.
  std::uint64_t markers_digest = 0;
  std::uint64_t files_digest = 0;
  // A mark is a time plus this. It makes marks keep rising when a new epoch sets the clock back.
  std::int64_t mark_bias = 0;
  std::uint32_t disruptions = 0;
  Status ceiling = Status::kUnsynced;  // The course's.
};

struct alignas(64) Entry {
  Terms terms;
  Shortcut shortcut;
  Course course;
  // 1 if it is the first after a disruption, so that the entry before says nothing of what readers saw.
  std::uint64_t rebased = 0;
  Markers markers;  // The values that the course accounts for.
  MarkerFiles files;
  std::array<std::uint64_t, 4> spare{};
};

struct Head {
  std::uint64_t word = 0;

  [[nodiscard]] static Head of(std::uint64_t generation, bool settled) {
    return {generation << 1U | (settled ? 0U : 1U)};
  }
  [[nodiscard]] std::uint64_t generation() const { return word >> 1U; }
  [[nodiscard]] bool settled() const { return (word & 1U) == 0; }
  friend bool operator==(const Head&, const Head&) = default;
};

// An absolute path, padded with zeros.
class PathField {
 public:
  void set(const std::filesystem::path& path);  // Throws BadInput if it does not fit.
  [[nodiscard]] std::array<char, 1024> get() const;

 private:
  std::array<std::atomic<char>, 1024> text_;
};

using BootId = std::array<char, 40>;

// Fixed when the page is made. Every layout version starts with the same two words.
struct PageHeader {
  static constexpr std::uint64_t kMagic = 0x4B'43'4C'43'4D'54'4F'43;  // "COTMCLCK"
  static constexpr std::uint64_t kVersion = 2;

  std::uint64_t magic = kMagic;
  std::uint64_t version = kVersion;
  BootId boot{};
  std::uint64_t tick_scale = 0;  // 0 if there is a counter file.
  std::uint64_t counter_inode = 0;
  PathField counter;
};

struct Page {
  static constexpr std::size_t kEntries = 1024;  // Eight seconds of history at 128 rounds a second.
  static constexpr std::size_t kEntryWords = sizeof(Entry) / 8;
  using Words = std::array<std::uint64_t, kEntryWords>;

  struct Slot {
    std::array<std::atomic<std::uint64_t>, kEntryWords> words;

    // The entry, or its part at `offset`. The result is whole only if the page holds() it afterwards.
    template <class Part>
    [[nodiscard, gnu::always_inline]] Part load(std::size_t offset) const {
      const auto* source = &words[offset / 8];
      Part part;
#pragma GCC unroll 64
      for (std::size_t i = 0; i < sizeof part / 8; ++i) {
        // Pairs with store(): whoever sees a newer word also sees the head that made this entry the spare.
        const std::uint64_t word = source[i].load(std::memory_order_acquire);
        std::memcpy(reinterpret_cast<std::byte*>(&part) + i * sizeof word, &word, sizeof word);
      }
      return part;
    }
  };

  PageHeader header;
  // A reader that catches these half-written finds no file with the entry's inode, and tries again.
  PathField vmclock;
  PathField region;
  alignas(4096) std::atomic<std::uint64_t> head_word;
  alignas(4096) std::array<Slot, kEntries> entries;

  // Pairs with the writer's store, which follows the entry's words.
  [[nodiscard]] Head head() const { return {head_word.load(std::memory_order_acquire)}; }

  [[nodiscard]] const Slot& slot(std::uint64_t generation) const { return entries[generation % kEntries]; }

  template <class Part = Entry>
  [[nodiscard, gnu::always_inline]] Part load(std::uint64_t generation, std::size_t offset = 0) const {
    return slot(generation).load<Part>(offset);
  }

  [[nodiscard]] bool holds(std::uint64_t generation) const {
    return head().generation() - generation < kEntries - 1;
  }

  void store(std::uint64_t generation, const Entry& entry) {
    Words words;
    std::memcpy(words.data(), &entry, sizeof entry);
    auto& target = entries[generation % kEntries].words;
    for (std::size_t i = 0; i < kEntryWords; ++i) target[i].store(words[i], std::memory_order_release);
  }
};

static_assert(sizeof(Entry) <= 448 && offsetof(Entry, shortcut) == 40 && offsetof(Entry, course) == 144);
static_assert(offsetof(Page, head_word) == 4096 && offsetof(Page, entries) == 8192);

// The running kernel's boot.
[[nodiscard]] BootId this_boot();

// Maps a page of this version and boot. Throws std::system_error: EINVAL if the file is no clock page,
// EPROTO if it has another version, ESTALE if it is from another boot.
[[nodiscard]] platform::Mapping map_page(const std::filesystem::path& path, platform::Access access);

// The file or folder beside the page whose name ends in `suffix`.
[[nodiscard]] std::filesystem::path beside(const std::filesystem::path& page, const char* suffix);

}  // namespace cotime::clock
