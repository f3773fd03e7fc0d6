#include "protocol/regions/allow_list.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "protocol/records/claim.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/device.h"
#include "protocol/transport/identity.h"

namespace cotime::regions {
namespace {

using platform::Access;

struct AllowedFiles {
  std::atomic<std::uint64_t> version;
  std::array<std::atomic<std::uint64_t>, 2 * transport::kMaxGuests> inodes;  // 0 where free.
};
static_assert(sizeof(AllowedFiles) == AllowList::kSize);

// It lies behind the daemon's note and the bytes of note_name(). A guest takes up to three entries for its
// region, two for a lost one, and one for its name's past.
constexpr off_t kAnnexOffset = off_t{1} << 18;
constexpr std::size_t kAnnexEntries = 6 * std::size_t{transport::kMaxGuests};
constexpr off_t kAnnexSize = kAnnexEntries * sizeof(std::uint64_t);

// More kinds of entry, which no inode will equal.
constexpr std::uint64_t entry_of_lost(ino_t inode) { return ~std::uint64_t{inode}; }
constexpr std::uint64_t kComplete = entry_of_lost(0);
constexpr std::uint64_t kFollowsALostRecord = entry_of_lost(1);
// Remarks, each under a tag. A *loser* is a guest whose applications may still have an earlier region.
constexpr std::uint64_t kTag = std::uint64_t{0xFFFFFF} << 40;
constexpr std::uint64_t kLoser = std::uint64_t{0xFFFFFE} << 40;
constexpr std::uint64_t kFreed = std::uint64_t{0xFFFFFD}
                                 << 40;  // It is none, even if the record is not complete.
constexpr std::uint64_t kNoVms = std::uint64_t{0xFFFFFC} << 40;  // An inode that is no VM's region.
constexpr std::uint64_t remark(std::uint64_t tag, std::uint64_t on) { return tag | (on & ~kTag); }
constexpr std::uint64_t entry_of_loser(std::uint64_t name) { return remark(kLoser, name); }
constexpr bool is_remark(std::uint64_t entry) { return (entry & kTag) >= kNoVms && (entry & kTag) <= kLoser; }

// Without one of these, a program that knows only the first table would miss a loss.
constexpr bool must_be_in_first_table(std::uint64_t entry) {
  return (entry & kTag) == kLoser || entry == kComplete || entry == kFollowsALostRecord;
}

bool replace_one(std::span<std::atomic<std::uint64_t>> table, std::uint64_t before, std::uint64_t after) {
  return std::ranges::any_of(table, [&](auto& place) {
    std::uint64_t expected = before;
    return place.load() == before && place.compare_exchange_strong(expected, after);
  });
}

Access create_record(const std::filesystem::path& folder) {
  create_folder(folder);
  const auto path = daemon_lock_path(folder);
  create_entry(path,
               {reinterpret_cast<const char*>(&transport::kRegionVersion), sizeof transport::kRegionVersion},
               sizeof(AllowedFiles), 0644);
  return ::access(path.c_str(), W_OK) == 0 ? Access::kWrite : Access::kRead;
}

// One that has been emptied is lengthened in place, since a daemon may have it locked.
platform::Mapping map_record(const std::filesystem::path& path, Access access) {
  const platform::Descriptor file = open_entry(path, access);
  if (access == Access::kWrite &&
      static_cast<std::size_t>(platform::facts_of(file).st_size) < sizeof(AllowedFiles)) {
    errno = ::posix_fallocate(file.get(), 0, sizeof(AllowedFiles));
    if (errno != 0) throw_errno("cannot lengthen " + path.string());
  }
  return {file, path, access, sizeof(AllowedFiles)};
}

// Names are listed among the inodes, so that a copy that takes a region's place is known too.
ino_t name_of(const std::filesystem::path& file) { return transport::identity_of(file.filename().string()); }
ino_t name_of(const platform::Mapping& file) { return name_of(file.path()); }

// Says whether the name was new. Each has a byte further on in the file, which others may share.
bool note_name(const std::filesystem::path& record, ino_t name) {
  constexpr std::size_t kPlaces = std::size_t{1} << 16;
  static_assert(2 * AllowList::kSize + kPlaces <= kAnnexOffset);
  const auto place = static_cast<off_t>(2 * AllowList::kSize + name % kPlaces);
  const platform::Descriptor file = open_entry(record, Access::kWrite);
  char known = 0;
  return ::pread(file.get(), &known, 1, place) >= 0 && known == 0 &&
         ::pwrite(file.get(), "\1", 1, place) == 1;
}

// Those of both tables, or none if the record cannot be read.
std::vector<std::uint64_t> read_entries(const std::filesystem::path& folder) try {
  std::vector<std::uint64_t> words(AllowList::kSize / sizeof(std::uint64_t));
  const platform::Descriptor file = open_entry(daemon_lock_path(folder), Access::kRead);
  if (::pread(file.get(), words.data(), AllowList::kSize, 0) != AllowList::kSize) return {};
  if (platform::facts_of(file).st_size > kAnnexOffset) {
    words.resize(words.size() + kAnnexEntries);
    if (::pread(file.get(), &*(words.end() - kAnnexEntries), kAnnexSize, kAnnexOffset) != kAnnexSize)
      return {};
  }
  if (std::exchange(words.front(), 0) != transport::kRegionVersion) return {};
  std::erase(words, 0);
  return words;
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace

AllowList::AllowList(const std::filesystem::path& folder, Keeper keeper)
    : access_(create_record(folder)),
      file_(map_record(daemon_lock_path(folder), access_)),
      folder_identity_(identity_of_folder(folder)),
      keeper_(keeper) {}

template <class Region>
bool AllowList::create(const std::filesystem::path& path) {
  // The daemon has yet to see that loss, or is down.
  if (std::is_same_v<Region, transport::GuestRegion> &&
      (platform::facts_of(path).st_nlink == 0 || is_cut_short<Region>(path)) && cover(name_of(path)))
    add(entry_of_loser(name_of(path)));
  const auto make = [&] {
    ino_t draft = 0;
    const bool created = create_region<Region>(path, [&](ino_t inode) {
      add(draft = inode);
      add(remark(kNoVms, inode));
      pass_on_consent(path);  // An agent that makes its own region knows which consents it has had.
    });
    if (!created && draft != 0) {  // Another process was quicker.
      remove(draft);
      remove(remark(kNoVms, draft));
    }
    return created;
  };
  if (make()) return true;
  if (!is_cut_short<Region>(path)) return false;
  remove_entry(path);
  return make();
}

template <class Region>
void AllowList::accept(const platform::Mapping& file) {
  const transport::RegionHeader& header = file.as<Region>().header;
  // Any guest could forge another release's header in the ring, but only its own in its region.
  const bool foreign = std::is_same_v<Region, transport::GuestRegion> && from_another_release<Region>(header);
  std::error_code gone;
  const std::size_t size = std::filesystem::file_size(file.path(), gone);
  const bool ring = std::is_same_v<Region, transport::RingRegion>;
  // The libvirt hook and `provision` list nothing, but no other ring has the size of theirs.
  const bool known = (ring && size == transport::kRingDeviceSize) ||
                     ((size == transport::kRegionSize || size == kPmemFileSize) && cover(name_of(file)));
  if (foreign || !(cover(file.inode()) || known)) check_header<Region>(header, file.path());
  enter(file);
  if (ring) add(remark(kNoVms, file.inode()));
  if (!ring && access_ == Access::kWrite && cover(kComplete) && note_name(file_.path(), name_of(file)))
    file.as<records::Claim>(records::kClaimOffset).first_of_its_name = file.inode();
  if (ring || (keeper_ == Keeper::kAgent && header.home_folder != 0)) return;
  file.as<Region>().header.home_folder = folder_identity_;
  file.as<Region>().header.home_file = name_of(file);
}

void AllowList::enter(const platform::Mapping& file) {
  add(file.inode());
  add(name_of(file));
}

void AllowList::forget(const platform::Mapping& file) {
  remove(file.inode());
  if (!cover(entry_of_lost(file.inode()))) remove(remark(kNoVms, file.inode()));
  if (std::error_code gone; !std::filesystem::exists(file.path(), gone)) remove(name_of(file));
}

void AllowList::note_loss(const platform::Mapping& file, bool had_notice) {
  add(entry_of_loser(name_of(file)));
  if (!had_notice) add(entry_of_lost(file.inode()));
}

void AllowList::end_loss(const platform::Mapping& file) {
  remove(entry_of_lost(file.inode()));
  remove(remark(kNoVms, file.inode()));
}

void AllowList::note_freed(const platform::Mapping& file) {
  if (!cover(kComplete)) add(remark(kFreed, name_of(file)));
}

void AllowList::clear_guest(const platform::Mapping& file) {
  note_freed(file);
  withdraw_doubt(file);
}

void AllowList::withdraw_doubt(const platform::Mapping& file) { remove(entry_of_loser(name_of(file))); }

void AllowList::note_complete() { add(kComplete); }

// Each daemon puts a note of its reference behind the first table.
void AllowList::note_earlier_daemon() {
  std::uint64_t timescale = 0;
  const platform::Descriptor file = open_entry(file_.path(), Access::kRead);
  const bool has_a_note = ::pread(file.get(), &timescale, sizeof timescale, kSize) > 0 && timescale != 0;
  if (!cover(kComplete) && !has_a_note) note_lost_record();
}

void AllowList::note_lost_record() { add(kFollowsALostRecord); }

bool AllowList::follows_a_lost_record() const { return cover(kFollowsALostRecord); }

AllowList::Table AllowList::first_table() const { return file_.as<AllowedFiles>().inodes; }

AllowList::Table AllowList::annex() const {
  if (!annex_ && platform::facts_of(file_.path()).st_size >= kAnnexOffset + kAnnexSize)
    annex_.emplace(open_entry(file_.path(), access_), file_.path(), access_, kAnnexSize, kAnnexOffset);
  return annex_ ? Table{&annex_->as<Table::element_type>(), kAnnexEntries} : Table{};
}

// If the file system has no room, there is still none.
void AllowList::make_annex() const {
  if (annex().empty())
    static_cast<void>(::posix_fallocate(open_entry(file_.path(), access_).get(), kAnnexOffset, kAnnexSize));
}

bool AllowList::cover(std::uint64_t entry) const {
  const auto is_in = [entry](Table table) {
    return std::ranges::any_of(table, [entry](const auto& place) { return place == entry; });
  };
  return file_.as<AllowedFiles>().version.load() == transport::kRegionVersion &&
         (is_in(first_table()) || is_in(annex()));
}

void AllowList::add(std::uint64_t entry) {
  if (access_ == Access::kRead || cover(entry)) return;
  const Table first = first_table();
  if (file_.as<AllowedFiles>().version.exchange(transport::kRegionVersion) != transport::kRegionVersion) {
    for (const Table table : {first, annex()}) {
      for (auto& place : table) place = 0;
    }
  }
  if (!must_be_in_first_table(entry)) {
    if (replace_one(first.first(first.size() / 2), 0, entry)) return;
    make_annex();
    if (replace_one(annex(), 0, entry)) return;
  }
  if (!replace_one(first, 0, entry)) give_up_on(entry);
}

// A full record keeps every entry that it has, but can no longer rule out a loss.
void AllowList::give_up_on(std::uint64_t entry) {
  if ((entry & kTag) == kLoser) remove(remark(kFreed, entry));
  replace_one(first_table(), kComplete, kFollowsALostRecord);
}

// Two programs may have added it at once, or each to another table.
void AllowList::remove(std::uint64_t entry) {
  if (access_ == Access::kRead) return;
  for (const Table table : {first_table(), annex()}) {
    while (entry != 0 && replace_one(table, entry, 0)) {
    }
  }
}

bool lists_as_lost(const std::filesystem::path& region) {
  return std::ranges::count(read_entries(region.parent_path()), entry_of_loser(name_of(region))) > 0;
}

ListedFiles::ListedFiles(const std::filesystem::path& folder) {
  const std::vector<std::uint64_t> entries = read_entries(folder);
  entries_ = {entries.begin(), entries.end()};
  complete_ = entries_.erase(kComplete) > 0;
  follows_a_lost_record_ = entries_.erase(kFollowsALostRecord) > 0;
}

bool ListedFiles::empty() const { return std::ranges::all_of(entries_, is_remark); }

bool ListedFiles::has_lost_one_of(const std::filesystem::path& region) const {
  return entries_.contains(entry_of_loser(name_of(region)));
}

bool ListedFiles::has_lost_none_of(const std::filesystem::path& region) const {
  return !has_lost_one_of(region) && (complete_ || entries_.contains(remark(kFreed, name_of(region))));
}

// Names are listed too, but hardly any is as small a number as an inode.
bool ListedFiles::has_a_vm() const {
  return std::ranges::any_of(entries_, [this](std::uint64_t entry) {
    const std::uint64_t inode = std::min(entry, ~entry);
    return (inode & kTag) == 0 && !entries_.contains(remark(kNoVms, inode));
  });
}

bool ListedFiles::has(ino_t inode) const {
  return entries_.contains(inode) || entries_.contains(entry_of_lost(inode));
}

void ListedFiles::tick_off(std::string_view name, ino_t inode) {
  for (const std::uint64_t entry :
       {transport::identity_of(name), inode, entry_of_lost(inode), remark(kNoVms, inode)})
    entries_.erase(entry);
}

void ListedFiles::strike_off(const std::filesystem::path& folder, bool losers_too) const try {
  if (empty() && !follows_a_lost_record_) return;
  AllowList record(folder);
  if (losers_too) record.remove(kFollowsALostRecord);
  for (const std::uint64_t entry : entries_) {
    if ((entry & kTag) != kFreed && ((entry & kTag) != kLoser || losers_too)) record.remove(entry);
  }
} catch (const std::runtime_error&) {
  return;  // They then still pass for lost.
}

template bool AllowList::create<transport::RingRegion>(const std::filesystem::path&);
template bool AllowList::create<transport::GuestRegion>(const std::filesystem::path&);
template void AllowList::accept<transport::RingRegion>(const platform::Mapping&);
template void AllowList::accept<transport::GuestRegion>(const platform::Mapping&);

}  // namespace cotime::regions
