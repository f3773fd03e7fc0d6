// The clock page, byte for byte. One agent writes it, and applications map it read-only.
//
// It is a ring of entries, and `head` names the one in force. The writer fills the next entry and then
// moves `head`, so a writer that stalls or dies leaves a whole entry behind. The move may come later than
// the writer meant, when the old model has already passed the new one. So a new entry is *unsettled* until
// the writer has waited for the new model to pass every reading of the old; until then each handle does
// that wait itself, once. docs/clock-page.md has the argument, and tests/model checks it.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <filesystem>

#include "clock/consent.h"
#include "clock/shortcut.h"
#include "clock/terms.h"

namespace cotime::clock {

// The files that hold the markers, as file_number() names them; 0 for none.
struct MarkerFiles {
  std::uint64_t vmclock = 0;
  std::uint64_t region = 0;

  // Spread over the word, so that a change of file cannot cancel a change of marker.
  [[nodiscard]] std::uint64_t digest() const {
    return vmclock * 0xBF58'476D'1CE4'E5B9U + region * 0x9E37'79B9'7F4A'7C15U;
  }
  friend bool operator==(const MarkerFiles&, const MarkerFiles&) = default;
};

// One word that changes if a marker does, or a file that holds one.
[[nodiscard]] inline std::uint64_t digest_of(const Markers& markers, std::uint64_t files_digest) {
  return markers.signal.word + std::rotl(markers.vmclock, 21) + files_digest;
}

struct Entry {
  Terms terms;
  MarkerFiles files;
  std::uint64_t retracted = 0;  // Set to 1, in place, if its bound is later found to be false.
  std::uint64_t reserved = 0;   // Release 0.3.0 gives it a meaning.
  // The page's random identity, which its region holds too. 0 from an agent of release 0.3.0.
  std::uint64_t claim = 0;
  // The signal at a moment when this entry had passed every earlier reading. kNoWitness until then, and 0
  // where none is needed. See Page::bear_witness().
  std::uint64_t witness = 0;

  static constexpr std::uint64_t kNoWitness = 1;

  [[nodiscard]] std::uint64_t digest() const { return digest_of(terms.markers, files.digest()); }
  // Every entry names a region, unless its part of the file has been lost.
  [[nodiscard]] bool is_blank() const { return files.region == 0; }
  // The agent has ended the page, and moves this clock by hand.
  [[nodiscard]] bool is_stopped() const { return terms.published_at == RawTime{}; }
};

// All that an ordinary read needs of an entry.
struct Summary {
  struct Caveats {
    std::uint32_t disruptions = 0;
    Status ceiling = Status::kUnsynced;
  };

  Shortcut shortcut;
  // The part of the shortcut's span in which the agent cannot yet have fallen silent.
  Nanos fresh{};
  std::uint64_t digest = 0;
  std::uint64_t epoch = 0;
  Caveats caveats;
  Consent consent{Consent::kUnstated};  // The latest. A careful read takes it from here too.
};

// Longer than the slowest guest's period, as a rule. Past it, readers look now and then for a newer page.
constexpr Nanos kSilence = std::chrono::milliseconds{500};

struct Head {
  static constexpr std::uint64_t kUnsettled = 1;
  static constexpr std::uint64_t kMoved = 2;  // The page has ended, and its path names another.

  std::uint64_t word = 0;

  [[nodiscard]] static Head of(std::uint64_t generation, bool settled) {
    return {generation << 2U | (settled ? 0U : kUnsettled)};
  }
  [[nodiscard]] std::uint64_t generation() const { return word >> 2U; }
  [[nodiscard]] bool settled() const { return (word & kUnsettled) == 0; }
  [[nodiscard]] bool moved() const { return (word & kMoved) != 0; }
  [[nodiscard]] bool ordinary() const { return (word & (kUnsettled | kMoved)) == 0; }
  friend bool operator==(const Head&, const Head&) = default;
};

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

using BootId = std::array<char, 40>;

// Fixed when the page is made. Every layout version starts with the same two words.
struct PageHeader {
  static constexpr std::uint64_t kMagic = 0x4B'43'4C'43'4D'54'4F'43;  // "COTMCLCK"
  static constexpr std::uint64_t kVersion = 2;

