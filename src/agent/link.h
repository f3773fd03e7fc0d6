// The guest's mapped regions: its private one, and the ring if it has one.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "agent/devices.h"
#include "common/platform/mapping.h"
#include "protocol/transport/layout.h"

namespace cotime::guest {

class Link {
 public:
  [[nodiscard]] static Link of_devices(const DevicePaths& devices);

  // Maps the files in the daemon's folder, and creates them if they are missing. Throws if another agent has
  // the region. `before` is the link that this one replaces, if any.
  [[nodiscard]] static Link in_folder(const std::filesystem::path& folder, const std::string& name,
                                      const Link* before = nullptr);

  // False once the region's device is unplugged. It stays mapped, and another device may take its address, so
  // nothing may be written there.
  [[nodiscard]] bool plugged_in() const {
    return !of_devices_ || region().header.magic.load() == transport::GuestRegion::kMagic;
  }
  // A VM has a kernel of its own, so its priorities take nothing from other guests.
  [[nodiscard]] bool shares_the_hosts_kernel() const { return !of_devices_; }
  // False if the ring's device is unplugged, or the guest was given no ring.
  [[nodiscard]] bool has_ring() const {
    return ring_ != nullptr && (!of_devices_ || ring().header.magic.load() == transport::RingRegion::kMagic);
  }

  // Requires has_ring().
  [[nodiscard]] transport::RingRegion& ring() const { return ring_->as<transport::RingRegion>(); }
  [[nodiscard]] transport::GuestRegion& region() const { return region_->as<transport::GuestRegion>(); }
  [[nodiscard]] const std::shared_ptr<const platform::Mapping>& region_mapping() const { return region_; }

  [[nodiscard]] bool replaced() const {
    return (ring_ != nullptr && ring_->replaced()) || region_->replaced();
  }

  // Maps the lost pages again, after a file was cut short and has grown back.
  void restore() const {
    if (ring_ != nullptr) ring_->restore();
    region_->restore();
  }

 private:
  Link(std::optional<platform::Mapping> ring, platform::Mapping region);

  std::shared_ptr<const platform::Mapping> ring_;
  std::shared_ptr<const platform::Mapping> region_;
  std::shared_ptr<const platform::Descriptor> lock_;
  bool of_devices_ = false;
};

}  // namespace cotime::guest
