#include "guest/link.h"

#include <optional>

#include "platform/owner_lock.h"
#include "transport/regions.h"
#include "transport/vouchers.h"

namespace cotime::guest {

using platform::Access;
using platform::Mapping;
using transport::GuestRegion;
using transport::RingRegion;

Link::Link(const std::filesystem::path& ring, const std::filesystem::path& region)
    : ring_(std::make_shared<const Mapping>(ring, Access::kWrite, sizeof(RingRegion))),
      region_(std::make_shared<const Mapping>(region, Access::kWrite, sizeof(GuestRegion))) {}

// Any neighbour can write over the ring's header. The daemon that serves the private region has judged it.
Link Link::of_devices(const Devices& devices) {
  Link link(devices.ring, devices.region);
  transport::check_header<GuestRegion>(link.region().header, devices.region);
  return link;
}

Link Link::in_folder(const std::filesystem::path& folder, const std::string& name, const Link* before) {
  const auto ring = transport::ring_path(folder);
  const auto region = transport::guest_path(folder, name);
  transport::create_region<RingRegion>(ring);
  transport::create_region<GuestRegion>(region);
  Link link(ring, region);

  std::optional<Mapping> record;
  if (const auto lock = transport::daemon_lock_path(folder); std::filesystem::exists(lock)) {
    record.emplace(lock, Access::kRead, sizeof(transport::Vouchers));
  }
  const auto* const vouchers = record ? &record->as<transport::Vouchers>() : nullptr;
  transport::check_region<GuestRegion>(*link.region_, vouchers);
  transport::check_region<RingRegion>(*link.ring_, vouchers);

  if (before != nullptr && !before->region_->replaced()) {
    link.region_ = before->region_;
    link.lock_ = before->lock_;
  } else {
    link.lock_ =
        std::make_shared<const platform::Descriptor>(platform::lock_as_owner(region, "cotime-guest"));
  }
  return link;
}

}  // namespace cotime::guest
