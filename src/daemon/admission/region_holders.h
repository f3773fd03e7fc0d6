// Tells whether anybody but the daemon has a region, even one that has been deleted. For that it keeps the
// descriptor by which the daemon maps each. For the main thread only: detached threads have other
// descriptors.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "daemon/serve/port_table.h"
#include "protocol/regions/allow_list.h"

namespace cotime::host {

class RegionHolders {
 public:
  // Grows the table of descriptors. Call it before starting any thread, because growing a table that threads
  // share takes milliseconds.
  static void make_room();

  explicit RegionHolders(const std::filesystem::path& folder);

  void admit(const Member& member, platform::Descriptor file, regions::AllowList& record);
  // As Mapping::restore().
  void restore(const Member& member) const;

  // Null if the daemon has too few descriptors to keep it.
  [[nodiscard]] std::shared_ptr<const platform::Descriptor> descriptor_of(const Member& member) const;

  // Whether anybody but the daemon has this member's region. Empty if the kernel will not say.
  [[nodiscard]] std::optional<bool> is_held(const Member& member) const;

  // Like is_held(), for a starting agent, which will also ask the record about the guest's earlier regions.
  [[nodiscard]] std::optional<bool> inquire(const Member& member, regions::AllowList& record) const;

  // Call this when a region has left the folder. The record lists it as lost until follow() finds that nobody
  // has it.
  void lose(const Member& member, regions::AllowList& record);
  // Enters the lost regions in a record that has been made anew.
  void enter_losses(regions::AllowList& record) const;
  void follow(regions::AllowList& record);

  // The guests whose regions were deleted with no notice, and are still held. Each has whether a visitor is
  // among the holders, so that the others may be none.
  [[nodiscard]] std::map<std::string, bool> stranded() const;

 private:
  struct Lost {
    Member member;
    bool had_notice = false;
    bool is_visited = false;
  };

  // Whether each lost region of that guest's that was ever served is in `lost_`, or has been found free.
  [[nodiscard]] bool has_seen_all_of(const Member& member) const;
  [[nodiscard]] bool awaits_one_of(const Member& member) const;

  regions::ListedFiles at_start_;
  bool has_missed_a_loss_;
  std::map<std::uint64_t, std::shared_ptr<const platform::Descriptor>> files_;  // By serial.
  std::vector<Lost> lost_;
};

}  // namespace cotime::host
