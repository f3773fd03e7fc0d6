#include "daemon/admission/consent_watch.h"

#include <set>

#include "clock/page/epoch.h"
#include "monitor/condition.h"
#include "protocol/regions/replacement.h"

namespace cotime::host {
namespace {

// An agent of 0.7.0 does not read HostInfo::may_change_epoch. So once it waits to leave another timescale, it
// gets the consent of `cotime new-epoch`. That one would outlast the setting, so a silent agent gets none.
void consent_for_old_agent(const platform::Mapping& mapping) {
  const auto& region = mapping.as<transport::GuestRegion>();
  if (region.host_status.consented_timescale != 0) return;
  const auto late = monitor::past_booking(region, monitor::reference_now(region));
  if (!late || *late > monitor::kRiddenOut) return;
  const monitor::Condition condition = monitor::condition_of(region, false);
  if (!condition.report || condition.release || condition.report->sync.needs_new_epoch == 0) return;
  if (!clock::names_timescale(condition.report->epoch, region.host_status.timescale))
    regions::give_consent(mapping, condition.report->epoch);
}

class ConsentWatch final : public Service {
 public:
  explicit ConsentWatch(const ServiceContext& context) : context_(context) {}

  void guests_changed() override { settle(); }

  void tick() override {
    for (const GuestView& guest : context_.guests()) {
      if (context_.options.may_change_epoch) consent_for_old_agent(*guest.region);
      // Any guest may have answered under the last daemon.
      if (starting_ || guest.region->as<transport::GuestRegion>().host_status.consented_timescale != 0)
        asked_.insert(guest.region);
    }
    starting_ = false;
    settle();
  }

 private:
  void settle() {
    std::erase_if(asked_, [](const std::shared_ptr<const platform::Mapping>& region) {
      return regions::settle_consent(region->path(), region->as<transport::GuestRegion>()) ||
             region->replaced();
    });
  }

  const ServiceContext& context_;
  std::set<std::shared_ptr<const platform::Mapping>> asked_;
  bool starting_ = true;
};

}  // namespace

std::unique_ptr<Service> start_consent_watch(const ServiceContext& context) {
  return std::make_unique<ConsentWatch>(context);
}

}  // namespace cotime::host
