// The agent's work besides timing: calibration, the event log and the feed to chrony.
// Services never run on the timing thread, and cannot delay it.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>

#include "agent/housekeeping_pacer.h"
#include "agent/options.h"
#include "clock/publish/publisher.h"
#include "common/base/calibration.h"
#include "common/base/packet.h"
#include "common/platform/mapping.h"
#include "protocol/ptp/sample.h"
#include "protocol/records/guest_report.h"
#include "protocol/records/host_info.h"
#include "servo/rounds/burst.h"
#include "servo/sync/assumptions.h"

namespace cotime::control {
struct Commands;
}

namespace cotime::guest {

struct ExchangeRecord {
  ptp::Sample sample;
  Packet delay_req;
  Packet delay_resp;
  Packet sync;
  Packet follow_up;
};

// What the timing thread hands over after a round.
struct RoundRecord {
  void add(const ptp::Sample& sample) { recent[samples++ % recent.size()] = sample; }

  records::GuestReport report;
  records::HostInfo host;  // The last that was read; all zero until the daemon has been seen.
  clock::Disruption disruption = clock::Disruption::kNone;
  sync::FailureRecord failures;
  std::uint64_t samples = 0;           // The number of samples in all this agent's rounds.
  std::array<ptp::Sample, 24> recent;  // The last of them, each at its number modulo the size.
};

// What the agent gives its services. It outlives them, and any thread may call its functions.
struct ServiceContext {
  const Options& options;
  control::Commands& commands;  // A service adds its own as it starts.
  // The private region as it is now. Ask again for each use, since it may be replaced.
  std::function<std::shared_ptr<const platform::Mapping>()> region;
  // The newest round's report, at most one period old.
  std::function<records::GuestReport()> report;
  // The last report of the agent whose page this one took over.
  std::optional<records::GuestReport> inherited;
  // Hands a stored calibration to the timing thread.
  std::function<void(const Calibration&)> adopt;
  // True until report() reflects the last calibration that was adopted.
  std::function<bool()> is_adopting = [] { return false; };
  // False if that one came too late to be of use.
  std::function<bool()> has_used_calibration = [] { return true; };
  std::uint64_t boot = 0;  // Names this boot of this guest.
  // Hands the timing thread what an earlier agent had seen fail.
  std::function<void(const sync::FailureRecord&)> recall = [](const sync::FailureRecord&) {};
  // Reads the guest's counter. This one is only for the services' own thread.
  std::function<RawTime()> counter;
  std::shared_ptr<HousekeepingPacer> pacer = std::make_shared<HousekeepingPacer>();
};

// The time between an idle agent's polls. A wake-up costs as much as a round, so this is as long as it can be
// while a lost file is still found within a second.
constexpr Nanos kIdlePeriod = std::chrono::milliseconds{900};

class Service {
 public:
  Service() = default;
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  virtual ~Service() = default;

  // All three run on one thread that the services share: on_round, then tick, then period. They are
  // shown the first round after each of the agent's polls of its files, and each that has news for the event
  // log or a new failure. Work that may wait for a disk belongs on a service's own thread.
  virtual void on_round(const RoundRecord& /*round*/) {}
  virtual void tick() {}
  // The longest that it can now wait for its next tick. Ticks may come sooner. With a shorter period
  // than this one, it also gets ticks between those polls.
  [[nodiscard]] virtual Nanos period() { return kIdlePeriod; }
  // Such a service is ended while the time is still kept, and so is not shown the last rounds.
  [[nodiscard]] virtual bool is_slow_to_end() const { return false; }
};

}  // namespace cotime::guest
