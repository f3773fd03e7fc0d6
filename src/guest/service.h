// The agent's work besides timing: calibration, the event log, capture and the feed to chrony.
// Services never run on the timing thread, and cannot delay it.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <memory>

#include "base/calibration.h"
#include "base/packet.h"
#include "clock/writer.h"
#include "guest/options.h"
#include "platform/mapping.h"
#include "ptp/sample.h"
#include "records/guest_report.h"
#include "records/host_info.h"
#include "rounds/burst.h"

namespace cotime::control {
class Server;
}

namespace cotime::guest {

struct ExchangeRecord {
  ptp::Sample sample;
  Packet delay_req;
  Packet delay_resp;
  Packet sync;
  Packet follow_up;
};

// What the timing thread hands over after each round.
struct RoundRecord {
  static constexpr std::size_t kMaxExchanges = rounds::Burst::kExchanges;

  records::GuestReport report;
  records::HostInfo host;  // The last that was read; all zero until the daemon has been seen.
  clock::Disruption disruption = clock::Disruption::kNone;
  std::size_t exchange_count = 0;  // Completed ones.
  std::array<ExchangeRecord, kMaxExchanges> exchanges;
};

// It outlives the services. Its functions may be called from any thread.
struct ServiceContext {
  const Options& options;
  control::Server& control;
  // The private region as it is now. Ask again for each use, since it may be replaced.
  std::function<std::shared_ptr<const platform::Mapping>()> region;
  // The newest round's report, at most one period old.
  std::function<records::GuestReport()> report;
  // Hands a stored calibration to the timing thread.
  std::function<void(const Calibration&)> adopt;
};

class Service {
 public:
  Service() = default;
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  virtual ~Service() = default;

  // Both run on one thread that all services share, ten times a second: on_round for each new round, then
  // tick. Work that may wait for a disk belongs on a service's own thread.
  virtual void on_round(const RoundRecord& /*round*/) {}
  virtual void tick() {}
};

}  // namespace cotime::guest
