// Turns samples into the course of the guest's clock. It does no I/O, reads no clock and, once
// constructed, does not allocate. The agent and the virtual-time simulator drive it alike:
//
//   each round:  [disrupt]  observe x N (in time order; N may be 0)  steer
#pragma once

#include <cstdint>
#include <optional>

#include "base/calibration.h"
#include "base/path.h"
#include "base/time.h"
#include "clock/course.h"
#include "ptp/sample.h"

namespace cotime::sync {

// What the counter's frequency may do against the reference. Over any span T it changes by at most
// step_ppm + ramp_ppm_per_s x T.
struct Envelope {
  double max_ppm = 500;
  double step_ppm = 0.25;
  double ramp_ppm_per_s = 0.1;
};

// The least one-way delays, as the operator declares them.
struct Floors {
  Nanos to_host{};
  Nanos to_guest{};
};

struct Settings {
  Envelope envelope;
  PerPath<Floors> floors;
  Nanos period{7'812'500};
};

// The reference that samples are stamped on.
struct Timescale {
  std::uint64_t id = 0;
  double steering_limit_ppm = 0;  // Widens the envelope.
};

// The least corrected one-way delays in the last round that used the path, by the current estimate.
struct PathDelays {
  Nanos to_host{};
  Nanos to_guest{};
};

// For status and calibration. Fixed-width and free of padding, since it crosses shared memory.
struct Diagnostics {
  Calibration calibration;
  double frequency_bound_ppb = 0;    // The proved frequency lies within this of calibration.frequency_ppb.
  std::uint64_t contradictions = 0;  // Empty intersections: an assumption was false.
  Nanos slew_left{};                 // How long the present slew will still take.
  Nanos evidence_span{};             // Since the first sample after the last fresh start.
  PerPath<PathDelays> delays;
  std::uint64_t needs_new_epoch = 0;  // 1 while the host's timescale is another one, and far behind.
};

class Synchronizer {
 public:
  explicit Synchronizer(const Settings& settings);

  // Takes over the proof that an earlier agent left in the page, so that a restart costs no dropout.
  void resume(const clock::Course& course);

  // A stored calibration as the starting guess. Fresh evidence outweighs it.
  void adopt(const Calibration& calibration);

  // Call before a round's samples. Another id voids all evidence.
  void follow(const Timescale& timescale);

  // The counter froze or jumped, or the reference broke: voids the proved offset and frequency.
  void disrupt();

  // Lets the clock be set afresh, once, if it is waiting for that.
  void start_new_epoch();

  // Says why, if the sample was of no use.
  std::optional<ptp::Discard> observe(const ptp::Sample& sample);

  // Ends the round. The result takes over from `current` at `from`, which is later than every sample.
  [[nodiscard]] clock::Course steer(const clock::Course& current, RawTime from);

  [[nodiscard]] Diagnostics diagnostics() const;
};

}  // namespace cotime::sync
