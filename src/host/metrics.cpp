#include "host/metrics.h"

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <regex>
#include <thread>

#include "base/errors.h"
#include "clock/translator.h"
#include "host/metrics_families.h"
#include "monitor/heartbeat.h"

namespace cotime::host {
namespace {

using transport::GuestRegion;

// Everything is worked out at the scrape, so the daemon pays nothing in between. What happens between
// scrapes is not lost, because the agents count it.
class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(const ServiceContext& context) : options_(context.options), context_(&context) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::unique_lock context_lock(context_mutex_);
    if (context_ == nullptr) return {};
    const std::vector<GuestView> views = context_->guests();
    const DaemonReport daemon = context_->report();
    const auto translation = context_->translation();
    context_lock.unlock();
    return metric_families(
        options_, daemon, look_at(views),
        translation ? std::optional{clock::standing_at(*translation, daemon.time)} : std::nullopt);
  }

  // Does not wait for a scrape that is under way.
  void forget_context() {
    const std::scoped_lock lock(context_mutex_);
    context_ = nullptr;
  }

 private:
  std::vector<NamedSnapshot> look_at(const std::vector<GuestView>& views) const {
    std::vector<monitor::Probe> probes;
    probes.reserve(views.size());
    for (const GuestView& view : views)
      probes.push_back(monitor::agent_probe(view.name, view.region->as<GuestRegion>()));
    const std::scoped_lock lock(heartbeats_mutex_);
    const std::vector<bool> alive = heartbeats_.check(probes);

    std::vector<NamedSnapshot> guests;
    guests.reserve(views.size());
    for (std::size_t i = 0; i < views.size(); ++i) {
      const auto& region = views[i].region->as<GuestRegion>();
      guests.push_back(
          {views[i].name, monitor::snapshot_of(region, alive[i], monitor::reference_now(region))});
    }
    return guests;
  }

  Options options_;
  mutable std::mutex context_mutex_;
  const ServiceContext* context_;
  mutable std::mutex heartbeats_mutex_;
  mutable monitor::Heartbeats heartbeats_;
};

class Metrics final : public Service {
 public:
  explicit Metrics(const ServiceContext& context)
      : address_(context.options.metrics),
        collector_(std::make_shared<Collector>(context)),
        binder_([this](const std::stop_token& stop) { keep_trying(stop); }) {}

  // The HTTP server takes up to two seconds to stop, and a restart of the daemon has 400 ms in all.
  ~Metrics() override {
    binder_ = {};
    collector_->forget_context();
    std::thread([exposer = std::move(exposer_)]() mutable { exposer.reset(); }).detach();
  }

 private:
  // A predecessor may still hold the port, and time must be served whether or not it ever lets go.
  void keep_trying(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    for (bool first = true; !stop.stop_requested(); first = false) {
      try {
        exposer_ = std::make_unique<prometheus::Exposer>(std::vector<std::string>{
            "listening_ports", address_, "num_threads", "2", "request_timeout_ms", "5000"});
        exposer_->RegisterCollectable(collector_);
        spdlog::info("metrics are at http://{}/metrics", address_);
        return;
      } catch (const std::exception&) {
        if (first)
          spdlog::warn("no metrics until {} is free to listen on; time is served regardless", address_);
      }
      stopped.wait_for(lock, stop, std::chrono::seconds{1}, [] { return false; });
    }
  }

  std::string address_;
  std::shared_ptr<Collector> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
  std::jthread binder_;
};

// The server would take a bare port to mean every interface, which nobody should get by accident.
void check_address(const std::string& address) {
  constexpr std::size_t kLongest = 300;
  constexpr int kLastPort = 65535;
  std::smatch parts;
  if (address.size() > kLongest ||
      !std::regex_match(address, parts, std::regex(R"(([\w.-]+|\[[[:xdigit:]:.]+\]):([1-9]\d{0,4}))")) ||
      std::stoi(parts[2]) > kLastPort)
    throw BadInput("metrics: \"" + address + "\" is neither ADDRESS:PORT, such as 127.0.0.1:9788, nor off");
}

}  // namespace

std::unique_ptr<Service> start_metrics(const ServiceContext& context) {
  if (context.options.metrics == "off") return std::make_unique<Service>();
  check_address(context.options.metrics);
  return std::make_unique<Metrics>(context);
}

}  // namespace cotime::host
