// Which files in the folder were made, or have been accepted, as regions.
//
// Guests can write over a region's header, and that must keep neither a crashed daemon nor a rebooted agent
// from coming back. So a file is judged by its header only the first time. The record is the content of the
// daemon's lock file, which no VM maps.
#pragma once

#include <filesystem>

#include "platform/mapping.h"
#include "transport/layout.h"

namespace cotime::regions {

class AllowList {
 public:
  static constexpr std::size_t kSize = (1 + 2 * std::size_t{transport::kMaxGuests}) * sizeof(std::uint64_t);

  // Creates the folder and the record if they are missing. Another user's record is only read.
  explicit AllowList(const std::filesystem::path& folder);

  // Creates a RingRegion or GuestRegion, unless it exists and has not been cut short. It is listed before
  // anybody can see it.
  template <class Region>
  void create(const std::filesystem::path& path);

  // Throws BadInput unless the header is this release's, or the file is listed and merely written over. So is
  // a file of a region's size that has taken the name of a listed one.
  template <class Region>
  void accept(const platform::Mapping& file);

  // For a file that an earlier record had accepted.
  void enter(const platform::Mapping& file);

  void forget(const platform::Mapping& file);

  [[nodiscard]] bool replaced() const { return file_.replaced(); }

 private:
  [[nodiscard]] bool cover(ino_t inode) const;
  void add(ino_t inode);
  bool replace(ino_t before, ino_t after);

  platform::Access access_;
  platform::Mapping file_;
  std::uint64_t folder_identity_;
};

}  // namespace cotime::regions
