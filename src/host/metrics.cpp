#include "host/metrics.h"

#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include <mutex>
#include <regex>

#include "base/errors.h"
#include "host/http_server.h"
#include "host/metrics_families.h"
#include "library/translator.h"
#include "monitor/heartbeat.h"

namespace cotime::host {
namespace {

// Everything is worked out at the scrape, so the daemon pays nothing in between. What happens between
// scrapes is not lost, because the agents count it.
class Collector {
 public:
  explicit Collector(const ServiceContext& context) : options_(context.options), context_(&context) {}

  std::vector<prometheus::MetricFamily> collect() {
    std::unique_lock context_lock(context_mutex_);
    // An empty page would say that every guest has gone.
    if (context_ == nullptr) throw std::runtime_error("the daemon is stopping");
    const std::vector<GuestView> views = context_->monitored();
    const DaemonReport daemon = context_->report();
    const auto translation = context_->translation();
    const UtcDropouts utc_dropouts = context_->utc_dropouts();
    context_lock.unlock();
    std::vector<monitor::NamedRegion> regions;
    regions.reserve(views.size());
    for (const GuestView& view : views)
      regions.push_back({view.name, &view.region->as<transport::GuestRegion>()});
    return metric_families(
        options_, daemon, heartbeats_.conditions(regions),
        translation ? std::optional{clock::standing_at(*translation, daemon.time)} : std::nullopt,
        utc_dropouts);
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
                 .render = [collector = collector_] {
                   return prometheus::TextSerializer{}.Serialize(collector->collect());
                 }}) {}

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
