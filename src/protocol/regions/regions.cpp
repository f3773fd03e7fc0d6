#include "protocol/regions/regions.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <type_traits>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/lease.h"
#include "protocol/transport/identity.h"

namespace cotime::regions {
namespace {

constexpr std::size_t kMaxNameLength = 64;

constexpr std::string_view kNameLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";

// The bytes of `blank` stand in for any that are past the file's end.
std::uint64_t word_at(const platform::Descriptor& file, std::size_t offset, std::uint64_t blank = 0) {
  const auto start = static_cast<off_t>(region_offset(platform::facts_of(file)) + offset);
  return ::pread(file.get(), &blank, sizeof blank, start) < 0 ? 0 : blank;
}

std::filesystem::path unused_consent_path(const std::filesystem::path& region) {
  return region.parent_path() / ("unused-" + consent_path(region).filename().string());
}

// Even a rename or a removal that finds nothing locks the whole folder. In a crowd's boot its holder may then
// wait long for a core, and every other guest with it. A look shares the lock.
bool has_consent(const std::filesystem::path& region) {
  std::error_code absent;
  return exists(symlink_status(consent_path(region), absent));
}

void deliver_consent(const std::filesystem::path& region) try {
  transport::HostConsent consent;
  if (has_consent(region)) remove_entry(consent_path(region));
  const auto waiting = unused_consent_path(region);
  if (!exists(waiting)) return;
  if (::read(open_entry(waiting, platform::Access::kRead).get(), &consent, sizeof consent) == sizeof consent)
    map_unchecked<transport::GuestRegion>(region, platform::Access::kWrite)
        .as<transport::GuestRegion>()
        .consent.write(consent);
  remove_entry(waiting);
} catch (const std::runtime_error&) {
  return;  // The guest needs its region more, and says so if it still needs a consent.
}

}  // namespace

std::filesystem::path consent_path(const std::filesystem::path& region) {
  return region.parent_path() / ("consent-" + region.filename().string());
}

void pass_on_consent(const std::filesystem::path& region) {
  std::error_code absent;
  if (has_consent(region)) std::filesystem::rename(consent_path(region), unused_consent_path(region), absent);
}

bool is_guest_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength &&
         name.find_first_not_of(kNameLetters) == std::string_view::npos;
}

std::filesystem::path ring_path(const std::filesystem::path& folder) { return folder / "ring"; }

std::filesystem::path daemon_lock_path(const std::filesystem::path& folder) { return folder / "daemon.lock"; }

std::filesystem::path notes_path(const std::filesystem::path& folder) { return folder / "daemon.notes"; }

std::filesystem::path guest_path(const std::filesystem::path& folder, std::string_view name) {
  if (!is_guest_name(name)) {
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
    if (auto name = file.substr(kGuestPrefix.size()); is_guest_name(name)) names.push_back(std::move(name));
  }
  std::ranges::sort(names);
  return names;
}

std::optional<std::filesystem::path> libvirt_alias(const std::filesystem::path& file) {
  const auto folder = file.parent_path();
  const std::string name = folder.filename().string() + "-" + file.filename().string();
  if (folder.parent_path() != "/dev/shm" || name.find_first_not_of(kNameLetters) != std::string::npos)
    return std::nullopt;
  return folder.parent_path() / name;
}

std::size_t region_offset(const struct stat& facts) {
  const bool pmem = facts.st_size == kPmemFileSize || (facts.st_mode & S_ISVTX) != 0;
  return S_ISREG(facts.st_mode) && pmem ? kPmemRegionOffset : 0;
}

std::size_t region_offset(const std::filesystem::path& path) {
  return region_offset(platform::facts_of(path));
}

void label_carrier(const platform::Descriptor& file) {
  const struct stat facts = platform::facts_of(file);
  if (region_offset(facts) != 0 && (facts.st_mode & S_ISVTX) == 0)
    ::fchmod(file.get(), facts.st_mode | S_ISVTX);
}

template <class Region>
bool create_region(const std::filesystem::path& path, const platform::BeforeLinking& before_linking,
                   Carrier carrier) {
  create_folder(path.parent_path());
  std::array<std::uint64_t, records::kHostStatusOffset / 8 + 1> head{Region::kMagic,
                                                                     transport::kRegionVersion};
  if (std::is_same_v<Region, transport::GuestRegion>) head.back() = records::Signal::kFresh;
  const bool pmem = carrier != Carrier::kIvshmem;
  const bool created =
      create_entry(path, {reinterpret_cast<const char*>(head.data()), sizeof head},
                   pmem ? kPmemFileSize : transport::kRegionSize, pmem ? 0600 | S_ISVTX : 0600,
                   before_linking, {pmem ? kPmemRegionOffset : 0, sizeof(Region)});
  if (created && std::is_same_v<Region, transport::GuestRegion>) deliver_consent(path);
  return created;
}

