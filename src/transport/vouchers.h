// Which files in the folder a daemon has accepted as regions.
//
// Guests can write over a region's header, and that must keep neither a crashed daemon nor a rebooted agent
// from coming back. So a file is judged by its header only the first time. The record is the content of the
// daemon's lock file, which no guest maps.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <type_traits>

#include "platform/mapping.h"
#include "transport/regions.h"

namespace cotime::transport {

struct Vouchers {
  std::atomic<std::uint64_t> version;
  std::array<std::atomic<std::uint64_t>, 2 * kMaxGuests> inodes;  // 0 where free.

  [[nodiscard]] bool cover(const platform::Mapping& file) const {
    return version.load() == kRegionVersion &&
           std::ranges::any_of(inodes, [&](const auto& inode) { return inode == file.inode(); });
  }

  void add(const platform::Mapping& file) {
    if (cover(file)) return;
    if (version.exchange(kRegionVersion) != kRegionVersion) {
      for (auto& inode : inodes) inode = 0;
    }
    replace(0, file.inode());
  }

  void remove(const platform::Mapping& file) { replace(file.inode(), 0); }

 private:
  void replace(std::uint64_t before, std::uint64_t after) {
    auto* const entry = std::ranges::find_if(inodes, [&](const auto& inode) { return inode == before; });
    if (entry != inodes.end()) *entry = after;
  }
};

// Throws BadInput unless the header is this release's, or the file is vouched for and merely written over.
// `vouchers` may be null.
template <class Region>
void check_region(const platform::Mapping& file, const Vouchers* vouchers) {
  const RegionHeader& header = file.as<Region>().header;
  // Any guest could forge another release's header in the ring, but only its own in its region.
  const bool foreign = std::is_same_v<Region, GuestRegion> && from_another_release<Region>(header);
  if (foreign || vouchers == nullptr || !vouchers->cover(file)) check_header<Region>(header, file.path());
}

}  // namespace cotime::transport
