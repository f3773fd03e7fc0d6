#include "daemon/calibration_replica.h"

#include <atomic>

#include "storage/store/disk_thread.h"
#include "storage/store/host_replica.h"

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
  explicit CalibrationReplica(const ServiceContext& context) : context_(context) {
    disk_.start(context.options.state, [this](store::Disk& disk) { run(disk); });
  }

  // A pass visits every region, so newcomers share the next one if that is soon.
  void guests_changed() override {
    guests_changed_ = true;
    if (idle_) disk_.interrupt();
  }
  void tick() override { disk_.note_if_hung(); }

 private:
  void run(store::Disk& disk) {
    store::HostReplica replica{context_.options.state};
    for (std::vector<GuestView> guests = context_.guests();;) {
      const store::SyncResult before = replica.last_result();
      if (!disk.visit([&] { serve(replica, guests); })) return;
      store::log_change(before, replica.last_result());
      const auto period = replica.poll_period(std::chrono::steady_clock::now());
      idle_ = period > store::HostReplica::kPollPeriod;
      if (!idle_ || !guests_changed_) static_cast<void>(disk.rest(period));
      if (guests_changed_.exchange(false)) guests = context_.guests();
    }
  }

  const ServiceContext& context_;
  std::atomic<bool> guests_changed_ = false;
  std::atomic<bool> idle_ = true;
  store::DiskThread disk_;
};

}  // namespace

std::unique_ptr<Service> start_calibration_replica(const ServiceContext& context) {
  return std::make_unique<CalibrationReplica>(context);
}

}  // namespace cotime::host
