// The agent's timing thread. It does what rounds::AgentMachine says, and keeps the report.
// It does not allocate, lock, log or touch a disk.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <stop_token>

#include "agent/capture.h"
#include "agent/consent_keeper.h"
#include "agent/consent_slot.h"
#include "agent/evidence_keeper.h"
#include "agent/exchanger.h"
#include "agent/link.h"
#include "agent/options.h"
#include "agent/service.h"
#include "agent/statistics.h"
#include "agent/vouching.h"
#include "clock/publish/publisher.h"
#include "common/base/handoff.h"
#include "common/platform/stop_signal.h"
#include "common/rescue/deadline.h"
#include "protocol/transport/follower.h"
#include "protocol/transport/latest.h"
#include "protocol/transport/unplug_guard.h"
#include "servo/rounds/agent_machine.h"
#include "servo/rounds/slack.h"

namespace cotime::guest {

class TimingLoop {
 public:
  // `follows_an_agent`: an earlier one had left files at the clock's path.
  TimingLoop(const Options& options, Handoff<Link>& links, clock::Publisher& writer,
             platform::FaultPoints& faults, rescue::Pulses& pulses, bool follows_an_agent = false);

  void run(const std::stop_token& stop);

  // Other threads call the functions from here on.
  [[nodiscard]] records::GuestReport report() { return report_.read(); }
  [[nodiscard]] const std::optional<records::GuestReport>& inherited() const {
    return statistics_.inherited();
  }
  void adopt(const Calibration& calibration) { offer_.write({++offers_, calibration}); }  // One at a time.
  // True from adopt() until the report shows what became of that calibration. Only the thread that calls
  // adopt() may ask.
  [[nodiscard]] bool is_adopting() const { return offer_reported_.load() != offers_; }
  // False if the last one that the timing thread took came too late to be of use.
  [[nodiscard]] bool has_used_calibration() const { return offer_was_used_.load(); }
  // The counter is not trusted again until a poll that begins after this.
  void request_poll() { ++poll_requests_; }
  template <class Poll>
  void poll_own_counter(Poll poll) {
    const std::uint64_t request = poll_requests_.load();
    OwnCounter counter = poll();
    counter.request = request;
    own_counter_.write(counter);
  }
  void recall(const sync::FailureRecord& noted) { noted_.write(noted); }
  [[nodiscard]] ConsentSlot& consent_slot() { return consent_slot_; }
  // True from the moment that the slot has delivered a consent, until the report shows what became of it.
  [[nodiscard]] bool consent_stands() const { return consent_stands_.load(); }
  void set_page_lost(bool lost) { page_lost_ = lost; }
  // Rung after each disruption or new timescale, which may have work for the services.
  [[nodiscard]] const platform::Doorbell& doorbell() const { return doorbell_; }

  [[nodiscard]] ExchangeTap& tap() { return tap_; }

  // Passes each queued RoundRecord to `visit`. Only one thread may call it.
  template <class Visit>
  void drain_rounds(Visit visit) {
    rounds_.consume_all(visit);
  }

 private:
  // Room for 16 dropouts and their ends between two ticks. A report itself holds the last four.
  static constexpr std::size_t kQueuedRounds = 32;

  struct NumberedCalibration {
    std::uint64_t number = 0;  // The same calibration comes again, for another timescale.
    Calibration calibration;
  };

  [[nodiscard]] rounds::Action perform(const rounds::Sleep& chosen);
  [[nodiscard]] rounds::Action perform(const rounds::Exchange& exchange);
  [[nodiscard]] rounds::Action perform(const rounds::Check& check);
  [[nodiscard]] rounds::Action perform(const rounds::Publish& publish);
  [[nodiscard]] rounds::Action perform(const rounds::Keep& keep);

  void begin_round();
  void book(const rounds::Booking& booking);
  void end_round();
  void beat(Nanos sleep, RawTime now);
  [[nodiscard]] bool was_cut();
  void count_samples();
  void write_report(const records::GuestReport& report);
  [[nodiscard]] bool may_skim();
  [[nodiscard]] rounds::Action wake();
  void follow_host();
  [[nodiscard]] rounds::Action start_exchanges(bool disrupted, bool skimmed);
  [[nodiscard]] bool disrupted();
  [[nodiscard]] bool has_changed_host();
  [[nodiscard]] bool hook_may_have_run();
  [[nodiscard]] HostTime published_time() const;
  void take_consents();
  [[nodiscard]] transport::GuestRegion* plugged_region() const;

  Handoff<Link>& links_;
  const Link* link_;
  transport::GuestRegion* region_;
  clock::Publisher& writer_;
  platform::FaultPoints& faults_;
  rescue::Pulses& pulses_;
  rescue::Deadline deadline_;
  long preemptions_ = 0;
  PerPath<bool> paths_;
  // The region of the last disruption, or else the first region.
  const transport::GuestRegion* last_disrupted_;
  // Identifies the host for which the last model was published.
  struct {
    std::uint64_t timescale = 0;
    std::uint64_t boot_id = 0;
  } followed_;
  EvidenceKeeper keeper_;
  Statistics statistics_;
  Statistics::Circumstances circumstances_;
  rounds::AgentMachine machine_;
  rounds::RoundFitter fitter_;
  ConsentKeeper consents_;
  std::optional<transport::UnplugGuard> unplug_guard_;  // For the length of each round.
  Exchanger exchanger_;
  // Enough for a burst, and the spot checks after it.
  std::array<std::uint64_t, rounds::Burst::kExchanges + 2 * sync::kRoundsPerBurst> nonces_{};
  std::size_t nonces_left_ = 0;
  ExchangeRecord exchange_;
  RoundRecord round_;
  std::uint64_t report_checksum_ = 0;  // Of the last report that this agent wrote to the region.
  transport::Follower<records::HostInfo> host_;
  transport::Follower<records::Launch> launch_;
  transport::Follower<OwnCounter> own_;
  transport::Follower<NumberedCalibration> offered_;
  transport::Follower<sync::FailureRecord> recalled_;
  std::uint64_t offer_adopted_ = 0;
  std::uint64_t offer_counted_ = 0;  // The last offer that the statistics include.
  bool timescale_is_new_ = false;
  bool was_rung_ = false;    // A reader ended the last sleep.
  bool skimmed_ = false;     // This round began without reading the page.
  bool kept_model_ = false;  // The round also ended without reading the page, and had nothing to report.
  sync::Assurances assurances_;

  transport::Latest<records::GuestReport> report_;
  transport::Checksummed<NumberedCalibration> offer_{};
  std::uint64_t offers_ = 0;
  std::atomic<std::uint64_t> offer_reported_ = 0;
  std::atomic<bool> offer_was_used_ = true;
  transport::Checksummed<OwnCounter> own_counter_{};
  std::atomic<std::uint64_t> poll_requests_ = 0;
  transport::Checksummed<sync::FailureRecord> noted_{};
  platform::Doorbell doorbell_;
  ConsentSlot consent_slot_;
  std::atomic<bool> consent_stands_ = false;
  std::atomic<bool> page_lost_ = false;
  std::uint64_t disruptions_on_lost_pages_ = 0;  // The report's count goes on where the page's starts again.
  boost::lockfree::spsc_queue<RoundRecord> rounds_{kQueuedRounds};
  ExchangeTap tap_;
};

}  // namespace cotime::guest
