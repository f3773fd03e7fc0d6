// Who keeps the time on a host: the daemon, or its standby. It is the head of the file `daemon.notes`.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/base/time.h"
#include "protocol/records/reference_standing.h"

namespace cotime::records {

struct DutyReport {
  // How long ago each was last fit to serve. It is kUnbounded for one that never was.
  Nanos daemon_silent = kUnbounded;
  Nanos standby_silent = kUnbounded;
  std::uint64_t standby_guests = 0;                  // Whose regions it has.
  std::uint64_t standby_ticks = 0;                   // In which a standby has served, since the notes began.
  ReferenceState reference = ReferenceState::kFine;  // Neither serves unless it is fine.
  std::optional<bool> same_guests;  // As the daemon last had. Empty beside a program of 0.8.0.
  std::uint64_t standby_shortfalls = 0;
};

// The times are by CLOCK_MONOTONIC_RAW, and 0 means never.
struct Duty {
  std::uint64_t key;  // Of the notes' layout, on this boot.
  // Stands for the daemon's timescale and steering limit. A standby that was briefed on any other terms does
  // nothing, so a daemon of any release dismisses it by writing 0 at this place.
  std::atomic<std::uint64_t> terms;
  ReferenceStanding standing;
  std::atomic<Nanos> daemon_kept;
  // The standby writes these three.
  std::atomic<Nanos> standby_ready;
  std::atomic<std::uint64_t> standby_guests;
  std::atomic<std::uint64_t> standby_ticks;
  // Each one's digest of its list of guests, which it writes before it serves them.
  std::atomic<std::uint64_t> daemon_list;
  std::atomic<std::uint64_t> standby_list;
  std::atomic<std::uint64_t> standby_shortfalls;  // Its shortfall_bits().
  // When another task last kept a responder of either process waiting for half a tick, by the reference.
  std::atomic<HostTime> crowded;
  // A program of 0.8.0 renews its time, and leaves the words above as they were. So those count only while
  // these copies of the two times keep up.
  std::atomic<Nanos> daemon_kept_too;
  std::atomic<Nanos> standby_ready_too;

  void note_kept(Nanos now) { daemon_kept = daemon_kept_too = now; }
  void note_ready(Nanos now) { standby_ready = standby_ready_too = now; }
  // Two responders may store their times in either order.
  [[nodiscard]] static bool keeps_up(const std::atomic<Nanos>& copy, Nanos time) {
    return copy.load() + std::chrono::milliseconds{1} >= time;
  }
  [[nodiscard]] bool has_daemons_words() const { return keeps_up(daemon_kept_too, daemon_kept); }

  // `read_clock` is called last, since either process may renew its time meanwhile.
  template <class ReadClock>
  [[nodiscard]] DutyReport report(ReadClock read_clock) const {
    const Nanos kept = daemon_kept;
    const Nanos ready = standby_ready;
    const Nanos now = read_clock();
    const auto since = [now](Nanos time) { return time > Nanos{} && time <= now ? now - time : kUnbounded; };
    const bool has_standbys_words = keeps_up(standby_ready_too, ready);
    const std::uint64_t daemons = has_daemons_words() ? daemon_list.load() : 0;
    const std::uint64_t standbys = has_standbys_words ? standby_list.load() : 0;
    const auto same = daemons != 0 && standbys != 0 ? std::optional{daemons == standbys} : std::nullopt;
    return {since(kept),
            since(ready),
            standby_guests,
            standby_ticks,
            standing.state(),
            same,
            has_standbys_words ? standby_shortfalls.load() : 0};
  }
};
static_assert(offsetof(Duty, terms) == 8);
static_assert(sizeof(Duty) <= 128);  // The notes of 0.7.0 have only zeros there, behind their key.

}  // namespace cotime::records
