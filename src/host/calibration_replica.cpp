#include "host/calibration_replica.h"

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

  void guests_changed() override { disk_.interrupt(); }
  void tick() override { disk_.note_if_hung(); }

 private:
  void run(const std::stop_token& stop) {
    const auto replica = std::make_shared<store::HostReplica>(context_.options.state);
    while (!stop.stop_requested()) {
      const store::SyncResult before = replica->last_result();
      const bool done = disk_.repeat(stop, [replica, health = before.health, guests = context_.guests()] {
        serve(*replica, guests);
        if (replica->last_result().health != health) return store::DiskThread::Again{};
        return store::DiskThread::Again{replica->poll_period(std::chrono::steady_clock::now())};
      });
      if (!done) return;
      store::log_change(before, replica->last_result());
    }
  }

  const ServiceContext& context_;
  store::DiskThread disk_{context_.options.state};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_calibration_replica(const ServiceContext& context) {
  return std::make_unique<CalibrationReplica>(context);
}

}  // namespace cotime::host