  std::uint64_t magic = kMagic;
  std::uint64_t version = kVersion;
  BootId boot{};
  std::uint64_t inode = 0;        // The page's own.
  std::uint64_t tick_scale = 0;   // 0 if there is a counter file.
  std::uint64_t plain_scale = 0;  // As platform::PlainCounter has it.
  std::uint64_t counter_file = 0;
  std::uint64_t epoch_offset = 0;  // Added to the first epoch, if this boot has had another page.
  std::array<std::uint64_t, 4> spare{};
  PathText counter{};

  friend bool operator==(const PageHeader&, const PageHeader&) = default;
};

// A value that is copied word by word. A copy is whole only if the head shows so afterwards.
template <class T>
struct alignas(64) Slot {
  std::array<std::atomic<std::uint64_t>, sizeof(T) / 8> words;

  // The value, or its part at `offset`.
  template <class Part>
  [[gnu::always_inline]] void load_into(Part& part, std::size_t offset = 0) const {
    const auto* source = &words[offset / 8];
#pragma GCC unroll 64
    for (std::size_t i = 0; i < sizeof part / 8; ++i) {
      // Pairs with store(): whoever sees a newer word also sees the head that made this slot the spare.
      const std::uint64_t word = source[i].load(std::memory_order_acquire);
      std::memcpy(reinterpret_cast<std::byte*>(&part) + i * sizeof word, &word, sizeof word);
    }
  }

  template <class Part = T>
  [[nodiscard, gnu::always_inline]] Part load(std::size_t offset = 0) const {
    Part part;
    load_into(part, offset);
    return part;
  }

  void store(const T& value) {
    std::array<std::uint64_t, sizeof(T) / 8> plain;
    std::memcpy(plain.data(), &value, sizeof value);
    for (std::size_t i = 0; i < plain.size(); ++i) words[i].store(plain[i], std::memory_order_release);
  }
};

// What an agent of release 0.4.0 neither writes nor erases. It is still true while the clock is in `epoch`.
struct EpochNote {
  std::atomic<std::uint64_t> epoch;  // Stored last.
  std::atomic<std::uint64_t> consent;
  std::atomic<std::uint64_t> since;  // Every generation from this one on is in the epoch.
};

struct Page {
  static constexpr std::size_t kEntries = 2048;  // Two seconds of history at the highest rate of rounds.
  // This far past a summary lies the one that takes over when its trust has lapsed.
  static constexpr std::size_t kToLapsed = 2;

  PageHeader header;
  // A reader that catches these half-written finds no file with the entry's identity, and tries again.
  PathField vmclock;
  PathField region;
  std::atomic<std::uint64_t> is_set;  // 1 once the clock has been. Readers move only to such a page.
  std::atomic<std::uint64_t>
      ending;  // 1 from just before the head says "moved" until the clock has been stopped.
  std::uint64_t spare;
  std::atomic<std::uint64_t> region_device;  // The file system that the region is on, or 0.
  std::array<EpochNote, 2> epoch_notes;      // As the summaries, so that one is of the entry in force.
  alignas(128) std::atomic<std::uint64_t> head_word;
  alignas(128) std::array<Slot<Summary>, 2 + kToLapsed> summaries;
  alignas(4096) std::array<std::byte, 8192> agent_area;  // Readers never look at it.
  std::array<Slot<Entry>, kEntries> entries;

  // Pairs with the writer's store, which follows the slots' words.
  [[nodiscard]] Head head() const { return {head_word.load(std::memory_order_acquire)}; }

  [[nodiscard]] const Slot<Summary>& summary(std::uint64_t generation) const {
    return summaries[generation % 2];
  }
  // Null if there is none.
  [[nodiscard, gnu::always_inline]] const EpochNote* note_on(std::uint64_t epoch) const {
    for (const EpochNote& note : epoch_notes) {
      if (note.epoch.load(std::memory_order_acquire) == epoch) return &note;
    }
    return nullptr;
  }
  [[nodiscard]] Entry load(std::uint64_t generation) const { return entries[generation % kEntries].load(); }

