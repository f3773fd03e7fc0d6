// The agent's ownership of the clock page as files: the lock, the page, the copy and the socket.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "clock/inquest.h"
#include "clock/pair.h"
#include "publish/disk_note.h"
#include "publish/lender.h"
#include "publish/lost_clock.h"

namespace cotime::clock {

struct Sources {
  std::filesystem::path counter;  // A counter file; empty for the TSC at its nominal rate.
  std::filesystem::path vmclock;  // Empty if there is none.
  std::filesystem::path region;   // The guest's private region, which holds the HostStatus.
  std::filesystem::path state;    // A folder that outlasts the page's and the region's; empty for none.
  // Reads the reference that a region is served from. Only a guest that is a process of the host has this.
  std::function<records::Dated(const records::HostStatus&)> reference;
};

// A call that throws may be made again.
class PageOwner {
 public:
  // Throws if another agent owns the page.
  PageOwner(const std::filesystem::path& page, Sources sources);

  // The page that an earlier agent left, if its files are all there. Otherwise a new one, whose clock is
  // unset. Call it again if that page is cut short before it has been read.
  [[nodiscard]] MappedPair take();

  // The page that take() replaced, if it could be mapped. Handles that cannot follow are still on it.
  [[nodiscard]] MappedPair& predecessor() { return predecessor_; }

  // The clock that take() could not continue, if anything is left of it.
  [[nodiscard]] const std::optional<LostClock>& lost_clock() const { return lost_clock_; }

  // What that clock's page leaves in question. Closed, unless its readers have the new page's markers.
  [[nodiscard]] const Inquest& lost_inquest() const { return lost_inquest_; }

  // A new page for the same counter, with an unset entry. It takes the place of the last one at commit().
  [[nodiscard]] MappedPair draft();
  void commit(const Pair& pair);

  // Where a guest has had a time, a new page gets its name only once its clock is set. This gives it that.
  void install();
  [[nodiscard]] bool installed() const { return installed_; }

  // True if `region` is another file than the pair's. The next draft is then for it.
  [[nodiscard]] bool moves_to(const std::filesystem::path& region);
  // False if the page or its copy is no longer at its path, or the page's header has changed.
  [[nodiscard]] bool has_page(const Pair& pair) const;

  [[nodiscard]] const Sources& sources() const { return sources_; }
  [[nodiscard]] std::uint64_t boot() const { return boot_; }

  // Writes a page's claim into its region, unless it is there. A VM's region is new after each restore.
  void claim(const Pair& pair, const Entry& entry);

  // Makes the folder, the lock and the socket again if they are gone. True if it had to.
  bool mend();

 private:
  [[nodiscard]] Entry open_sources();
  [[nodiscard]] int attach(Pair& pair, const Entry& entry) const;
  void attach_copy(Pair& pair) const;
  void label_copy(Pair& pair) const;
  void recall_lost_clock(const Pair* earlier);
  void recall_unlabelled_clock(const records::Claim& claim);
  [[nodiscard]] bool read_copy(CopyFile& into) const;
  [[nodiscard]] MappedPair draft_after_loss(const Pair* earlier, const MarkerFiles& files);
  void check_place() const;
  void take_name();
  void lend();

  std::filesystem::path path_;
  std::filesystem::path draft_;
  Sources sources_;
  platform::Descriptor lock_;
  PageHeader header_;
  std::uint64_t boot_;   // Names this boot of this guest.
  DiskNote note_;        // Of the boots in which the clock was set.
  struct stat named_{};  // The last page of this agent's that had the path.
  bool installed_ = false;
  bool took_over_ = false;
  MarkerDescriptors files_;   // Of the pair in use.
  MarkerDescriptors opened_;  // Of the last draft.
  MappedPair predecessor_;
  std::optional<LostClock> lost_clock_;
  Inquest lost_inquest_;
  std::unique_ptr<Lender> lender_;
};

}  // namespace cotime::clock
