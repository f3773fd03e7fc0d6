// Turns samples into a model of the guest's clock. It does no I/O, reads no clock and, once
// constructed, does not allocate. The agent and the virtual-time simulator drive it alike:
//
//   each round:  [disrupt]  observe_spot_check x M  observe x N (in time order; M and N may be 0)  steer
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "clock/page/clock_model.h"
#include "common/base/calibration.h"
#include "common/base/path.h"
#include "common/base/time.h"
#include "protocol/ptp/sample.h"
#include "protocol/records/sync_report.h"
#include "servo/sync/estimator.h"
#include "servo/sync/evidence.h"
#include "servo/sync/memory.h"
#include "servo/sync/policy.h"
#include "servo/sync/settings.h"

namespace cotime::sync {

// The reference that samples are stamped on.
struct Timescale {
  std::uint64_t id = 0;
  double steering_limit_ppm = 0;  // How far its rate may be from an unsteered one. Widens the envelope.
  double steered_ppm = 0;  // The most by which it has lately been steered, which is not the counter's fault.
};

// What the host or the operator vouches for.
struct Assurances {
  bool pauses_are_marked = true;              // Without it the clock is unbounded.
  bool shared_oscillator = false;             // The counter runs off the reference's crystal.
  bool may_change_epoch = false;              // A new timescale needs no further consent.
  Interval stated_frequency = kAnyFrequency;  // Of a shared oscillator, as in servo/sync/offset.h.

  friend bool operator==(const Assurances&, const Assurances&) = default;
};

class Synchronizer {
 public:
  explicit Synchronizer(const Settings& settings);

  // Takes over what an earlier agent left in the page, so that a restart costs no dropout. If the evidence is
  // missing or was gathered under other settings, the next model withdraws the page's bound.
  void resume(const clock::ClockModel& model, const Evidence* kept, const Memory* memory);

  // Call this after resume, with that agent's last report on the same epoch. It takes over what that agent
  // had learned.
  void take_over(const records::SyncReport& earlier);

  // Takes what an earlier agent had seen fail. Call it after resume, and between rounds. Any new failure
  // withdraws the bound.
  void recall(FailureRecord noted);

  // The next agent resumes from these. Store them after each steer, before the model is published.
  [[nodiscard]] const Evidence& evidence() const { return evidence_; }
  [[nodiscard]] const Memory& memory() const { return memory_; }

  // A stored calibration as the starting guess. Fresh evidence outweighs it, so after a resume, and once the
  // clock has been SYNCED, it is only remembered for the next save. At a stated rate it has a second.
  // False if the estimate goes without an asymmetry that it would have had from this.
  bool adopt(const Calibration& calibration);

  // Call before a round's samples. Another limit voids all evidence, and another id also all that was learned
  // of the old host.
  void follow(const Timescale& timescale);

  // Call before a round's samples, or whenever they change.
  void assure(const Assurances& assurances);

  // Whether these would be no news to follow() and assure().
  [[nodiscard]] bool goes_by(const Timescale& timescale, const Assurances& assurances) const {
    return timescale.id == timescale_.id && timescale.steering_limit_ppm == timescale_.steering_limit_ppm &&
           assurances == assurances_;
  }

  // SYNCED is entered only with a margin for such a wait between two rounds.
  void expect_gap(Nanos gap) { expected_gap_ = gap; }

  // The daemon has restarted, so the promised 3 s begin with the next samples.
  void note_new_daemon() { policy_.note_new_daemon(); }

  // The counter froze or jumped, or the reference broke: voids the proved offset and frequency.
  void disrupt();

  // Lets the clock be set afresh whenever it is found too far ahead to slew. That lasts until an exchange
  // shows that it is not, or until end_consent(), which the caller owes once the page has taken such a model.
  void start_new_epoch() { has_consent_ = true; }
  void end_consent() { has_consent_ = false; }
  [[nodiscard]] bool has_consent() const { return has_consent_; }

  // This round has sent requests to a daemon that lives, answered or not.
  void note_requests() { asked_ = true; }

  // False if the last model, which a round that began at `since` made, will do until the round after this.
  [[nodiscard]] bool needs_model(RawTime since, RawTime now) const;

  // False if the estimate can do without a burst in this round.
  [[nodiscard]] bool needs_burst(RawTime now) const;

  // Whether the sample fits the proof, and is quick enough for that to mean something.
  [[nodiscard]] bool is_confirmed_by(const ptp::Sample& sample) const;

  // Takes such a sample later, as the whole of a round that made no model.
  void observe_spot_check(const ptp::Sample& sample);

  // Says why, if the sample was of no use.
  std::optional<ptp::Discard> observe(const ptp::Sample& sample);

  // Ends the round. The result takes over from `current` at `from`, which is later than every sample.
  [[nodiscard]] clock::ClockModel steer(const clock::ClockModel& current, RawTime from);

  // The time until the next round is needed. Ask after steer. It is settings.period times a power of two,
  // or shortest_period().
  [[nodiscard]] Nanos period() const { return policy_.period(); }

  // How long the last model stays SYNCED with no more help. Zero if it is not.
  [[nodiscard]] Nanos holdover_margin() const { return holdover_margin_; }

  // Whether a marker should end the sleep until the next round. Other guests' rounds come soon anyway.
  [[nodiscard]] bool sleeps_long() const { return holdover_margin_ > Nanos::zero() && evidence_.shared(); }

  // The part of the holdover margin which rests on no stated rate. In half of it, a wrong one adds 500 ns at
  // most.
  [[nodiscard]] Nanos checked_margin() const { return std::min(holdover_margin_, policy_.checked_margin()); }

  [[nodiscard]] records::SyncReport diagnostics() const;

 private:
  void estimate_from(const ptp::Sample& sample, const Bracket& bracket);
  void start_afresh();
  void end_proofs_round(RawTime now);
  [[nodiscard]] bool is_due(Nanos passed, Nanos period) const;
  void heed_contradictions(bool slight);
  void measure_frequency();
  [[nodiscard]] double known_frequency() const;
  [[nodiscard]] clock::ClockModel choose_model(const clock::ClockModel& current, RawTime from);

  Settings settings_;
  Assurances assurances_;
  bool wants_calibration_ = true;
  bool took_over_ = false;  // The estimate is an earlier agent's, which had its own starting guess.
  Timescale timescale_;
  Evidence evidence_;
  Estimator estimator_;
  Policy policy_;
  Memory memory_;
  bool has_floors_;         // As of the last contradiction.
  bool inherited_ = false;  // The evidence began under an earlier agent.
  bool has_consent_ = false;
  bool needs_new_epoch_ = false;

  bool asked_ = false;
  std::optional<Delays> excess_;  // In this round: see UsefulRounds.
  double narrowest_ = HUGE_VAL;   // The width of its best bracket.
  // The least delays of each path's unhurried samples.
  PerPath<std::optional<Delays>> round_by_path_;
  PerPath<std::optional<Delays>> last_by_path_;
  std::uint64_t contradictions_ = 0;  // Those of the evidence that the rest has started afresh for.
  bool contradicted_ = false;         // Since the last model.
  bool drifted_ = false;              // See ClockModel.
  bool withdrawn_ = false;  // Since the last model, the host has changed what it says of its reference.
  bool offered_withdrawal_ = false;  // In the last model.
  std::uint32_t counted_ = 0;        // For the page, which may drop a model.
  RawTime last_burst_{};
  Nanos bound_{};  // Of the last model.
  Nanos slew_left_{};
  Nanos expected_gap_{};
  Nanos holdover_margin_{};
};

}  // namespace cotime::sync
