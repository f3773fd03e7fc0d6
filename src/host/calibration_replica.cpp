#include "host/calibration_replica.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "store/disk_thread.h"
#include "store/host_replica.h"

namespace cotime::host {
namespace {

void serve(store::HostReplica& replica, const std::vector<GuestView>& guests) {
  std::vector<store::Tenant> tenants;
  tenants.reserve(guests.size());
  for (const GuestView& guest : guests) {
    tenants.push_back({.name = guest.name,
                       .region = guest.id,
                       .mailboxes = &store::mailboxes_of(guest.region->as<transport::GuestRegion>())});
  }
  replica.serve(tenants, std::chrono::steady_clock::now());
}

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
    const auto replica = std::make_shared<store::HostReplica>(context_.options.state);
    while (!stop.stop_requested()) {
      const store::SyncResult before = replica->last_result();
      if (!disk_.run(stop, [replica, guests = context_.guests()] { serve(*replica, guests); })) return;
      store::log_change(before, replica->last_result());
      std::unique_lock lock{mutex_};
      changed_.wait_for(lock, stop, replica->poll_period(std::chrono::steady_clock::now()),
                        [this] { return guests_changed_; });
      guests_changed_ = false;
    }
  }

  const ServiceContext& context_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool guests_changed_ = false;
  store::DiskThread disk_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_calibration_replica(const ServiceContext& context) {
  return std::make_unique<CalibrationReplica>(context);
}

}  // namespace cotime::host
