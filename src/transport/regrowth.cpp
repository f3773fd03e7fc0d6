#include "transport/regrowth.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/errors.h"
#include "records/claim.h"
#include "records/marking.h"
#include "transport/allow_list.h"
#include "transport/regions.h"

namespace cotime::transport {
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
    return ::pread(daemon_lock.get(), &note, sizeof note, kOffset) == sizeof note ? note : ReferenceNote{};
  }
  friend bool operator==(const ReferenceNote&, const ReferenceNote&) = default;
};

}  // namespace

// On a full file system, such a region's markers go undated.
void note_reference(const Descriptor& daemon_lock, std::uint64_t timescale, std::int64_t reference) {
  const ReferenceNote note{timescale, reference, records::own_namespace_word()};
  if (ReferenceNote::in(daemon_lock) == note) return;
  [[maybe_unused]] const auto written =
      ::pwrite(daemon_lock.get(), &note, sizeof note, ReferenceNote::kOffset);
}

void regrow_region(const std::filesystem::path& file, const std::filesystem::path& folder) {
  if (!is_cut_short<GuestRegion>(file)) return;
  // The name may go to a new file at any moment.
  const Descriptor held = Descriptor::open(file, O_RDWR);
  // If there is no room, the file must stay short: zeros of a region's size would pass for one.
  errno = ::posix_fallocate(held.get(), 0, sizeof(GuestRegion));
  if (errno != 0 || ::ftruncate(held.get(), kRegionSize) != 0)
    throw_errno("cannot lengthen " + file.string());
  const auto mapping =
      map_unchecked<GuestRegion>("/proc/self/fd/" + std::to_string(held.get()), platform::Access::kWrite);
  auto& region = mapping.as<GuestRegion>();
  restore_header<GuestRegion>(region.header);
  mapping.as<records::Claim>(records::kClaimOffset).page = records::Claim::kCutShort;
  inherit_reference(region.host_status, region.host_status, folder);
}

void inherit_reference(records::HostStatus& heir, const records::HostStatus& earlier,
                       const std::filesystem::path& folder) {
  ReferenceNote note{earlier.timescale, earlier.reference, earlier.namespace_word};
  if (note.timescale == 0)
    note = ReferenceNote::in(Descriptor{::open(daemon_lock_path(folder).c_str(), O_RDONLY | O_CLOEXEC)});
  // A held alarm says that the reference may have stood still.
  if (heir.timescale != 0 || earlier.signal().held()) return;
  heir.namespace_word = note.namespace_word;
  heir.serve(note.timescale, note.reference);
}

}  // namespace cotime::transport
