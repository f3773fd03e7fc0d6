// The clock page and its ceiling, byte for byte. One agent writes the page, and applications map it
// read-only. docs/internals/clock-page.md has the protocol.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <optional>

#include "clock/page/cycle_table.h"
#include "clock/page/entry.h"
#include "clock/page/shortcut.h"
#include "clock/page/trail.h"
#include "clock/page/words.h"
#include "common/platform/bell.h"
#include "protocol/transport/layout.h"

namespace cotime::clock {

constexpr const char* kCeilingSuffix = ".ceiling";
// While a mount covers the page or the ceiling, both also have the names of a clock at this suffix.
constexpr const char* kCoveredSuffix = ".covered";

// The file beside the page whose name ends in `suffix`.
[[nodiscard]] std::filesystem::path beside(const std::filesystem::path& page, const char* suffix);

// It holds a Cover.
using Ceiling = std::atomic<std::uint64_t>;

using BootId = std::array<char, 40>;

// The trace_of() the last reading.
using Latest = std::atomic<std::uint64_t>;

struct alignas(4096) CeilingFile {
  Ceiling word;
  // A member sets these to 1, since the files may look sound again by the time that an agent comes.
  std::atomic<std::uint64_t> found_lost;
  std::atomic<std::uint64_t> doubted;
  // The last generation that a member found outside SYNCED, with its agent silent and no disruption. It tells
  // the agent that the margin ended before a marker that has no date.
  std::atomic<std::uint64_t> lapsed;
  // A MetMarker. No member reads in a pause, so it tells the agent that it has been held up since.
  std::atomic<std::uint64_t> met_marker;
  alignas(128) Latest latest;  // Apart, so that observers do not pay for its writes.
  alignas(256) CycleTable cycles;
  alignas(1024) BootId boot;                             // As in its page's header.
  alignas(2048) std::array<std::byte, 2048> agent_area;  // Members can write it.
};

static_assert(offsetof(CeilingFile, cycles) == 256 && offsetof(CeilingFile, boot) == 1024);

using PathText = std::array<char, 1024>;

// An absolute path, padded with zeros. Throws BadInput if it does not fit.
[[nodiscard]] PathText text_of(const std::filesystem::path& path);

class PathField {
 public:
  void set(const PathText& text);
  // For the kernel to read.
  [[nodiscard]] const char* c_str() const { return reinterpret_cast<const char*>(text_.data()); }

 private:
  std::array<std::atomic<char>, sizeof(PathText)> text_;
};

// Fixed when the page is made. Every layout version starts with the same two words.
struct PageHeader {
  static constexpr std::uint64_t kMagic = 0x4B'43'4C'43'4D'54'4F'43;  // "COTMCLCK"
  static constexpr std::uint64_t kVersion = 3;

  std::uint64_t magic = kMagic;
  std::uint64_t version = kVersion;
  BootId boot{};
  std::uint64_t inode = 0;       // The page's own.
  std::uint64_t tick_scale = 0;  // 0 if there is a counter file.
  std::uint64_t claim = 0;       // The page's random identity, which its region holds too. It is odd.
  // The files that belong to it for life, as file_number() names them; 0 for none.
  std::uint64_t ceiling_file = 0;
  std::uint64_t counter_file = 0;
  std::uint64_t vmclock_file = 0;
  std::uint64_t region_file = 0;
  std::uint64_t region_device = 0;   // The file system that the region is on.
  std::uint64_t counter_device = 0;  // Likewise for the counter file, or 0.
  PathText counter{};

  friend bool operator==(const PageHeader&, const PageHeader&) = default;
};

// Longer than the slowest guest's period, as a rule. Past it, readers look now and then for a newer page.
constexpr Nanos kSilence = std::chrono::milliseconds{500};

// All that an ordinary read needs of an entry, for one span of the counter.
struct alignas(64) Summary {
  Shortcut shortcut;
  Nanos fresh{};  // The part of the shortcut's span in which the agent cannot yet have fallen silent.
  Markers markers;
  std::uint64_t epoch = 0;
  std::uint64_t caveats = 0;  // The best status, and above it the count of disruptions, as in a reading.
};

struct Publication {
  enum Span : std::uint8_t { kNext, kLast, kLapsed };  // The last is `next` once its trust has lapsed.

  std::array<Summary, 3> summaries;
  std::uint64_t sound_since = 0;  // The stamps of every generation from this one on keep their bounds.
  Entry entry;
};

// A Publication, which is copied word by word.
class Slot {
 public:
  void write(const Entry& entry);

  // The part at `offset`. False if it is torn, or of another generation.
  template <class Part>
  [[nodiscard]] bool read(std::uint64_t generation, std::size_t offset, Part& part) const {
    const std::uint64_t writes = load(writes_);
    for (std::size_t i = 0; i < sizeof part; i += sizeof(std::uint64_t)) {
      const std::uint64_t value = load(word(offset + i));
      std::memcpy(reinterpret_cast<std::byte*>(&part) + i, &value, sizeof value);
    }
    return load(word(offsetof(Publication, entry.terms.generation))) == generation && generation != 0 &&
           writes % 2 == 0 && load(writes_) == writes;
  }

  [[nodiscard]] const std::atomic<std::uint64_t>& word(std::size_t offset) const {
    return words_[offset / 8];
  }

 private:
  alignas(64) std::array<std::atomic<std::uint64_t>, sizeof(Publication) / 8> words_;
  std::atomic<std::uint64_t> writes_;  // Odd while one is under way.
};

struct Page {
  static constexpr std::uint64_t kEnded = std::uint64_t{1} << 63;

  PageHeader header;
  // A reader that catches these half-written finds no file of the header's, and tries again.
  PathField vmclock;
  PathField region;
  // One that the agent could not judge, since it had lost the files of that epoch. Their handles can.
  transport::Checksummed<transport::HostConsent> consent;
  std::uint64_t has_tails;      // Bit 0: page and ceiling were given room past their ends. Bit 1: the region.
  std::uint64_t consent_as_of;  // The last generation that the region knew of then, or 0.
  transport::Checksummed<Roster::Name> trails;
  // A generation that has been put in force, plus kEnded once the page has. The ceiling names that generation
  // or the next.
  alignas(4096) std::atomic<std::uint64_t> head;
  std::array<Slot, 2> slots;
  alignas(4096) std::array<std::byte, 8192> agent_area;

  [[nodiscard]] const Slot& slot(std::uint64_t generation) const { return slots[generation % 2]; }
  [[nodiscard]] Slot& slot(std::uint64_t generation) { return slots[generation % 2]; }

  // A reader that sees a marker wakes the agent with this. A hypervisor cannot.
  [[nodiscard]] platform::Bell bell() const {
    return {&header.magic, static_cast<std::uint32_t>(PageHeader::kMagic)};
  }

  // False if the file has been cut short, or written over from its start.
  [[nodiscard]] bool intact() const {
    return std::atomic_ref(const_cast<std::uint64_t&>(header.magic)) == PageHeader::kMagic;
  }
};

static_assert(sizeof(PageHeader) == 1152 && offsetof(Page, head) == 4096 && sizeof(Page) == 16384);

}  // namespace cotime::clock
