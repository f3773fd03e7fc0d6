// An operator's consent, and the note in which the agent keeps it with the epoch that it is for.
#pragma once

#include <cstdint>

#include "clock/page/page.h"

namespace cotime::clock {

struct Consent {
  bool clock = false;       // The clock may be set back, if it is far ahead.
  bool handles = false;     // Handles go back to the clock, even if that is sound.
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
  Consent consent;                 // The consent that `epoch` may end.
  std::uint64_t token = 0;         // Names the file without which that consent is void.
  std::uint64_t ceiling_file = 0;  // Tells that file from a copy.

  // A clock that has never been set has claimed no boot.
  [[nodiscard]] bool is_named_by(const transport::HostConsent& given) const {
    return (given.boot == boot || given.boot == 0) &&
           (given.epoch == epoch || (given.epoch == former && former != 0));
  }

  friend bool operator==(const EpochNote&, const EpochNote&) = default;
};

// State that the agent must keep even if its page is lost, in the agent's own format. All zeros means none.
using SavedState = std::array<std::uint64_t, 96>;

// The agent's parts of the two files.
struct AgentArea {
  std::array<std::byte, 8064> memory;
  transport::Checksummed<EpochNote> note;

  [[nodiscard]] static AgentArea& of(Page& page) { return *reinterpret_cast<AgentArea*>(&page.agent_area); }
};
static_assert(sizeof(AgentArea) == sizeof(Page::agent_area));

struct CeilingArea {
  struct Kept {
    std::uint64_t generation = 0;
    SavedState saved_state{};
  };

  transport::Checksummed<EpochNote> note;
  transport::Checksummed<Kept> kept;  // It is written before the note.

  [[nodiscard]] SavedState saved_state_for(const EpochNote& noted) const {
    const Kept last = kept.read().value_or(Kept{});
    return last.generation - noted.generation <= 1 ? last.saved_state : SavedState{};
  }

  [[nodiscard]] static CeilingArea& of(CeilingFile& file) {
    return *reinterpret_cast<CeilingArea*>(&file.agent_area);
  }
};
static_assert(sizeof(CeilingArea) <= sizeof(CeilingFile::agent_area));

// Reads the page's note, or else the ceiling's. An agent that died while writing may have torn one of them.
[[nodiscard]] inline std::optional<EpochNote> note_in(const Page& page, const CeilingFile& ceiling) {
  const auto note = reinterpret_cast<const AgentArea*>(&page.agent_area)->note.read();
  return note ? note : reinterpret_cast<const CeilingArea*>(&ceiling.agent_area)->note.read();
}

}  // namespace cotime::clock
