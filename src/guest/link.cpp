#include "guest/link.h"

#include "base/errors.h"
#include "platform/owner_lock.h"
#include "platform/process.h"
#include "transport/regions.h"

namespace cotime::guest {

using platform::Access;
using platform::Mapping;
using transport::GuestRegion;
using transport::RingRegion;

Link::Link(const std::filesystem::path& ring, const std::filesystem::path& region)
    : ring_(std::make_shared<const Mapping>(ring, Access::kWrite, sizeof(RingRegion))),
      region_(std::make_shared<const Mapping>(region, Access::kWrite, sizeof(GuestRegion))) {
  check_headers();
}

// Headers can be written over: the ring's by any neighbour, this guest's by its own last life. The daemon
// mends them ten times a second, so a bad header is refused only if it stays bad.
void Link::check_headers() const {
  constexpr int kTries = 25;
  constexpr Nanos kPause = std::chrono::milliseconds{20};
  for (int attempt = 1;; ++attempt) {
    try {
      transport::check_header<GuestRegion>(region().header, region_->path());
      // A daemon that has served this region has vouched for the ring.
      if (region().header.timescale.load() == 0)
        transport::check_header<RingRegion>(ring().header, ring_->path());
      return;
    } catch (const BadInput&) {
      if (attempt == kTries) throw;
    }
    platform::sleep_for(kPause);
  }
}

Link Link::in_folder(const std::filesystem::path& folder, const std::string& name, const Link* before) {
  const auto ring = transport::ring_path(folder);
  const auto region = transport::guest_path(folder, name);
  transport::create_region<RingRegion>(ring);
  transport::create_region<GuestRegion>(region);
  Link link(ring, region);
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
