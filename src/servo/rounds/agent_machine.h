// The agent's round: meet the daemon, exchange, estimate, steer, publish, and book the next. No I/O, no clock
// and no allocation, so cotime-guest, virtual time and the tests drive the same one. It begins with Woke.
//
// Caches are cold after a sleep, so a round costs what it touches. Most rounds therefore only hold one
// exchange against the proof, and set it aside for the next round that publishes.
#pragma once

#include <boost/container/static_vector.hpp>

#include "servo/rounds/booker.h"
#include "servo/rounds/events.h"

namespace cotime::rounds {

class AgentMachine {
 public:
  // Samples that were of no use are added to `discards`, which must outlive the machine.
  AgentMachine(const sync::Settings& settings, ptp::DiscardCounts& discards);

  // Whether a round that begins now may do without the clock page. The driver may look at it all the same.
  [[nodiscard]] bool may_skim(const records::HostInfo& host, const sync::Assurances& assurances,
                              RawTime now) const;

  [[nodiscard]] Action on(const Woke& event);
  [[nodiscard]] Action on(const Exchanged& event);
  [[nodiscard]] Action on(const Checked& event);
  [[nodiscard]] Action on(const Published& event);

  // For what comes from outside the rounds: an earlier agent's proof, a calibration, consent to a new epoch.
  [[nodiscard]] sync::Synchronizer& synchronizer() { return synchronizer_; }

  // The samples of the round that is under way, or has just ended.
  [[nodiscard]] const auto& samples() const { return samples_; }
  // From Checked to Published: the sample of each round that has kept the model since the last Publish.
  [[nodiscard]] const auto& spot_checks() const { return spot_checks_; }
  // The one by which the last round was booked.
  [[nodiscard]] Nanos period() const { return booker_.period(); }
  [[nodiscard]] const Booker& booker() const { return booker_; }

 private:
  void follow_host(const Woke& event);
  void disrupt();
  [[nodiscard]] Action next_exchange();

  sync::Synchronizer synchronizer_;
  ptp::DiscardCounts& discards_;
  Booker booker_;
  Burst burst_;
  std::uint64_t host_serial_ = 0;
  bool has_entered_ = false;   // SYNCED, since this agent's start.
  RawTime last_full_round_{};  // When the last round began that was not skimmed.

  // Of the present round.
  bool skimmed_ = false;
  bool sent_ = false;
  bool steered_ = false;
  Attempt attempt_{};
  boost::container::static_vector<ptp::Sample, Burst::kSpotChecks + Burst::kExchanges> samples_;
  boost::container::static_vector<ptp::Sample, 2 * sync::kRoundsPerBurst> spot_checks_;
  clock::ClockModel model_;
};

}  // namespace cotime::rounds
