// Notifies guests through every region that they may be watching, with or without a daemon.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "common/base/errors.h"
#include "protocol/regions/predecessors.h"
#include "protocol/transport/layout.h"

namespace cotime::regions {

// Returns what falls short, if anything. It may be called again for the same region.
using Notify = std::function<std::string(const std::string& guest, transport::GuestRegion& region)>;

// Nothing is printed along the way, since an output that blocks must not keep a guest from being told.
struct Notified {
  int exit_code = kExitFine;
  std::vector<std::string> remarks;
  std::set<platform::FileId> earlier_files;  // Those that were reached.

  void fail(int code, std::string remark);
  // Prints the remarks to the standard error, and returns the exit code.
  [[nodiscard]] int report(const char* program) const;
};

// Tells all that it can, in their present regions and in the earlier ones, which it voids. The exit code is 0
// only if that reached every guest that is sought. It takes the FolderLock.
[[nodiscard]] Notified notify_guests(const Sought& sought, const Notify& tell);

// Only voids the earlier ones.
[[nodiscard]] Notified void_predecessors(const Sought& sought);

}  // namespace cotime::regions
