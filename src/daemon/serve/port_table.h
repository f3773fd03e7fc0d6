// The regions that the daemon serves at one moment.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/platform/mapping.h"
#include "protocol/transport/identity.h"
#include "protocol/transport/layout.h"

namespace cotime::host {

using transport::kMaxGuests;

struct Member {
  std::string name;
  std::uint64_t guest_id = 0;
  std::uint16_t port = 0;  // From 1, as in IEEE 1588.
  // Differs for each admission, so that a newcomer on a used port inherits nothing.
  std::uint64_t serial = 0;
  std::shared_ptr<const platform::Mapping> mapping;

  [[nodiscard]] transport::GuestRegion& region() const { return mapping->as<transport::GuestRegion>(); }
  // The same in any process that serves this file on this port.
  [[nodiscard]] std::uint64_t digest() const {
    return transport::identity_of(std::to_string(mapping->inode()) + "/" + std::to_string(port));
  }
};

struct PortTable {
  std::shared_ptr<const platform::Mapping> ring;
  std::vector<Member> members;  // In the order of their admission.
  std::uint64_t withdrawn = 0;  // The digests of the daemon's guests that a standby has seen leave.

  // Stands for the list of guests, in any order.
  [[nodiscard]] std::uint64_t digest() const {
    std::uint64_t sum = 1 + withdrawn;
    for (const Member& member : members) sum += member.digest();
    return sum;
  }

  [[nodiscard]] std::span<const Member> admitted_after(std::uint64_t serial) const {
    return {std::ranges::upper_bound(members, serial, {}, &Member::serial), members.end()};
  }
};

}  // namespace cotime::host
