#include "daemon/metrics/metrics.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <regex>

#include "common/base/errors.h"
#include "daemon/metrics/http_server.h"
#include "daemon/metrics/metrics_families.h"
#include "monitor/heartbeat.h"

namespace cotime::host {
namespace {

// Everything is worked out at the scrape, so the daemon pays nothing in between. What happens between
// scrapes is not lost, because the agents count it.
class Collector {
 public:
  explicit Collector(const ServiceContext& context) : options_(context.options), context_(&context) {}

  std::string collect() {
    std::unique_lock context_lock(context_mutex_);
    // An empty page would say that every guest has gone.
    if (context_ == nullptr) throw std::runtime_error("the daemon is stopping");
    const std::vector<GuestView> views = context_->monitored();
    const DaemonReport daemon = context_->report();
    const auto translation = context_->translation();
    const UtcDropouts utc_dropouts = context_->utc_dropouts();
    const bool may_have_lost_vm = context_->may_have_more();
    context_lock.unlock();
    std::vector<monitor::NamedRegion> regions;
    regions.reserve(views.size());
    for (const GuestView& view : views)
      regions.push_back({view.name, &view.region->as<transport::GuestRegion>()});
    const monitor::Standby standby = monitor::probe_standby(
        options_.regions, ::getpid(), std::ranges::count(views, false, &GuestView::deleted));
    return metrics_text(options_, daemon, heartbeats_.conditions(regions), translation, utc_dropouts,
                        may_have_lost_vm, standby);
  }

  // Does not wait for a scrape that is under way.
  void forget_context() {
    const std::scoped_lock lock(context_mutex_);
    context_ = nullptr;
  }

 private:
  Options options_;
  std::mutex context_mutex_;
  const ServiceContext* context_;
  monitor::Heartbeats heartbeats_;
};

class Metrics final : public Service {
 public:
  Metrics(const ServiceContext& context, const std::string& host, const std::string& port)
      : collector_(std::make_shared<Collector>(context)),
        server_(host, port,
                {.path = "/metrics",
                 .content_type = "text/plain; version=0.0.4; charset=utf-8",
                 .render = [collector = collector_] { return collector->collect(); }}) {}

  ~Metrics() override { collector_->forget_context(); }

 private:
  std::shared_ptr<Collector> collector_;
  HttpServer server_;
};

}  // namespace

std::optional<std::pair<std::string, std::string>> metrics_address(const std::string& address) {
  if (address == "off") return std::nullopt;
  // A bare port would have to mean every interface, which nobody should get by accident.
  constexpr std::size_t kLongest = 300;
  constexpr int kLastPort = 65535;
  std::smatch parts;
  if (address.size() > kLongest ||
      !std::regex_match(address, parts,
                        std::regex(R"((?:([\w.-]+)|\[([[:xdigit:]:.]+)\]):([1-9]\d{0,4}))")) ||
      std::stoi(parts[3]) > kLastPort)
    throw BadInput(fmt::format("{:?} is neither ADDRESS:PORT, such as 127.0.0.1:9788, nor off", address));
  return std::pair{parts.str(1) + parts.str(2), parts.str(3)};
}

std::unique_ptr<Service> start_metrics(const ServiceContext& context) {
  const auto address = metrics_address(context.options.metrics);
  if (!address) return std::make_unique<Service>();
  return std::make_unique<Metrics>(context, address->first, address->second);
}

}  // namespace cotime::host