template <class Region>
bool has_magic(const platform::Descriptor& file) {
  return word_at(file, 0) == Region::kMagic;
}

template <class Region>
bool is_cut_short(const platform::Descriptor& file) {
  const struct stat facts = platform::facts_of(file);
  return static_cast<std::size_t>(facts.st_size) < region_offset(facts) + sizeof(Region) &&
         word_at(file, 0, Region::kMagic) == Region::kMagic;
}

template <class Region>
bool is_cut_short(const std::filesystem::path& path) try {
  return is_cut_short<Region>(open_entry(path, platform::Access::kRead));
} catch (const std::runtime_error&) {
  return false;
}

// It looks up no name in the folder: the search for a missing one waits for every guest that is joining.
std::uint64_t identity_of_folder(const std::filesystem::path& folder) {
  return transport::identity_of((weakly_canonical(absolute(folder / ".")) / "entry").parent_path().native());
}

std::optional<Home> home_of(const platform::Descriptor& file) {
  if (!has_magic<transport::GuestRegion>(file)) return std::nullopt;
  return Home{word_at(file, offsetof(transport::RegionHeader, home_folder)),
              word_at(file, offsetof(transport::RegionHeader, home_file))};
}

bool is_guest_region(const platform::Descriptor& file) {
  const auto size = static_cast<std::size_t>(platform::facts_of(file).st_size);
  return has_magic<transport::GuestRegion>(file) || is_cut_short<transport::GuestRegion>(file) ||
         ((size == transport::kRegionSize || size == kPmemFileSize) &&
          records::Signal{word_at(file, records::kHostStatusOffset)}.present());
}

template <class Region>
platform::Mapping map_unchecked(const std::filesystem::path& path, platform::Access access, Stay stay) {
  if (std::error_code error; is_character_file(symlink_status(path, error)))
    return {path, access, sizeof(Region)};
  const platform::Descriptor file = open_entry(path, access);
  if (stay == Stay::kVisit) platform::note_visit(file);
  if (access == platform::Access::kWrite) label_carrier(file);
  return {file, path, access, sizeof(Region), region_offset(platform::facts_of(file))};
}

template <class Region>
void check_header(const transport::RegionHeader& header, const std::filesystem::path& path) {
  if (header.magic.load() != Region::kMagic) {
    throw BadInput(fmt::format("{} is not a cotime {}", path.string(),
                               std::is_same_v<Region, transport::RingRegion> ? "ring" : "guest region"));
  }
  if (const std::uint64_t version = header.version.load(); version != transport::kRegionVersion) {
    throw BadInput(fmt::format("{} has region version {}, but this program speaks region version {}",
                               path.string(), version, transport::kRegionVersion));
  }
}

template <class Region>
platform::Mapping map_region(const std::filesystem::path& path, platform::Access access) {
  platform::Mapping mapping = map_unchecked<Region>(path, access, Stay::kVisit);
  check_header<Region>(mapping.as<Region>().header, path);
  return mapping;
}

template bool create_region<transport::RingRegion>(const std::filesystem::path&,
                                                   const platform::BeforeLinking&, Carrier);
template bool create_region<transport::GuestRegion>(const std::filesystem::path&,
                                                    const platform::BeforeLinking&, Carrier);
template bool has_magic<transport::RingRegion>(const platform::Descriptor&);
template bool has_magic<transport::GuestRegion>(const platform::Descriptor&);
template bool is_cut_short<transport::GuestRegion>(const platform::Descriptor&);
template platform::Mapping map_unchecked<transport::RingRegion>(const std::filesystem::path&,
                                                                platform::Access, Stay);
template platform::Mapping map_unchecked<transport::GuestRegion>(const std::filesystem::path&,
                                                                 platform::Access, Stay);
template bool is_cut_short<transport::RingRegion>(const std::filesystem::path&);
template bool is_cut_short<transport::GuestRegion>(const std::filesystem::path&);
template void check_header<transport::RingRegion>(const transport::RegionHeader&,
                                                  const std::filesystem::path&);
template void check_header<transport::GuestRegion>(const transport::RegionHeader&,
                                                   const std::filesystem::path&);
template platform::Mapping map_region<transport::RingRegion>(const std::filesystem::path&, platform::Access);
template platform::Mapping map_region<transport::GuestRegion>(const std::filesystem::path&, platform::Access);

}  // namespace cotime::regions
