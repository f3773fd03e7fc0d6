// Chooses each model and the time to the next round, from what is proved and what is estimated.
//
//   1. After a fresh start or a silence, the clock is pulled in along the interval's near edge
//   (acquisition.h).
//   2. Otherwise it is kept as near the estimate as SYNCED allows, on the model that lasts longest
//   (margin.h).
//   3. It enters SYNCED when its holdover margin is long enough (lock_detector.h).
//   4. Once SYNCED, no model brings the end of SYNCED forward.
//   5. It asks for as few rounds as keep the margin long, and for fewer while they go unanswered. A stated
//   rate does not count for that, so rounds come at the full rate until they have confirmed it.
//   6. While the margin is long, most rounds are only spot checks, and bring no new model.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/page/clock_model.h"
#include "servo/sync/acquisition.h"
#include "servo/sync/block.h"
#include "servo/sync/evidence.h"
#include "servo/sync/lock_detector.h"
#include "servo/sync/margin.h"
#include "servo/sync/settings.h"
#include "servo/sync/useful_rounds.h"

namespace cotime::sync {

// The estimate gathers so many rounds into one measurement anyway.
constexpr int kRoundsPerBurst = Block::kMostRounds;

class Policy {
 public:
  struct Round {
    const Evidence& evidence;
    Proved proved;  // When the next model starts.
    StateEstimate estimate;
    KnownFrequency known;
    double clock = 0;  // The clock's own offset.
    std::uint64_t epoch = 0;
    std::optional<Delays> excess;  // If it brought samples: see UsefulRounds.
    bool may_sync = true;          // Somebody vouches for the counter.
    Nanos expected_gap{};          // See LockDetector.
    bool asked = false;            // It sent requests, since the daemon had shown life.
    double bursts_per_block = 1;   // As the estimator needs them.

    [[nodiscard]] bool sampled() const { return excess.has_value(); }
  };

  explicit Policy(const Settings& settings);

  // The evidence was voided.
  void restart();

  // The next samples come from another daemon than the last did.
  void note_new_daemon() { daemon_is_new_ = true; }

  // The clock is to be set. Says where.
  [[nodiscard]] StateEstimate set_clock(const Proved& proved, const StateEstimate& estimate);

  // An earlier agent's model is taken over, with its status. It may rest on a shared oscillator.
  void inherit(const clock::ClockModel& model, bool shared);

  [[nodiscard]] clock::ClockModel steer(const clock::ClockModel& current, const Round& round);

  // Call this in place of steer(), for a round that was sampled and left the model as it was.
  void note_spot_check(RawTime now);

  [[nodiscard]] Nanos period() const { return period_; }
  // The time from one burst to the next, and from one model to the next. Each is period() times a power of
  // two.
  [[nodiscard]] Nanos burst_period() const { return burst_period_; }
  [[nodiscard]] Nanos model_period() const { return model_period_; }

  // About the margin that the last round would have left with no stated rate. Unbounded if none is in use.
  [[nodiscard]] Nanos checked_margin() const { return checked_margin_; }

  // Whether the page's model counts on a shared oscillator. The page may have dropped the last one offered.
  [[nodiscard]] bool rests_on_shared(const clock::ClockModel& current) const {
    return shared_ || current.target == last_shared_;
  }

 private:
  [[nodiscard]] double aim_of(const Round& round, const Margin& margin, bool early) const;
  void heed_gap(RawTime now, Nanos gap, bool sampled);
  [[nodiscard]] clock::ClockModel keep_lock(const clock::ClockModel& current, const Round& round,
                                            const Margin& margin, double aim, bool early);
  [[nodiscard]] clock::ClockModel seek_lock(const clock::ClockModel& current, const Round& round,
                                            const Margin& margin, double aim);
  [[nodiscard]] Nanos next_period(const Round& round, Nanos margin, Nanos gap) const;
  [[nodiscard]] Nanos period_of_work(const Round& round, Nanos margin, Nanos rounds_apart) const;

  Nanos usual_period_;
  bool auto_rate_;
  Nanos period_;
  Nanos burst_period_{};
  Nanos model_period_{};
  Nanos checked_margin_ = kUnbounded;
  bool shared_ = false;                     // What the last model offered rests on.
  std::optional<clock::Line> last_shared_;  // The target of the page's last model that did.
  bool daemon_is_new_ = false;
  std::optional<RawTime> synced_since_;
  std::optional<RawTime> last_sampled_;
  std::optional<RawTime> last_asked_;
  std::optional<RawTime> outage_ended_;
  Nanos sampled_margin_ = kLockMargin;  // As that round left it.
  // These tell of the host, so a restart keeps them.
  Nanos jitter_{};         // Of the spans between sampled rounds.
  Nanos most_overdue_{};   // Of the recent sampled rounds.
  Nanos twice_overdue_{};  // Two of them were this late, so it was no single outage.
  Acquisition acquisition_;
  LockDetector lock_;
  UsefulRounds useful_;
};

}  // namespace cotime::sync
