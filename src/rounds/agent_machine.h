// The agent's round: meet the daemon, exchange, estimate, steer, publish, and book the next. No I/O, no clock
// and no allocation, so cotime-guest, virtual time and the tests drive the same one. It begins with Woke.
#pragma once

#include <boost/container/static_vector.hpp>

#include "rounds/events.h"
#include "rounds/rough_time.h"

namespace cotime::rounds {

class AgentMachine {
 public:
  // Samples that were of no use are added to `discards`, which must outlive the machine.
  AgentMachine(const sync::Settings& settings, ptp::DiscardCounts& discards);

  [[nodiscard]] Action on(const Woke& event);
  [[nodiscard]] Action on(const Exchanged& event);
  [[nodiscard]] Action on(const Checked& event);
  [[nodiscard]] Action on(const Published& event);

  // For what comes from outside the rounds: an earlier agent's proof, a calibration, consent to a new epoch.
  [[nodiscard]] sync::Synchronizer& synchronizer() { return synchronizer_; }

  // Those of the round that is under way, or has just ended.
  [[nodiscard]] const auto& samples() const { return samples_; }
  // The one by which the last round was booked.
  [[nodiscard]] Nanos period() const { return period_; }

 private:
  void disrupt();
  void look_at(HostTime published, RawTime now);
  [[nodiscard]] Action next_exchange();
  [[nodiscard]] bool watches() const;
  [[nodiscard]] Nanos choose_period() const;
  [[nodiscard]] std::int64_t guests() const { return std::max<std::int64_t>(least_period_ / kPlace, 1); }

  sync::Synchronizer synchronizer_;
  ptp::DiscardCounts& discards_;
  Burst burst_;
  RoughTime rough_;
  Nanos usual_period_;
  bool auto_rate_;
  Nanos period_;
  Nanos least_period_{};
  std::int64_t cores_ = 1;  // On which all the guests may spin.
  Nanos phase_{};
  HostTime published_{};
  bool announced_ = false;
  bool has_entered_ = false;   // SYNCED, since this agent's start.
  bool daemon_lives_ = false;  // It has answered, or published, since the last round that it left unanswered.
  HostTime unserved_since_{};
  Nanos rest_owed_{};  // For its spinning: see on(Published).
  RawTime rest_counted_{};
  std::uint16_t missed_ = 0;  // Rounds in a row that sent and had no answer.

  // Of the present round.
  bool sent_ = false;
  Attempt attempt_{};
  boost::container::static_vector<ptp::Sample, Burst::kExchanges> samples_;
  clock::ClockModel model_;
};

}  // namespace cotime::rounds
