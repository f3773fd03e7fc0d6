#include "protocol/regions/repair.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/lost_pages.h"
#include "protocol/records/marking.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/regions.h"

namespace cotime::regions {
namespace {

using platform::Descriptor;

struct ReferenceNote {
  static constexpr off_t kOffset = AllowList::kSize;

  std::uint64_t timescale = 0;
  std::int64_t reference = records::HostStatus::kUnknownReference;
  std::int64_t namespace_word = 0;

  // The default if there is none.
  static ReferenceNote in(const Descriptor& daemon_lock) {
    ReferenceNote note;
    const bool is_whole = ::pread(daemon_lock.get(), &note, sizeof note, kOffset) == sizeof note;
    return is_whole && note.timescale != 0 ? note : ReferenceNote{};
  }
  friend bool operator==(const ReferenceNote&, const ReferenceNote&) = default;
};

ReferenceNote note_in(const std::filesystem::path& folder) try {
  return ReferenceNote::in(open_entry(daemon_lock_path(folder), platform::Access::kRead));
} catch (const std::runtime_error&) {
  return {};
}

// Maps a guest's region, which it first makes whole if it has been cut short.
platform::Mapping map_whole(const Descriptor& file, const std::filesystem::path& path,
                            const std::filesystem::path& folder) {
  label_carrier(file);
  const struct stat facts = platform::facts_of(file);
  const std::size_t offset = region_offset(facts);
  const auto size = static_cast<off_t>(offset == 0 ? transport::kRegionSize : kPmemFileSize);
  const bool cut_short = is_cut_short<transport::GuestRegion>(file);
  if (cut_short || (offset != 0 && facts.st_size < size)) {
    // If there is no room, the file must stay short: zeros of a region's size would pass for one.
    errno = ::posix_fallocate(file.get(), static_cast<off_t>(offset), sizeof(transport::GuestRegion));
    if (errno != 0 || ::ftruncate(file.get(), size) != 0) throw_errno("cannot lengthen " + path.string());
    if (offset != 0) static_cast<void>(::posix_fallocate(file.get(), 0, size));  // As far as there is room.
  }
  platform::Mapping mapping(file, path, platform::Access::kWrite, sizeof(transport::GuestRegion), offset);
  if (!cut_short) return mapping;
  auto& region = mapping.as<transport::GuestRegion>();
  restore_header<transport::GuestRegion>(region.header);
  note_damage(mapping.as<records::Claim>(records::kClaimOffset), region.host_status);
  inherit_reference(region.host_status, region.host_status, folder);
  return mapping;
}

}  // namespace

// On a full file system, such a region's markers go undated.
void note_reference(const Descriptor& daemon_lock, std::uint64_t timescale, std::int64_t reference) {
  const ReferenceNote note{timescale, reference, records::own_namespace_word()};
  if (ReferenceNote::in(daemon_lock) == note) return;
  [[maybe_unused]] const auto written =
      ::pwrite(daemon_lock.get(), &note, sizeof note, ReferenceNote::kOffset);
}

// The claim comes first, since whoever sees the signal change looks there.
void note_damage(records::Claim& claim, records::HostStatus& status) {
  claim.page = records::Claim::kCutShort;
  status.raise_warning();
}

void repair_region(const std::filesystem::path& file, const std::filesystem::path& folder) {
  if (!is_cut_short<transport::GuestRegion>(file)) return;
  // The name may go to a new file at any moment.
  const Descriptor held = open_entry(file, platform::Access::kWrite);
  if (is_cut_short<transport::GuestRegion>(held)) static_cast<void>(map_whole(held, file, folder));
}

void change_region(const Descriptor& file, const std::filesystem::path& path,
                   const std::function<void(transport::GuestRegion&)>& change) {
  despite_lost_files([&] {
    if (!is_guest_region(file)) throw BadInput(path.string() + " is not a cotime guest region");
    const std::uint64_t lost = platform::lost_pages();
    const platform::Mapping mapping = map_whole(file, path, path.parent_path());
    auto& region = mapping.as<transport::GuestRegion>();
    if (from_another_release<transport::GuestRegion>(region.header))
      check_header<transport::GuestRegion>(region.header, path);
    change(region);
    if (platform::lost_pages() != lost || is_cut_short<transport::GuestRegion>(file))
      throw std::system_error(EIO, std::generic_category(), path.string() + " is cut short again and again");
  });
}

void inherit_reference(records::HostStatus& heir, const records::HostStatus& earlier,
                       const std::filesystem::path& folder) {
  ReferenceNote note{earlier.timescale, earlier.reference, earlier.namespace_word};
  if (note.timescale == 0) note = note_in(folder);
  // A held alarm says that the reference may have stood still.
  if (heir.timescale != 0 || earlier.signal().held()) return;
  heir.namespace_word = note.namespace_word;
  heir.serve(note.timescale, note.reference);
}

}  // namespace cotime::regions