  void load_into(std::uint64_t generation, Entry& entry) const {
    entries[generation % kEntries].load_into(entry);
  }

  [[nodiscard]] bool holds(std::uint64_t generation) const {
    return head().generation() - generation < kEntries - 1;
  }

  // Of a generation that it need no longer hold. False if that is not known.
  [[nodiscard]] bool was_in(std::uint64_t epoch, std::uint64_t generation) const;

  // The one in force.
  [[nodiscard]] Entry entry() const;

  // False if the file has been cut short, or written over from its start.
  [[nodiscard]] bool intact() const {
    return std::atomic_ref(const_cast<std::uint64_t&>(header.magic)) == PageHeader::kMagic;
  }

  // The word in the summary in force. An entry that is loaded afterwards is no older.
  [[nodiscard]] std::uint64_t consent_word() const;

  void store(std::uint64_t generation, const Entry& entry, Consent consent = {});

  // Readers that meet a marker stand by the entry before as well, until this. It copies the signal in one
  // instruction, which no pause can split. So if any reader has met a marker, the copy shows that marker.
  void bear_witness(std::uint64_t generation, const records::HostStatus& status);

  // True if the entry does not stand alone at a marker. Ask after the marker has been seen.
  [[nodiscard]] bool leans_on_earlier(Head at) const;

  void retract(std::uint64_t generation) {
    entries[generation % kEntries].words[offsetof(Entry, retracted) / 8].store(1);
  }
};

// The last entry once more, in a file of its own, for readers whose page has been cut short.
struct EntryCopy {
  std::atomic<std::uint64_t> turn;
  std::atomic<std::uint64_t> ending;  // As the page's, and also 1 while another entry is on its way.
  // One that the page's head has reached. A page that shows less is an older copy of itself.
  std::atomic<std::uint64_t> generation;
  std::atomic<std::uint64_t> inode;    // This file's own, or 0.
  std::atomic<std::uint64_t> consent;  // As the page's summary. It is stored after the entry.
  // For an agent that finds no page: a name for the boot and the counter, and the header's scale.
  std::atomic<std::uint64_t> boot;
  std::atomic<std::uint64_t> tick_scale;
  std::atomic<std::uint64_t> own_turn;  // As `turn`, but an agent of release 0.4.0 leaves it behind.
  std::array<Slot<Entry>, 2> slots;

  void store(const Entry& entry);
  [[nodiscard]] Entry load() const;
};

// All of that file. Readers ask only for its first part, and earlier releases make no more.
struct CopyFile {
  EntryCopy copy;
  alignas(128) std::array<std::byte, 512> inquest;  // See KeptInquest.
  alignas(128) std::array<std::byte, 128> consent;  // See guest::ConsentKeeper.

  // False if an agent has run since that kept nothing beside the entry, so that what lies there is stale.
  [[nodiscard]] bool is_kept_up() const { return copy.own_turn >= copy.turn; }

  // `copy` begins a page of memory, all of which shows the file.
  [[nodiscard]] static CopyFile& around(EntryCopy& copy) { return *reinterpret_cast<CopyFile*>(&copy); }
};

constexpr const char* kCopySuffix = ".last";
constexpr const char* kLostSuffix = ".lost";  // The copy of a lost page, until the next page is set.
constexpr const char* kDraftSuffix = ".next";

// The file beside the page whose name ends in `suffix`.
[[nodiscard]] std::filesystem::path beside(const std::filesystem::path& page, const char* suffix);

static_assert(offsetof(EntryCopy, slots) == 64 && offsetof(Page, epoch_notes) == 3232);
static_assert(offsetof(CopyFile, inquest) == 640 && sizeof(CopyFile) <= 4096);
static_assert(sizeof(Entry) == 256 && sizeof(Summary) == 128 && sizeof(PageHeader) == 1152);
static_assert(offsetof(Page, head_word) == 3328 && offsetof(Page, summaries) == 3456 &&
              offsetof(Page, agent_area) == 4096 && offsetof(Page, entries) == 12288);

}  // namespace cotime::clock
