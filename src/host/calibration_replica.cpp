#include "host/calibration_replica.h"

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
  explicit CalibrationReplica(const ServiceContext& context) : context_(context) {
    disk_.start(context.options.state, [this](store::Disk& disk) { run(disk); });
  }

  void guests_changed() override { disk_.interrupt(); }
  void tick() override { disk_.note_if_hung(); }

 private:
  void run(store::Disk& disk) {
    store::HostReplica replica{context_.options.state};
    for (std::vector<GuestView> guests = context_.guests();;) {
      const store::SyncResult before = replica.last_result();
      if (!disk.visit([&] { serve(replica, guests); })) return;
      store::log_change(before, replica.last_result());
      if (!disk.rest(replica.poll_period(std::chrono::steady_clock::now()))) guests = context_.guests();
    }
  }

  const ServiceContext& context_;
  store::DiskThread disk_;
};

}  // namespace

std::unique_ptr<Service> start_calibration_replica(const ServiceContext& context) {
  return std::make_unique<CalibrationReplica>(context);
}

}  // namespace cotime::host
