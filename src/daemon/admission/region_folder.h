// The daemon's ownership of the folder of regions: it admits guests as their files appear, and lets them
// go as they vanish. A restarted daemon takes the same files over, because a hypervisor keeps its mapping.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "common/platform/descriptor.h"
#include "common/platform/fault_points.h"
#include "daemon/admission/region_holders.h"
#include "daemon/admission/unused_regions.h"
#include "daemon/serve/port_table.h"
#include "monitor/trouble.h"
#include "protocol/regions/allow_list.h"

namespace cotime::host {

class RegionFolder {
 public:
  [[nodiscard]] static platform::Descriptor new_watch();  // Closed if the kernel refuses.

  // Throws if another daemon owns the folder, or its ring is bad.
  RegionFolder(std::filesystem::path folder, platform::FaultPoints& faults, platform::Descriptor watch = {},
               std::size_t places = kMaxGuests);

  // Readable when the folder has changed.
  [[nodiscard]] int changes() const { return watch_.get(); }

  // Brings the port table up to date with the folder, and says whether it changed.
  bool refresh();

  // Looks for regions that nobody has. A refresh finds those that have been opened again.
  void find_unused(HostTime now) {
    use_changed_ |= watched_ && unused_.find(port_table_, holders_, watch_.get(), now);
  }
  // Whether either has changed the port table since the last call.
  [[nodiscard]] bool take_change_of_use() { return std::exchange(use_changed_, false); }

  // Writes down which reference is served, so that a marker can be dated without the daemon, even in a region
  // that has been cut short.
  void note_reference(std::uint64_t timescale, std::int64_t reference) const;

  [[nodiscard]] const PortTable& port_table() const { return port_table_; }

  [[nodiscard]] const RegionHolders& holders() const { return holders_; }

  [[nodiscard]] std::uint64_t admissions() const { return admissions_; }  // The newest member's serial.

  // Whether the last refresh found no change but to guests' entries.
  [[nodiscard]] bool only_guests_changed() const { return only_guests_changed_; }

  // False if no notice of a suspend has come between the last two refreshes.
  [[nodiscard]] bool notice_may_have_come() const { return notice_may_have_come_; }

  // The guests that have an entry in the folder, and are not served.
  [[nodiscard]] std::set<std::string> refused() const;
  // The guests that have no entry, but still map a region that was deleted.
  [[nodiscard]] std::map<std::string, bool> stranded() const { return holders_.stranded(); }

 private:
  struct Changes {
    bool others = false;      // Entries that are no guest's.
    bool notice = false;      // Among them, that of a suspend.
    bool everything = false;  // Any entry may have changed.
    std::set<std::string> guests;
    std::set<std::string> inquiries;
    std::set<int> opened;  // The watches of unused regions.
  };

  void own();
  void watch();
  void open_ring();
  [[nodiscard]] bool follow_ring();
  void restore_lost_pages();
  [[nodiscard]] Changes drain_changes() const;
  [[nodiscard]] bool follow(Changes changes);
  [[nodiscard]] bool has_left(const Member& member);
  [[nodiscard]] bool admit_all(const std::set<std::string>& newcomers);
  [[nodiscard]] bool was_served(const std::string& name) const;
  void admit(const std::string& name);
  void reclaim_a_port();
  [[nodiscard]] std::uint16_t free_port() const;
  void deal_ports();

  std::filesystem::path folder_;
  platform::FaultPoints& faults_;
  platform::Descriptor watch_;
  std::size_t places_;
  int folder_watch_ = -1;
  bool watched_ = false;  // Otherwise the folder is listed at each refresh.
  monitor::Trouble watch_refusal_;
  platform::Descriptor lock_;
  platform::Descriptor notes_;
  std::unique_ptr<regions::AllowList> allow_list_;
  PortTable port_table_;
  RegionHolders holders_{folder_};
  UnusedRegions unused_;
  bool use_changed_ = false;
  std::uint64_t admissions_ = 0;
  std::map<std::string, monitor::Trouble> refusals_;  // By guest; each is logged once, and tried again.
  monitor::Trouble ring_refusal_;
  std::uint64_t lost_pages_ = 0;
  bool starting_ = true;
  bool incomplete_ = true;
  bool follows_a_lost_record_ = false;  // When the record was last whole.
  bool only_guests_changed_ = false;
  bool notice_may_have_come_ = true;
  bool is_full_ = false;  // No place could be freed in this refresh.
};

}  // namespace cotime::host
