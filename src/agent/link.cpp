#include "agent/link.h"

#include "common/base/errors.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/repair.h"

namespace cotime::guest {

using platform::Access;
using platform::Mapping;
using transport::GuestRegion;
using transport::RingRegion;

Link::Link(std::optional<Mapping> ring, Mapping region)
    : ring_(ring ? std::make_shared<const Mapping>(std::move(*ring)) : nullptr),
      region_(std::make_shared<const Mapping>(std::move(region))) {}

// Any neighbour can write over the ring's header. The daemon that serves the private region has judged it.
Link Link::of_devices(const DevicePaths& devices) {
  std::optional<Mapping> ring;
  if (!devices.ring.empty()) ring.emplace(devices.ring, Access::kWrite, sizeof(RingRegion));
  Link link(std::move(ring), {devices.region, Access::kWrite, sizeof(GuestRegion)});
  regions::check_header<GuestRegion>(link.region().header, devices.region);
  link.of_devices_ = true;
  return link;
}

Link Link::in_folder(const std::filesystem::path& folder, const std::string& name, const Link* before) {
  const auto ring = regions::ring_path(folder);
  const auto region = regions::guest_path(folder, name);
  regions::AllowList allow_list(folder);
  allow_list.create<RingRegion>(ring);
  if (regions::region_offset(region) != 0) throw BadInput(region.string() + " is a VM's pmem device");
  const bool is_new = allow_list.create<GuestRegion>(region);
  Link link(regions::map_unchecked<RingRegion>(ring, Access::kWrite),
            regions::map_unchecked<GuestRegion>(region, Access::kWrite));
  allow_list.accept<GuestRegion>(*link.region_);
  allow_list.accept<RingRegion>(*link.ring_);
  if (is_new) link.region().header.made_by_agent.store(1, std::memory_order_relaxed);

  if (before != nullptr && !before->region_->replaced()) {
    link.region_ = before->region_;
    link.lock_ = before->lock_;
  } else {
    link.lock_ = std::make_shared<const platform::Descriptor>(regions::own_entry(region, "cotime-guest"));
    if (before != nullptr)
      regions::inherit_reference(link.region().host_status, before->region().host_status, folder);
  }
  return link;
}

}  // namespace cotime::guest
