#include "transport/allow_list.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <type_traits>

#include "transport/regions.h"

namespace cotime::transport {
namespace {

using platform::Access;

struct Record {
  std::atomic<std::uint64_t> version;
  std::array<std::atomic<std::uint64_t>, 2 * kMaxGuests> inodes;  // 0 where free.
};

Access create_record(const std::filesystem::path& folder) {
  create_folder(folder);
  const auto path = daemon_lock_path(folder);
  platform::create_whole(path, {reinterpret_cast<const char*>(&kRegionVersion), sizeof kRegionVersion},
                         sizeof(Record), 0644);
  return ::access(path.c_str(), W_OK) == 0 ? Access::kWrite : Access::kRead;
}

}  // namespace

AllowList::AllowList(const std::filesystem::path& folder)
    : access_(create_record(folder)), file_(daemon_lock_path(folder), access_, sizeof(Record)) {}

template <class Region>
void AllowList::create(const std::filesystem::path& path) {
  ino_t draft = 0;
  const bool created = create_region<Region>(path, [&](ino_t inode) {
    draft = inode;
    add(inode);
  });
  if (!created && draft != 0) replace(draft, 0);  // Another process was quicker.
}

template <class Region>
void AllowList::accept(const platform::Mapping& file) {
  const RegionHeader& header = file.as<Region>().header;
  // Any guest could forge another release's header in the ring, but only its own in its region.
  const bool foreign = std::is_same_v<Region, GuestRegion> && from_another_release<Region>(header);
  if (foreign || !cover(file.inode())) check_header<Region>(header, file.path());
  add(file.inode());
}

template <class Region>
bool AllowList::retire_if_outdated(const std::filesystem::path& path) {
  // What readers of version 1 watch: the alarm.
  constexpr std::size_t kFirstAlarmOffset = 136;
  if (!std::filesystem::exists(path)) return false;
  const platform::Mapping file = map_unchecked<Region>(path, Access::kWrite);
  const RegionHeader& header = file.as<Region>().header;
  if (header.magic != Region::kMagic || header.version != 1 || cover(file.inode())) return false;
  if constexpr (std::is_same_v<Region, GuestRegion>) ++file.as<std::atomic<std::uint64_t>>(kFirstAlarmOffset);
  return std::filesystem::remove(path);
}

bool AllowList::cover(ino_t inode) const {
  const auto& record = file_.as<Record>();
  return record.version.load() == kRegionVersion &&
         std::ranges::any_of(record.inodes, [inode](const auto& entry) { return entry == inode; });
}

void AllowList::add(ino_t inode) {
  if (access_ == Access::kRead || cover(inode)) return;
  auto& record = file_.as<Record>();
  if (record.version.exchange(kRegionVersion) != kRegionVersion) {
    for (auto& entry : record.inodes) entry = 0;
  }
  // A full record is mostly of files that were deleted while no daemon ran.
  if (!replace(0, inode)) record.inodes[inode % record.inodes.size()] = inode;
}

bool AllowList::replace(ino_t before, ino_t after) {
  return access_ == Access::kWrite && std::ranges::any_of(file_.as<Record>().inodes, [&](auto& entry) {
           std::uint64_t expected = before;
           return entry.load() == before && entry.compare_exchange_strong(expected, after);
         });
}

template void AllowList::create<RingRegion>(const std::filesystem::path&);
template void AllowList::create<GuestRegion>(const std::filesystem::path&);
template bool AllowList::retire_if_outdated<RingRegion>(const std::filesystem::path&);
template bool AllowList::retire_if_outdated<GuestRegion>(const std::filesystem::path&);
template void AllowList::accept<RingRegion>(const platform::Mapping&);
template void AllowList::accept<GuestRegion>(const platform::Mapping&);

}  // namespace cotime::transport
