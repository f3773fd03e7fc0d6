#include "agent/status_service.h"

#include <unistd.h>

#include <chrono>
#include <mutex>
#include <utility>

#include "common/base/errors.h"
#include "common/control/control.h"
#include "monitor/describe.h"
#include "monitor/heartbeat.h"
#include "protocol/regions/regions.h"

namespace cotime::guest {
namespace {

using nlohmann::json;
using transport::GuestRegion;

// A standby publishes the host's time as the daemon does, but only the daemon changes HostInfo::pulse().
class DaemonsPulse {
 public:
  // Returns for how long that has been its value, at the least.
  Nanos note(std::uint64_t value) {
    const std::scoped_lock lock(mutex_);
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(value_, value) != value) since_ = now;
    return now - since_;
  }

 private:
  std::mutex mutex_;
  std::optional<std::uint64_t> value_;
  std::chrono::steady_clock::time_point since_;
};

json describe_region(const platform::Mapping& mapping) {
  json region{{"path", mapping.path().string()}};
  try {
    regions::check_header<GuestRegion>(mapping.as<GuestRegion>().header, mapping.path());
    if (mapping.replaced()) region["problem"] = mapping.path().string() + " was removed or replaced";
  } catch (const BadInput& error) {
    region["problem"] = error.what();
  }
  return region;
}

json state_folder(const ServiceContext& context) {
  return std::filesystem::absolute(context.options.state).string();
}

// This thread may run while the timing thread is stuck, so it judges the agent as an outsider would.
json status_of(const ServiceContext& context, DaemonsPulse& pulse) {
  const auto mapping = context.region();
  const auto& region = mapping->as<GuestRegion>();
  const std::vector<monitor::NamedRegion> self{{"", &region}};
  const auto on_wait = [&context] {
    if (context.commands.ending) throw std::runtime_error("the agent is stopping");
  };
  const bool served = monitor::are_served(self, on_wait)[0];
  const auto published = [served](const GuestRegion& own) {
    const std::int64_t time = own.host_status.host_time_ns.load(std::memory_order_relaxed);
    return served && time != 0 ? std::optional{host_time(time)} : std::nullopt;
  };
  json status = monitor::describe(monitor::Heartbeats{}.conditions(self, published, on_wait)[0]);
  status["pid"] = ::getpid();
  status["state_folder"] = state_folder(context);
  status["region"] = describe_region(*mapping);
  const auto host = region.host.read();
  const bool daemon_is_silent =
      host && pulse.note(host->pulse()) > monitor::kDaemonPeriod + monitor::kRiddenOut;
  const bool by_standby = served && daemon_is_silent;
  status["daemon"] = monitor::describe_daemon(served && !by_standby, host);
  // A standby publishes no time while the reference has a fault.
  if (by_standby) status["daemon"]["reference"] = monitor::name(records::ReferenceState::kFine);
  status["served_by"] = served ? json(by_standby ? "standby" : "daemon") : json();
  if (host) status["daemon_serial"] = host->serial;
  return status;
}

class StatusService final : public Service {
 public:
  explicit StatusService(const ServiceContext& context) : context_(context) {
    const auto add = [&context](const char* name, const auto& answer) {
      context.commands.by_name[name] = {[answer](const json&) { return answer(); }, control::Allow::kAnyone};
    };
    add("status", [&context, pulse = pulse_] { return status_of(context, *pulse); });
    add("state-folder", [&context] { return state_folder(context); });
    add("name", [&context] { return context.options.name; });
  }

  void tick() override {
    const auto mapping = context_.region();
    if (!mapping) return;
    if (const auto host = mapping->as<GuestRegion>().host.read()) pulse_->note(host->pulse());
  }

 private:
  const ServiceContext& context_;
  std::shared_ptr<DaemonsPulse> pulse_ = std::make_shared<DaemonsPulse>();
};

}  // namespace

std::unique_ptr<Service> start_status_service(const ServiceContext& context) {
  return std::make_unique<StatusService>(context);
}

}  // namespace cotime::guest
