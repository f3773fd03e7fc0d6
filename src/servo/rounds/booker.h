// The agent's side of meeting the daemon: whether a round asks at all, how long it knocks, and when the next
// one is. What a round does once the two have met is the business of AgentMachine.
#pragma once

#include "servo/rounds/events.h"
#include "servo/rounds/rough_time.h"

namespace cotime::rounds {

// How a round's requests fared. A round that sent none has the default.
struct Outcome {
  bool sent = false;
  bool answered = false;
  bool served = false;  // See Burst::served().
  Nanos spun{};
};

class Booker {
 public:
  // `synchronizer` must outlive the booker.
  Booker(const sync::Settings& settings, const sync::Synchronizer& synchronizer);

  // Returns how long the round may knock, or nothing if it should send no request.
  [[nodiscard]] std::optional<Nanos> begin_round(const Woke& event);
  // Every sample shows that the daemon lives, but only one from after the last disruption tells the time.
  void note_answer(const ptp::Sample& sample);
  void learn_time(const ptp::Sample& sample) { rough_.heard(sample); }
  void forget_time() { rough_.forget(); }
  [[nodiscard]] Sleep end_round(const Published& event, const Outcome& outcome);

  // The one by which the last round was booked.
  [[nodiscard]] Nanos period() const { return period_; }
  // A round that begins so long after the last one has ended still shows a failure of the counter in time.
  [[nodiscard]] Nanos promised_gap() const;
  // Of the cores on which all may spin. A guest that watches its counter counts only what the others ask.
  [[nodiscard]] std::int64_t guests_per_core() const { return guests() / cores_; }

 private:
  void note_published(HostTime published, RawTime now);
  [[nodiscard]] bool watches() const;
  [[nodiscard]] Nanos choose_period(const Outcome& outcome) const;
  [[nodiscard]] std::int64_t guests() const { return std::max<std::int64_t>(least_period_ / kPlace, 1); }

  const sync::Synchronizer& synchronizer_;
  RoughTime rough_;
  Nanos usual_period_;
  bool auto_rate_;
  Nanos period_;
  Nanos least_period_{};
  std::int64_t cores_ = 1;  // On which all the guests may spin.
  Nanos phase_{};
  HostTime published_{};
  bool announced_ = false;
  bool daemon_lives_ = false;  // It has answered, or published, since the last round that it left unanswered.
  RawTime answered_at_{};
  HostTime unserved_since_{};
  Nanos rest_owed_{};  // For its spinning: see end_round().
  RawTime rest_counted_{};
  std::uint16_t missed_ = 0;  // Rounds in a row that sent and had no answer.
};

}  // namespace cotime::rounds
