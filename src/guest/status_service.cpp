#include "guest/status_service.h"

#include <unistd.h>

#include "base/errors.h"
#include "control/control.h"
#include "monitor/describe.h"
#include "monitor/heartbeat.h"
#include "transport/regions.h"

namespace cotime::guest {
namespace {

using nlohmann::json;
using transport::GuestRegion;

json describe_region(const platform::Mapping& mapping) {
  json region{{"path", mapping.path().string()}};
  try {
    transport::check_header<GuestRegion>(mapping.as<GuestRegion>().header, mapping.path());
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
json status_of(const ServiceContext& context) {
  const auto mapping = context.region();
  const auto& region = mapping->as<GuestRegion>();
  const auto alive =
      monitor::Heartbeats{}.check({monitor::agent_probe("", region), monitor::daemon_probe("", region)});
  const auto host = region.host.read();

  json status = monitor::describe(monitor::condition_of(region, alive[0]));
  status["pid"] = ::getpid();
  status["state_folder"] = state_folder(context);
  status["region"] = describe_region(*mapping);
  status["daemon"] = {{"serving", static_cast<bool>(alive[1])},
                      {"reference", host && alive[1] ? monitor::name(host->reference) : "unknown"}};
  return status;
}

class StatusService final : public Service {
 public:
  explicit StatusService(const ServiceContext& context) : control_(context.control) {
    control_.add("status", [&context](const json&) { return status_of(context); }, control::Allow::kAnyone);
    control_.add(
        "state-folder", [&context](const json&) { return state_folder(context); }, control::Allow::kAnyone);
  }
  ~StatusService() override {
    control_.remove("status");
    control_.remove("state-folder");
  }

 private:
  control::Server& control_;
};

}  // namespace

std::unique_ptr<Service> start_status_service(const ServiceContext& context) {
  return std::make_unique<StatusService>(context);
}

}  // namespace cotime::guest
