// Which files in the folder were made, or have been accepted, as regions.
//
// Guests can write over a region's header, and that must keep neither a crashed daemon nor a rebooted agent
// from coming back. So a file is judged by its header only the first time. The record is the content of the
// daemon's lock file, which no VM maps.
//
// It also tells those who cannot look through every process whether any region has been lost.
//
// The entries are in two tables. Every file has the first, and programs of 0.7.0 know only that. The *annex*
// is added once the first is half full. The other half is kept for what those programs must see, and for
// their own entries.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <set>
#include <span>

#include "common/platform/mapping.h"
#include "protocol/transport/layout.h"

namespace cotime::regions {

class AllowList {
 public:
  // Of a file with no annex, in which no daemon has left a note.
  static constexpr std::size_t kSize = (1 + 2 * std::size_t{transport::kMaxGuests}) * sizeof(std::uint64_t);

  // An agent may know the folder by another path, so its word on a region's home yields to the daemon's.
  enum class Keeper { kAgent, kDaemon };

  // Creates the folder and the record if they are missing. Another user's record is only read.
  explicit AllowList(const std::filesystem::path& folder, Keeper keeper = Keeper::kAgent);

  // Creates a RingRegion or GuestRegion, unless it exists and has not been cut short. It is listed before
  // anybody can see it. True if this call made it.
  template <class Region>
  bool create(const std::filesystem::path& path);

  // Throws BadInput unless the header is this release's, or the file is listed and merely written over. So is
  // a file of a region's size that has taken the name of a listed one.
  template <class Region>
  void accept(const platform::Mapping& file);

  // Enters a file that an earlier record had accepted.
  void enter(const platform::Mapping& file);

  void forget(const platform::Mapping& file);

  // Notes a region that has gone, and that its guest may still have. One that `had_notice` needs no marker.
  void note_loss(const platform::Mapping& file, bool had_notice);
  // Once nobody has it, and once nobody has any lost region of its guest.
  void end_loss(const platform::Mapping& file);
  void clear_guest(const platform::Mapping& file);
  // As that, but it says nothing of the time before an incomplete record.
  void withdraw_doubt(const platform::Mapping& file);
  // Only of that time: no application is left on a region that the guest lost before this record began.
  void note_freed(const platform::Mapping& file);

  // The first daemon of a boot calls this, since no region can have been served and lost before this record
  // began.
  void note_complete();
  // Any later daemon calls this. If the record shows no trace of the earlier daemon, it has taken the place
  // of a lost record.
  void note_earlier_daemon();
  // An earlier record may have listed a lost region that this one lacks.
  void note_lost_record();
  [[nodiscard]] bool follows_a_lost_record() const;

  [[nodiscard]] bool replaced() const { return file_.replaced() || (annex_ && annex_->replaced()); }

 private:
  friend class ListedFiles;

  using Table = std::span<std::atomic<std::uint64_t>>;

  [[nodiscard]] Table first_table() const;
  [[nodiscard]] Table annex() const;  // Empty if the file has none.
  void make_annex() const;

  [[nodiscard]] bool cover(std::uint64_t entry) const;
  void add(std::uint64_t entry);
  void remove(std::uint64_t entry);
  void give_up_on(std::uint64_t entry);

  platform::Access access_;
  platform::Mapping file_;
  mutable std::optional<platform::Mapping> annex_;  // Another program may add it at any time.
  std::uint64_t folder_identity_;
  Keeper keeper_;
};

// As ListedFiles::has_lost_one_of(), without the cost of sorting a crowd's whole record.
[[nodiscard]] bool lists_as_lost(const std::filesystem::path& region);

// A copy of a folder's record, which is empty if that cannot be read.
class ListedFiles {
 public:
  explicit ListedFiles(const std::filesystem::path& folder);

  // Whether it has, or had, every region that was served since the boot and not duly removed.
  [[nodiscard]] bool complete() const { return complete_; }
  // Whether regions may have gone along with an earlier record, and no search has ruled that out.
  [[nodiscard]] bool follows_a_lost_record() const { return follows_a_lost_record_; }
  // Whether somebody may still have an earlier file of that region.
  [[nodiscard]] bool has_lost_one_of(const std::filesystem::path& region) const;
  // Whether it is known that nobody has.
  [[nodiscard]] bool has_lost_none_of(const std::filesystem::path& region) const;
  [[nodiscard]] bool has_a_vm() const;
  [[nodiscard]] bool has(ino_t inode) const;
  [[nodiscard]] bool empty() const;

  void tick_off(std::string_view name, ino_t inode);
  // Takes what is left out of the folder's own record.
  void strike_off(const std::filesystem::path& folder, bool losers_too) const;

 private:
  std::set<std::uint64_t> entries_;
  bool complete_ = false;
  bool follows_a_lost_record_ = false;
};

}  // namespace cotime::regions
