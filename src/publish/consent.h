// An operator's consent, and the note in which the agent keeps it with the epoch that it is for.
#pragma once

#include <cstdint>

namespace cotime::clock {

struct Consent {
  bool clock = false;       // It may be set back, if it is far ahead.
  bool handles = false;     // They go back to the clock, even if that is sound.
  std::uint64_t heard = 0;  // The id of the last that came from the host. It stays when that has ended.

  [[nodiscard]] bool stands() const { return clock || handles; }
  friend Consent operator|(Consent a, Consent b) {
    return {a.clock || b.clock, a.handles || b.handles, a.heard};
  }
  friend bool operator==(const Consent&, const Consent&) = default;
};

// Both the page and the ceiling's file hold it, since either keeps the next clock up when the other is lost.
struct EpochNote {
  std::uint64_t boot = 0;  // Of the guest.
  std::uint64_t epoch = 0;
  std::uint64_t timescale = 0;
  std::uint64_t generation = 0;    // A ceiling that names neither this nor the next is rubbish.
  std::uint64_t former = 0;        // The epoch of the lost files that this one goes on from, or 0.
  Consent consent;                 // That `epoch` may end.
  std::uint64_t token = 0;         // Names the file without which that consent is void.
  std::uint64_t ceiling_file = 0;  // Tells that file from a copy.

  friend bool operator==(const EpochNote&, const EpochNote&) = default;
};

}  // namespace cotime::clock
