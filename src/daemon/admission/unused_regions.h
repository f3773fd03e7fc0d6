// Finds the regions that nobody has, such as those of guests that have left, so that responders need not
// visit them.
//
// Silence proves nothing: a paused VM needs the host's time as it resumes, and applications need UTC with no
// agent. But the kernel knows whether a file is open or mapped anywhere, and tells when it is opened again.
#pragma once

#include <cstddef>
#include <set>

#include "daemon/admission/region_holders.h"
#include "daemon/serve/port_table.h"

namespace cotime::host {

class UnusedRegions {
 public:
  // Fewer silent regions cost the responders too little to be worth a lease, which can fail an open().
  static constexpr std::size_t kFewest = 64;

  // Sets Member::opening_watch for some more. The watches go on the inotify descriptor. True if it found any.
  [[nodiscard]] bool find(PortTable& port_table, const RegionHolders& holders, int inotify, HostTime now);

  // Takes the watches that have reported an opening, or ended. True if any region is in use again.
  [[nodiscard]] static bool wake(PortTable& port_table, const RegionHolders& holders, int inotify,
                                 const std::set<int>& watches, bool all);

 private:
  std::size_t next_ = 0;
};

}  // namespace cotime::host
