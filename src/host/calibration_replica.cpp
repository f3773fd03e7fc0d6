#include "host/calibration_replica.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "store/host_replica.h"

namespace cotime::host {
namespace {

class CalibrationReplica final : public Service {
 public:
  explicit CalibrationReplica(const ServiceContext& context)
      : context_(context), thread_([this](const std::stop_token& stop) { run(stop); }) {}

 private:
  void run(const std::stop_token& stop) const {
    store::HostReplica replica{context_.options.state};
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any never;
    std::vector<store::Tenant> tenants;
    while (!stop.stop_requested()) {
      const std::vector<GuestView> guests = context_.guests();  // It keeps the regions mapped.
      tenants.clear();
      for (const GuestView& guest : guests) {
        tenants.push_back({.name = guest.name,
                           .region = guest.id,
                           .mailboxes = &store::mailboxes_of(guest.region->as<transport::GuestRegion>())});
      }
      replica.serve(tenants, std::chrono::steady_clock::now());
      never.wait_for(lock, stop, store::HostReplica::kPollPeriod, [] { return false; });
    }
  }

  const ServiceContext& context_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_calibration_replica(const ServiceContext& context) {
  return std::make_unique<CalibrationReplica>(context);
}

}  // namespace cotime::host
