// The daemon's work besides timing: the second copy of each calibration, and metrics.
// Each service has its own thread, and cannot delay a responder.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/platform/mapping.h"
#include "daemon/options.h"
#include "daemon/utc/utc_dropouts.h"
#include "protocol/records/guest_report.h"
#include "protocol/records/host_info.h"
#include "protocol/records/host_status.h"
#include "protocol/records/translation.h"

namespace cotime::host {

struct GuestView {
  std::string name;
  std::uint64_t id = 0;                             // HostInfo::guest_id, from the daemon's own record.
  std::shared_ptr<const platform::Mapping> region;  // A transport::GuestRegion.
  bool deleted = false;                             // The region is gone or refused, but its guest runs on.
};

// Counts start with the daemon.
struct DaemonReport {
  records::ReferenceState reference = records::ReferenceState::kFine;
  std::uint64_t reference_alarms = 0;
  PerPath<std::uint64_t> requests;  // Answered.
  std::uint64_t traffic = 0;        // Ring messages that were not time requests.
  std::uint64_t rejected = 0;       // Damaged, or from no known guest.
  std::uint64_t overflows = 0;      // Dropped because the queue was full.
  HostTime time{};                  // The reference when a responder last found it fine.
};

// The folder of regions before the daemon put anything in it.
struct FoundAtStart {
  Nanos unchanged_since = Nanos::max();  // By the system clock.
  Nanos at{};                            // By CLOCK_BOOTTIME.
};

// What the daemon gives its services. It outlives them, and any thread may call its functions.
struct ServiceContext {
  const Options& options;
  std::function<std::vector<GuestView>()> guests;
  std::function<std::vector<GuestView>()> monitored;  // Those, and the ones whose regions were deleted.
  std::function<DaemonReport()> report;
  std::function<std::optional<records::Translation>()> translation;
  std::function<UtcDropouts()> utc_dropouts = [] { return UtcDropouts{}; };
  FoundAtStart found;
  // Whether yet another guest may run on a lost region, out of the daemon's sight.
  std::function<bool()> may_have_more = [] { return false; };
  // Reads the reference. The result has no date while the reference is in trouble. Unlike a reading through a
  // region, no guest can forge it.
  std::function<records::Dated()> reference = [] { return records::Dated{}; };
  // Whether the report in its region was written on another host: see loaded_reports.h.
  std::function<bool(const GuestView&)> has_loaded_report = [](const GuestView&) { return false; };
};

// A service runs from its construction to its destruction.
class Service {
 public:
  Service() = default;
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  virtual ~Service() = default;

  // On the main thread, after a guest has joined or left.
  virtual void guests_changed() {}

  // On the main thread, several times a second. It must not block.
  virtual void tick() {}
};

}  // namespace cotime::host
