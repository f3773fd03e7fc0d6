// Checks the reference against the TSC, by the same proof that guests use.
//
// A read of the reference between two reads of the counter is an exchange with a round trip of tens of
// nanoseconds. So a step, or steering past the declared limit, contradicts this proof well before it takes
// a guest out of its bound. For the raw reference, so does a suspend or a change of clock source.
//
// After any trouble, nothing is served until the main thread has looked too, and told the guests whether the
// timescale and the clock source are still the same.
//
// The proof of a steered reference goes on from the last daemon's, since guests' bounds outlast a restart.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "host/cadence.h"
#include "host/options.h"
#include "host/port_table.h"
#include "host/reference.h"
#include "platform/counter.h"
#include "platform/fault_points.h"
#include "platform/mapping.h"
#include "records/guest_report.h"
#include "records/host_info.h"
#include "sync/proof.h"

namespace cotime::host {

// The host's TSC, or the counter file that takes its place.
class HostCounter {
 public:
  explicit HostCounter(const Options& options);
  HostCounter(const Options& options, std::uint64_t tick_scale);

  [[nodiscard]] RawTime now() const { return counter_.now(); }

 private:
  std::optional<platform::Mapping> file_;
  platform::Counter counter_;
};

// What the responders' watches have found between them. Each has its own proof, so none waits for another.
class ReferenceStanding {
 public:
  // Changes with every trouble, and when the reference is fine again.
  struct Word {
    std::uint32_t troubles = 0;
    std::uint16_t state = 0;  // A records::ReferenceState.
    std::uint16_t alarm_owed =
        0;  // The trouble for which readers must be told, now, that their bounds are void.

    [[nodiscard]] bool fine() const { return state == 0; }
    friend bool operator==(const Word&, const Word&) = default;
  };

  [[nodiscard]] Word load() const { return word_.load(); }
  [[nodiscard]] records::ReferenceState state() const { return records::ReferenceState{load().state}; }
  [[nodiscard]] std::uint64_t alarms() const { return alarms_; }

  // Until then every responder raises it, in case the first was stopped on the way.
  void alarm_raised(Word seen) { word_.compare_exchange_strong(seen, {seen.troubles, seen.state, 0}); }

 private:
  friend class ReferenceWatch;

  std::atomic<Word> word_;
  std::atomic<std::uint64_t> alarms_ = 0;
  std::atomic<std::uint64_t> news_seen_ = 0;  // Of the main thread's troubles.
};

class ReferenceWatch {
 public:
  ReferenceWatch(const Options& options, const Reference& reference, platform::FaultPoints& faults,
                 ReferenceStanding& standing);

  // Gives the standing that this check leaves.
  [[nodiscard]] ReferenceStanding::Word check();

  // False for a hold-down after this watch learned of a trouble. Its proof began again then, and vouches for
  // nothing before.
  [[nodiscard]] bool settled() const;

 private:
  [[nodiscard]] records::ReferenceState judge(RawTime before, HostTime reference, RawTime after);
  void take_up_raised_limit();

  const Reference& reference_;
  platform::FaultPoints& faults_;
  ReferenceStanding& standing_;
  double steering_limit_ppm_;
  ReferenceEvidence evidence_;
  HostCounter counter_;
  sync::Proof proof_;
  double raised_ppm_ = 0;  // Above the last daemon's limit, until the first check has passed.
  RawTime last_check_ = RawTime::min();
  std::uint32_t troubles_seen_ = 0;
  std::uint64_t looks_needed_ = 0;
  std::int64_t origin_ = 0;
  RawTime last_trouble_{-kHoldDown};
};

// For a daemon's start. Raises the alarm for each guest that has been served a steered reference later than
// the notes have evidence of, since nothing can then show that the reference has kept its limit meanwhile.
void alarm_unless_evidenced(const Reference& reference, const PortTable& port_table);

}  // namespace cotime::host
