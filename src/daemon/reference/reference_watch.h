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

#include "common/platform/counter.h"
#include "common/platform/fault_points.h"
#include "common/platform/mapping.h"
#include "daemon/options.h"
#include "daemon/reference/reference.h"
#include "daemon/serve/cadence.h"
#include "daemon/serve/port_table.h"
#include "protocol/records/guest_report.h"
#include "protocol/records/host_info.h"
#include "servo/sync/proof.h"

namespace cotime::host {

using records::ReferenceStanding;

// The TSC's scale. It is measured only once, since each responder would otherwise add 8 ms to a restart.
[[nodiscard]] std::uint64_t measured_tick_scale();

// The host's TSC, or the counter file that takes its place.
class HostCounter {
 public:
  HostCounter(const Options& options, std::uint64_t tick_scale);

  [[nodiscard]] RawTime now() const { return counter_.now(); }

 private:
  std::optional<platform::Mapping> file_;
  platform::Counter counter_;
};

class ReferenceWatch {
 public:
  ReferenceWatch(const Options& options, const Reference& reference, platform::FaultPoints& faults,
                 ReferenceStanding& standing);

  // Compares the reference with the counter once, and returns the reference's standing afterwards.
  [[nodiscard]] ReferenceStanding::Word check();

  // False for a hold-down after this watch learned of a trouble. Its proof began again then, and vouches for
  // nothing before. So a standby's hold-down counts only while a daemon runs, since the standby may have
  // been stopped until the trouble was over and guests had bounds again.
  [[nodiscard]] bool settled() const;

 private:
  [[nodiscard]] records::ReferenceState judge(RawTime before, HostTime reference, RawTime after);
  [[nodiscard]] records::ReferenceState prove(RawTime before, HostTime reference, RawTime after);
  void begin_proof();
  void take_up_raised_limit();

  const Reference& reference_;
  platform::FaultPoints& faults_;
  ReferenceStanding& standing_;
  Role role_;
  double steering_limit_ppm_;
  ReferenceEvidence evidence_;
  HostCounter counter_;
  sync::Proof proof_;
  double raised_ppm_ = 0;  // Above the last daemon's limit, until the first check has passed.
  RawTime last_check_ = RawTime::min();
  std::uint32_t troubles_seen_ = 0;
  std::uint64_t polls_needed_ = 0;
  std::int64_t origin_ = 0;
  RawTime last_trouble_{-kHoldDown};
  Nanos daemon_needed_until_{};  // As records::Duty has its times.
};

// A starting daemon calls this. It raises the alarm of each guest that was served a steered reference after
// the last evidence in the notes, since nothing can show that the reference kept its limit in that time.
void alarm_unless_evidenced(const Reference& reference, const PortTable& port_table);

}  // namespace cotime::host
