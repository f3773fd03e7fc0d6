#include "guest/link.h"

#include "base/errors.h"
#include "platform/owner_lock.h"
#include "transport/allow_list.h"
#include "transport/regions.h"
#include "transport/regrowth.h"

namespace cotime::guest {

using platform::Access;
using platform::Mapping;
using transport::GuestRegion;
using transport::RingRegion;

namespace {

// Readers are lent the region, so one may hold a read lock on it. Only another agent keeps this one out.
platform::Descriptor lock_against_agents(const std::filesystem::path& region) try {
  return platform::lock_as_owner(region, "cotime-guest");
} catch (const std::runtime_error&) {
  if (platform::owner_of(region)) throw;
  return {};
}

}  // namespace

Link::Link(const std::filesystem::path& ring, const std::filesystem::path& region)
    : ring_(ring.empty() ? nullptr
                         : std::make_shared<const Mapping>(ring, Access::kWrite, sizeof(RingRegion))),
      region_(std::make_shared<const Mapping>(region, Access::kWrite, sizeof(GuestRegion))) {}

// Any neighbour can write over the ring's header. The daemon that serves the private region has judged it.
Link Link::of_devices(const DevicePaths& devices) {
  Link link(devices.ring, devices.region);
  transport::check_header<GuestRegion>(link.region().header, devices.region);
  link.of_devices_ = true;
  return link;
}

Link Link::in_folder(const std::filesystem::path& folder, const std::string& name, const Link* before) {
  const auto ring = transport::ring_path(folder);
  const auto region = transport::guest_path(folder, name);
  transport::AllowList allow_list(folder);
  allow_list.create<RingRegion>(ring);
  allow_list.create<GuestRegion>(region);
  if (transport::region_offset(region) != 0) throw BadInput(region.string() + " is a VM's pmem device");
  Link link(ring, region);
  allow_list.accept<GuestRegion>(*link.region_);
  allow_list.accept<RingRegion>(*link.ring_);

  if (before != nullptr && !before->region_->replaced()) {
    link.region_ = before->region_;
    link.lock_ = before->lock_;
  } else {
    link.lock_ = std::make_shared<const platform::Descriptor>(lock_against_agents(region));
    if (before != nullptr)
      transport::inherit_reference(link.region().host_status, before->region().host_status, folder);
  }
  return link;
}

}  // namespace cotime::guest
