// The folder of regions: `ring`, and one `guest-NAME` for each guest.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/platform/mapping.h"
#include "protocol/regions/entries.h"
#include "protocol/transport/layout.h"

namespace cotime::regions {

// More files of regions than the processes of one user have any reason to hold.
constexpr std::size_t kMostFilesOfAUser = 4 * transport::kMaxGuests;

constexpr std::string_view kGuestPrefix = "guest-";

[[nodiscard]] std::filesystem::path ring_path(const std::filesystem::path& folder);

// 1 to 64 letters, digits, dots, dashes and underscores.
[[nodiscard]] bool is_guest_name(std::string_view name);

// Throws BadInput unless it is one.
[[nodiscard]] std::filesystem::path guest_path(const std::filesystem::path& folder, std::string_view name);

// Holds a copy of a HostConsent until it has had an answer.
[[nodiscard]] std::filesystem::path consent_path(const std::filesystem::path& region);

// Lets the next region with that path have that copy. Without this call it is dropped: a VM may have answered
// in a region that was then lost, and forgets that when it is restored.
void pass_on_consent(const std::filesystem::path& region);

// The file that the daemon locks as its owner.
[[nodiscard]] std::filesystem::path daemon_lock_path(const std::filesystem::path& folder);

// The file that the daemon shares with its standby, which locks it as its owner.
[[nodiscard]] std::filesystem::path notes_path(const std::filesystem::path& folder);

// Sorted. Throws BadInput if there is no such folder.
[[nodiscard]] std::vector<std::string> guest_names(const std::filesystem::path& folder);

// libvirt opens shared memory only directly in /dev/shm. So /dev/shm/FOLDER/FILE gets the second name
// /dev/shm/FOLDER-FILE, which this returns. A file anywhere else has none.
[[nodiscard]] std::optional<std::filesystem::path> libvirt_alias(const std::filesystem::path& file);

// How a VM sees its private region. A guest's kernel wants a description in front of the data of a pmem
// device, so such a file is larger. It is known by its size, or once that has been cut, by its sticky bit.
// An NVDIMM is a pmem device to the guest too, and has the same kind of file.
enum class Carrier : std::uint8_t { kIvshmem, kPmem, kNvdimm };
constexpr std::size_t kPmemFileSize = std::size_t{32} << 20;
constexpr std::size_t kPmemRegionOffset = std::size_t{2} << 20;

// Where the region starts in a file or device.
[[nodiscard]] std::size_t region_offset(const struct stat& facts);
[[nodiscard]] std::size_t region_offset(const std::filesystem::path& path);

// Sets that bit if a pmem file lacks it, as a copy does, or one that an earlier release made.
void label_carrier(const platform::Descriptor& file);

// Creates a RingRegion or GuestRegion, private to the folder's owner, unless it exists. True if this call
// made it.
template <class Region>
bool create_region(const std::filesystem::path& path, const platform::BeforeLinking& before_linking = {},
                   Carrier carrier = Carrier::kIvshmem);

template <class Region>
[[nodiscard]] bool has_magic(const platform::Descriptor& file);

// True if the file is too short for a region, and begins as one does for as far as it goes.
template <class Region>
[[nodiscard]] bool is_cut_short(const platform::Descriptor& file);
template <class Region>
[[nodiscard]] bool is_cut_short(const std::filesystem::path& path);

// For a file that has a region's name: true if it is one, though it may be cut short or lack its header.
[[nodiscard]] bool is_guest_region(const platform::Descriptor& file);

// What a region in that folder has as its RegionHeader::home_folder.
[[nodiscard]] std::uint64_t identity_of_folder(const std::filesystem::path& folder);

// Where a guest's region was last served, as its header has it. Empty for any other file.
struct Home {
  std::uint64_t folder = 0;
  std::uint64_t file = 0;
};
[[nodiscard]] std::optional<Home> home_of(const platform::Descriptor& file);

// Makes the header this build's again, after a guest wrote over it.
template <class Region>
void restore_header(transport::RegionHeader& header) {
  if (header.magic.load() != Region::kMagic) header.magic = Region::kMagic;
  if (header.version.load() != transport::kRegionVersion) header.version = transport::kRegionVersion;
}

// True if the header is whole but another release's, as opposed to written over.
template <class Region>
[[nodiscard]] bool from_another_release(const transport::RegionHeader& header) {
  constexpr std::uint64_t kPlausibleVersions = 65536;
  const std::uint64_t version = header.version.load();
  return header.magic.load() == Region::kMagic && version != transport::kRegionVersion &&
         version < kPlausibleVersions;
}

// Throws BadInput, naming the file and both versions, unless the header is this build's.
template <class Region>
void check_header(const transport::RegionHeader& header, const std::filesystem::path& path);

// The daemon does not take a visitor for a guest that runs on after its region was deleted.
enum class Stay : std::uint8_t { kLasting, kVisit };

// Maps a region on any carrier, whatever its header says. The path may be a device, but not a link.
template <class Region>
[[nodiscard]] platform::Mapping map_unchecked(const std::filesystem::path& path, platform::Access access,
                                              Stay stay = Stay::kLasting);

// Maps a region for a visit, and checks its header. Use `.as<Region>()` on the result.
template <class Region>
[[nodiscard]] platform::Mapping map_region(const std::filesystem::path& path, platform::Access access);

}  // namespace cotime::regions
