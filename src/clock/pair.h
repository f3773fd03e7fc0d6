// A clock page and the files that hold its markers, mapped side by side. They belong together for life: if
// one is lost, the agent makes a new page in a new epoch, and each handle maps a new Pair.
//
// Nothing here throws, allocates or takes a lock, so a read in a signal handler may map one.
#pragma once

#include <emmintrin.h>

#include <memory>
#include <span>
#include <utility>

#include "clock/page.h"
#include "platform/counter.h"
#include "platform/file_facts.h"
#include "platform/mapping.h"
#include "records/claim.h"
#include "transport/translation_page.h"

namespace cotime::clock {

// The longest that a read waits for another process to get from one store to the next.
constexpr Nanos kPatience = std::chrono::milliseconds{50};

// Spins while `pending`, for kPatience at most. False if that ran out.
template <class Pending>
bool wait_out(const platform::Counter& counter, Pending pending) {
  constexpr int kMostLooks = 2'000'000;  // The same, on a counter that stands.
  const RawTime end = counter.now() + kPatience;
  for (int looks = 0; pending(); ++looks) {
    if (counter.now() > end || looks > kMostLooks) return false;
  }
  return true;
}

// Zeros if it cannot be read.
[[nodiscard]] BootId this_boot() noexcept;

// The id of a new private epoch. It makes no system call.
[[nodiscard]] std::uint64_t draw_private_epoch();

struct Pair;
struct Unmap {
  void operator()(Pair* pair) const noexcept;
};
using MappedPair = std::unique_ptr<Pair, Unmap>;

struct Pair {
  // This process's own, and fixed once the files are attached.
  struct Notes {
    std::uint64_t plain_scale = 0;
    std::uint64_t files_digest = 0;
    MarkerFiles files;
    platform::Counter counter{0};
    platform::Access access = platform::Access::kRead;
    std::span<const std::byte> counter_file;
    struct stat page_file{};
    struct stat copy_file{};
    struct stat region_file{};  // Zeros if its path did not lead to it.
    bool region_is_device = false;
    BootId boot{};
    std::uint64_t consent_word = 0;  // As the page had it just before `at_opening`.
    Entry at_opening;
    const Pair* earlier = nullptr;        // Of the same handle.
    mutable std::atomic<bool> cut_short;  // A file was, and zeros have taken its place.
    // A signal whose marker was given up on, because the process that was raising it has stalled or died.
    mutable std::atomic<std::uint64_t> abandoned;
    mutable std::atomic<bool> regrown;     // Zeros lie over `region`, but the file is whole again.
    mutable std::atomic<bool> superseded;  // A later agent has begun a page without finding this one.
    // A private epoch, from when the page is lost and this handle has had to stay on it.
    mutable std::atomic<std::uint64_t> own_epoch;
    // The clock here has yet to pass the handle's readings on earlier pages.
    mutable std::atomic<bool> behind_mark;
    std::uint64_t waiting_epoch = draw_private_epoch();   // For while the handle stands ahead of the others.
    mutable std::atomic<std::uint32_t> count_on_leaving;  // The handle's disruptions once it has followed.
  };

  struct Glance {
    std::uint64_t digest;
    HostTime host;
  };

  // Maps the page at `path`, and its counter. Returns 0 or an errno, as cotime_open() does. With an `earlier`
  // pair the page must be of the same boot, and that pair's locked memory is given up if it is needed.
  [[nodiscard]] static int map(const char* path, platform::Access access, const Pair* earlier,
                               MappedPair& result) noexcept;

  // Maps the files that `entry` names, from descriptors that were `lent` or else from their paths. Returns 0
  // or an errno: ESTALE if there is only another file.
  [[nodiscard]] int attach(const Entry& entry, const char* vmclock_path, const char* region_path,
                           std::span<const platform::Descriptor> lent = {}) noexcept;

  // Maps the copy of the last entry, if there is one.
  void attach_copy(const char* path) noexcept;

  // False if `entry`, which was loaded under `head`, is not the agent's last word: the page has been cut
  // short, written over, or put back to an earlier state.
  [[nodiscard]] bool vouches_for(Head head, const Entry& entry) const;

  // The last entry that is known, for when it does not.
  [[nodiscard]] Entry salvage() const;

  [[nodiscard]] bool was_set() const { return page.is_set != 0 || salvage().terms.is_set(); }

  // What a summary's `word` says, beside an entry in `epoch`.
  [[nodiscard, gnu::always_inline]] Consent consent(std::uint64_t word, std::uint64_t epoch) const {
    if (word != Consent::kUnstated) return {word};
    if (epoch == notes.at_opening.terms.model.epoch) return {};
    const EpochNote* const note = page.note_on(epoch);
    return note != nullptr ? Consent{note->consent.load()} : Consent::implied_by(epoch);
  }

  // Lets go of the files. Other threads may still be reading here, and find zeros.
  void release() const noexcept;

  [[nodiscard]] const records::HostStatus& host_status() const {
    return *reinterpret_cast<const records::HostStatus*>(&region[records::kHostStatusOffset]);
  }
  // The one that the last look() found.
  [[nodiscard]] const records::HostStatus& watched_status() const {
    return *reinterpret_cast<const records::HostStatus*>(
        &(notes.regrown ? region_again.data() : region.data())[records::kHostStatusOffset]);
  }
  [[nodiscard]] bool region_was_cut() const { return notes.cut_short && !host_status().signal().present(); }
  [[nodiscard]] const transport::TranslationPage& translations() const {
    return *reinterpret_cast<const transport::TranslationPage*>(&region[transport::kTranslationPageOffset]);
  }
  [[nodiscard]] records::Claim& claim() const {
    return *reinterpret_cast<records::Claim*>(const_cast<std::byte*>(&region[records::kClaimOffset]));
  }

  // Take these after the counter: they are raised before a guest runs again.
  [[nodiscard]] Markers markers(const records::HostStatus& status) const {
    return {status.signal(), vmclock.disruption_marker.load(std::memory_order_acquire)};
  }

  // In one access to the region, made after `counter` was read.
  [[nodiscard, gnu::always_inline]] std::pair<records::Signal, HostTime> signal_and_host_time(
      std::uint64_t counter) const {
    __m128i words;
    asm volatile("movdqa %1, %0" : "=x"(words) : "m"(platform::after(counter, host_status())) : "memory");
    return {{static_cast<std::uint64_t>(_mm_cvtsi128_si64(words))},
            host_time(_mm_cvtsi128_si64(_mm_unpackhi_epi64(words, words)))};
  }

  // Likewise, with vmclock's marker.
  [[nodiscard, gnu::always_inline]] Glance glance(std::uint64_t counter) const {
    const auto [signal, host] = signal_and_host_time(counter);
    return {
        digest_of({signal, vmclock.disruption_marker.load(std::memory_order_acquire)}, notes.files_digest),
        host};
  }

  // The dates of the marker and the alarm are fetched only if the signal is not the `known` one.
  [[nodiscard]] View look(records::Signal known) const;

  // False if the mapped region, which is the file `facts`, is another than the one that `entry` was made for.
  [[nodiscard]] bool region_fits(const Entry& entry, const struct stat& facts) const;

  Page page;
  alignas(4096)
      std::array<std::byte, transport::kTranslationPageOffset + sizeof(transport::TranslationPage)> region;
  // Its start once more. Nothing touches this while the file is short, so it outlasts a cut.
  alignas(4096) std::array<std::byte, 4096> region_again;
  alignas(4096) records::VmclockPage vmclock;
  alignas(4096) EntryCopy copy;
  alignas(4096) Notes notes;
};

}  // namespace cotime::clock
