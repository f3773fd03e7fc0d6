#include "guest/status_service.h"

#include <unistd.h>

#include "base/errors.h"
#include "control/control.h"
#include "monitor/describe.h"
#include "monitor/heartbeat.h"
#include "regions/regions.h"

namespace cotime::guest {
namespace {

using nlohmann::json;
using transport::GuestRegion;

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
json status_of(const ServiceContext& context) {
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
  status["daemon"] = monitor::describe_daemon(served, host);
  if (host) status["daemon_serial"] = host->serial;
  return status;
}

}  // namespace

void add_status_commands(const ServiceContext& context) {
  auto& commands = context.commands.by_name;
  commands["status"] = {[&context](const json&) { return status_of(context); }, control::Allow::kAnyone};
  commands["state-folder"] = {[&context](const json&) { return state_folder(context); },
                              control::Allow::kAnyone};
  commands["name"] = {[&context](const json&) { return context.options.name; }, control::Allow::kAnyone};
}

}  // namespace cotime::guest
