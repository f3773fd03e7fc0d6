#include "transport/regions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <type_traits>

#include "base/errors.h"

namespace cotime::transport {
namespace {

constexpr std::size_t kMaxNameLength = 64;

bool valid_name(std::string_view name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";
  return !name.empty() && name.size() <= kMaxNameLength &&
         name.find_first_not_of(kAllowed) == std::string_view::npos;
}

}  // namespace

std::filesystem::path ring_path(const std::filesystem::path& folder) { return folder / "ring"; }

std::filesystem::path daemon_lock_path(const std::filesystem::path& folder) { return folder / "daemon.lock"; }

std::filesystem::path guest_path(const std::filesystem::path& folder, std::string_view name) {
  if (!valid_name(name)) {
    throw BadInput(
        fmt::format("the guest name {:?} must be 1 to {} letters, digits, dots, dashes and underscores", name,
                    kMaxNameLength));
  }
  return folder / fmt::format("{}{}", kGuestPrefix, name);
}

std::vector<std::string> guest_names(const std::filesystem::path& folder) {
  if (!std::filesystem::is_directory(folder)) throw BadInput(folder.string() + " is not a folder of regions");
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const std::string file = entry.path().filename();
    if (!file.starts_with(kGuestPrefix)) continue;
    if (auto name = file.substr(kGuestPrefix.size()); valid_name(name)) names.push_back(std::move(name));
  }
  std::ranges::sort(names);
  return names;
}

void create_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error == std::errc::not_a_directory) throw BadInput(folder.string() + " is not a folder");
  if (error) throw std::system_error(error, "cannot create " + folder.string());
}

std::size_t region_offset(const std::filesystem::path& path) {
  std::error_code not_a_file;
  return std::filesystem::file_size(path, not_a_file) == kPmemFileSize ? kPmemRegionOffset : 0;
}

template <class Region>
bool create_region(const std::filesystem::path& path, const platform::BeforeLinking& before_linking,
                   Carrier carrier) {
  create_folder(path.parent_path());
  std::array<std::uint64_t, records::kHostStatusOffset / 8 + 1> head{Region::kMagic, kRegionVersion};
  if (std::is_same_v<Region, GuestRegion>) head.back() = records::Signal::kFresh;
  const bool pmem = carrier == Carrier::kPmem;
  return platform::create_whole(path, {reinterpret_cast<const char*>(head.data()), sizeof head},
                                pmem ? kPmemFileSize : kRegionSize, 0600, before_linking,
                                {pmem ? kPmemRegionOffset : 0, sizeof(Region)});
}

template <class Region>
bool is_cut_short(const std::filesystem::path& path) {
  std::error_code no_file;
  if (std::filesystem::file_size(path, no_file) >= sizeof(Region)) return false;
  std::uint64_t start = Region::kMagic;
  std::ifstream{path, std::ios::binary}.read(reinterpret_cast<char*>(&start), sizeof start);
  return start == Region::kMagic;
}

template <class Region>
void check_header(const RegionHeader& header, const std::filesystem::path& path) {
  if (header.magic.load() != Region::kMagic) {
    throw BadInput(fmt::format("{} is not a cotime {}", path.string(),
                               std::is_same_v<Region, RingRegion> ? "ring" : "guest region"));
  }
  if (const std::uint64_t version = header.version.load(); version != kRegionVersion) {
    throw BadInput(fmt::format("{} has region version {}, but this program speaks region version {}",
                               path.string(), version, kRegionVersion));
  }
}

template <class Region>
platform::Mapping map_region(const std::filesystem::path& path, platform::Access access) {
  platform::Mapping mapping = map_unchecked<Region>(path, access);
  check_header<Region>(mapping.as<Region>().header, path);
  return mapping;
}

template bool create_region<RingRegion>(const std::filesystem::path&, const platform::BeforeLinking&,
                                        Carrier);
template bool create_region<GuestRegion>(const std::filesystem::path&, const platform::BeforeLinking&,
                                         Carrier);
template bool is_cut_short<RingRegion>(const std::filesystem::path&);
template bool is_cut_short<GuestRegion>(const std::filesystem::path&);
template void check_header<RingRegion>(const RegionHeader&, const std::filesystem::path&);
template void check_header<GuestRegion>(const RegionHeader&, const std::filesystem::path&);
template platform::Mapping map_region<RingRegion>(const std::filesystem::path&, platform::Access);
template platform::Mapping map_region<GuestRegion>(const std::filesystem::path&, platform::Access);

}  // namespace cotime::transport
