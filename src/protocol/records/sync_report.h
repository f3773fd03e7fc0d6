// What the synchronizer has found, for status and calibration. It is part of the GuestReport.
#pragma once

#include <bit>
#include <cstdint>

#include "common/base/calibration.h"
#include "common/base/path.h"
#include "common/base/time.h"

namespace cotime::records {

// The least corrected one-way delays in the last round that used the path, by the current estimate.
struct PathDelays {
  Nanos to_host{};
  Nanos to_guest{};
};

// What the bound rests on.
enum class Oscillator : std::uint64_t {
  kOwn,
  kShared,
  kRefuted,  // It was vouched for as shared, but the exchanges fit no line. Own, until the guest reboots.
};

// The words of a GuestReport that say where its clock stood.
struct LastStanding {
  HostTime time{};          // 0 if it had never been set.
  HostTime synced_until{};  // 0 if it was not SYNCED.
  std::uint64_t epoch = 0;
};

// The GuestReport is full, so these notes take the words of its LastStanding while the clock is set. An agent
// of release 0.7.0 leaves zeros there.
struct ClockNotes {
  // The end of the last SYNCED time that its next exchange failed to confirm, though no dropout came. Or 0.
  HostTime doubted_until{};
  std::uint64_t uses_stated_rate = 0;  // 1 while the bound rests on the rate that the host has stated.
  Nanos silence{};  // For the next agent: how long the daemon has left the rounds unanswered.
};

struct SyncReport {
  Calibration calibration;
  double frequency_bound_ppb = 0;    // The proved frequency lies within this of calibration.frequency_ppb.
  std::uint64_t contradictions = 0;  // Empty intersections: an assumption was false.
  Nanos slew_left{};                 // How long the present slew will still take.
  Nanos evidence_span{};             // Since the first sample after the last fresh start.
  PerPath<PathDelays> delays;
  std::uint64_t needs_new_epoch = 0;  // 1 while the host's timescale is another one, and far behind.
  Oscillator oscillator = Oscillator::kOwn;
  // A setting of the envelope that has been seen to fail, as it has been widened. 0 while it stands.
  double widened_max_ppm = 0;
  double widened_step_ppm = 0;
  double widened_ramp_ppm_per_s = 0;
  Nanos holdover_margin{};           // How long SYNCED would last with no more help.
  std::uint64_t floors_dropped = 0;  // 1 once the declared floors have been seen to be too high.
  // The part of a stored asymmetry that is not in use, though the path has not refuted it.
  std::int64_t unused_asymmetry_ns = 0;
  // For the next agent, while the clock is unset after a lost page. Otherwise see clock_notes().
  LastStanding before_loss;
  Nanos since_marker{};  // Also for the next agent, so that its start does not lengthen a planned dropout.

  [[nodiscard]] ClockNotes clock_notes() const { return std::bit_cast<ClockNotes>(before_loss); }
  void set_clock_notes(const ClockNotes& notes) { before_loss = std::bit_cast<LastStanding>(notes); }

  [[nodiscard]] Calibration to_store() const {
    return {calibration.frequency_ppb, calibration.asymmetry_ns + unused_asymmetry_ns};
  }
};
static_assert(sizeof(SyncReport) == 176);

}  // namespace cotime::records
