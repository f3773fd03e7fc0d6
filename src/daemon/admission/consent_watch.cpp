#include "daemon/admission/consent_watch.h"

#include <set>

#include "protocol/regions/replacement.h"

namespace cotime::host {
namespace {

class ConsentWatch final : public Service {
 public:
  explicit ConsentWatch(const ServiceContext& context) : context_(context) {}

  void guests_changed() override { settle(); }

  void tick() override {
    for (const GuestView& guest : context_.guests()) {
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
