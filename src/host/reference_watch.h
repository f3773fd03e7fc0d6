// Checks the reference against the TSC, by the same proof that guests use.
//
// A read of the reference between two reads of the counter is an exchange with a round trip of tens of
// nanoseconds. So a step, or steering past the declared limit, contradicts this proof well before it takes
// a guest out of its bound. For the raw reference, so does a suspend or a change of clock source.
//
// After any trouble, nothing is served until the main thread has looked too, and told the guests whether the
// timescale and the clock source are still the same.
#pragma once

#include <cstdint>
#include <optional>

#include "host/options.h"
#include "host/reference.h"
#include "platform/counter.h"
#include "platform/fault_points.h"
#include "platform/mapping.h"
#include "records/guest_report.h"
#include "records/host_info.h"
#include "sync/proof.h"

namespace cotime::host {

class ReferenceWatch {
 public:
  ReferenceWatch(const Options& options, const Reference& reference, platform::FaultPoints& faults);

  // True if readers must be told, now, that their bounds are void.
  [[nodiscard]] bool check();

  [[nodiscard]] records::ReferenceState state() const { return state_; }
  [[nodiscard]] std::uint64_t alarms() const { return alarms_; }

 private:
  [[nodiscard]] records::ReferenceState judge(RawTime before, HostTime reference, RawTime after);

  const Reference& reference_;
  platform::FaultPoints& faults_;
  double steering_limit_ppm_;
  std::optional<platform::Mapping> counter_file_;
  platform::Counter counter_;
  sync::Proof proof_;
  RawTime last_check_ = RawTime::min();
  std::uint64_t troubles_seen_ = 0;
  std::uint64_t looks_needed_ = 0;
  std::int64_t origin_ = 0;
  records::ReferenceState state_ = records::ReferenceState::kFine;
  RawTime last_trouble_{};
  std::uint64_t alarms_ = 0;
};

}  // namespace cotime::host
