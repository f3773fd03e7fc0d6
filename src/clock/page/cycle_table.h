// Where a guest's cycles tell its agent when they sleep, so that it can do its work then.
//
// The table is in the ceiling's file, which any member can write. So what it says is only advice, and the
// agent must do no worse for any value. For the same reason it needs no lock: a note that is torn or stolen
// misplaces a round at worst, and the cycle's next wait mends it. A note that is not renewed expires, and its
// place is then free.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "common/base/time.h"

namespace cotime::clock {

// One thread's sleep, which comes again in each period.
struct SleepPattern {
  RawTime wakes{};  // The end of one of the sleeps.
  Nanos period{};
  Nanos sleep{};  // Zero for a thread that only spins.
  int cpu = 0;

  friend bool operator==(const SleepPattern&, const SleepPattern&) = default;
};

class CycleTable {
 public:
  static constexpr std::size_t kPlaces = 24;

  // Call it once in each period. Cycles with the same period, `phase` and CPU share a note. The note follows
  // shorter sleeps quickly and longer ones slowly, so it shows the part that is nearly always free.
  // It does nothing if the table is full.
  void post(const SleepPattern& pattern, std::int64_t phase, RawTime now) noexcept;

  // Calls `visit` with each note that has not expired. Its period and sleep are within sane limits.
  template <class Visit>
  void for_each(RawTime now, Visit visit) const {
    for (const Note& note : notes_) {
      if (SleepPattern pattern; note.read(now, pattern)) visit(pattern);
    }
  }

 private:
  struct alignas(32) Note {
    [[nodiscard]] bool read(RawTime now, SleepPattern& pattern) const noexcept;

    std::atomic<std::uint64_t> name;  // Its low 16 bits are the CPU.
    std::atomic<std::int64_t> wakes_ns;
    std::atomic<std::int64_t> period_ns;
    std::atomic<std::int64_t> sleep_ns;
  };

  std::array<Note, kPlaces> notes_;
};

static_assert(sizeof(CycleTable) == 768);

}  // namespace cotime::clock
