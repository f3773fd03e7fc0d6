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

  void guests_changed() override {
    const std::scoped_lock lock{mutex_};
    guests_changed_ = true;
    changed_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    store::HostReplica replica{context_.options.state};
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
      std::unique_lock lock{mutex_};
      changed_.wait_for(lock, stop, replica.poll_period(std::chrono::steady_clock::now()),
                        [this] { return guests_changed_; });
      guests_changed_ = false;
    }
  }

  const ServiceContext& context_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool guests_changed_ = false;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_calibration_replica(const ServiceContext& context) {
  return std::make_unique<CalibrationReplica>(context);
}

}  // namespace cotime::host
