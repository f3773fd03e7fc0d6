// The regions that the daemon serves at one moment.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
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
  int opening_watch = -1;  // Set while nobody has the region: see UnusedRegions.

  [[nodiscard]] bool is_unused() const { return opening_watch >= 0; }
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
  // The same without the unused regions, if there are any. Those get only the alarms.
  std::shared_ptr<const PortTable> used_part;

  [[nodiscard]] const PortTable& in_use() const { return used_part ? *used_part : *this; }

  // A copy for the responders.
  [[nodiscard]] std::shared_ptr<const PortTable> shared() const {
    const auto copy = std::make_shared<PortTable>(*this);
    if (std::ranges::none_of(members, &Member::is_unused)) return copy;
    const auto used = std::make_shared<PortTable>(PortTable{ring});
    std::ranges::remove_copy_if(members, std::back_inserter(used->members), &Member::is_unused);
    copy->used_part = used;
    return copy;
  }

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
