// The guest's two mapped regions.
#pragma once

#include <filesystem>
#include <memory>

#include "guest/devices.h"
#include "platform/mapping.h"
#include "transport/layout.h"

namespace cotime::guest {

class Link {
 public:
  [[nodiscard]] static Link of_devices(const Devices& devices);

  // Files in the daemon's folder, which are created if missing. Throws if another agent has the region.
  // `before` is the link that this one replaces, if any.
  [[nodiscard]] static Link in_folder(const std::filesystem::path& folder, const std::string& name,
                                      const Link* before = nullptr);

  [[nodiscard]] transport::RingRegion& ring() const { return ring_->as<transport::RingRegion>(); }
  [[nodiscard]] transport::GuestRegion& region() const { return region_->as<transport::GuestRegion>(); }
  [[nodiscard]] const std::shared_ptr<const platform::Mapping>& region_mapping() const { return region_; }

  [[nodiscard]] bool replaced() const { return ring_->replaced() || region_->replaced(); }

 private:
  Link(const std::filesystem::path& ring, const std::filesystem::path& region);

  std::shared_ptr<const platform::Mapping> ring_;
  std::shared_ptr<const platform::Mapping> region_;
  std::shared_ptr<const platform::Descriptor> lock_;
};

}  // namespace cotime::guest
