// Chooses each model and the time to the next round, from what is proved and what is estimated.
//
//   1. After a fresh start or a silence, the clock is pulled in along the interval's near edge
//   (acquisition.h).
//   2. Otherwise it is kept as near the estimate as SYNCED allows, on the model that lasts longest
//   (margin.h).
//   3. It enters SYNCED when its holdover margin is long enough (lock_detector.h).
//   4. Once SYNCED, no model brings the end of SYNCED forward.
//   5. It asks for as few rounds as keep the margin long, and for fewer while they go unanswered.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/clock_model.h"
#include "sync/acquisition.h"
#include "sync/evidence.h"
#include "sync/lock_detector.h"
#include "sync/margin.h"
#include "sync/settings.h"
#include "sync/useful_rounds.h"

namespace cotime::sync {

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

    [[nodiscard]] bool sampled() const { return excess.has_value(); }
  };

  explicit Policy(const Settings& settings);

  // The evidence was voided.
  void restart();

  // The clock is to be set. Says where.
  [[nodiscard]] StateEstimate set_clock(const Proved& proved, const StateEstimate& estimate);

  // An earlier agent's model is taken over, with its status. It may rest on a shared oscillator.
  void inherit(const clock::ClockModel& model, bool shared);

  [[nodiscard]] clock::ClockModel steer(const clock::ClockModel& current, const Round& round);

  [[nodiscard]] Nanos period() const { return period_; }

  // Whether the page's model counts on a shared oscillator. The page may have dropped the last one offered.
  [[nodiscard]] bool rests_on_shared(const clock::ClockModel& current) const {
    return shared_ || current.target == last_shared_;
  }

 private:
  void heed_gap(RawTime now, Nanos gap, bool sampled);
  [[nodiscard]] clock::ClockModel keep_lock(const clock::ClockModel& current, const Round& round,
                                            const Margin& margin, double aim);
  [[nodiscard]] clock::ClockModel seek_lock(const clock::ClockModel& current, const Round& round,
                                            const Margin& margin, double aim);
  [[nodiscard]] Nanos next_period(const Round& round, Nanos margin, Nanos gap) const;

  Nanos usual_period_;
  bool auto_rate_;
  Nanos period_;
  bool shared_ = false;                     // What the last model offered rests on.
  std::optional<clock::Line> last_shared_;  // The target of the page's last model that did.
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
