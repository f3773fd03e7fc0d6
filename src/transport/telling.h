// Telling guests something through every region that they may be watching, with or without a daemon.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/errors.h"
#include "transport/layout.h"
#include "transport/predecessors.h"

namespace cotime::transport {

// Returns what falls short, if anything. It may be called again for the same region.
using Tell = std::function<std::string(const std::string& guest, GuestRegion& region)>;

// Nothing is printed along the way, since an output that blocks must not keep a guest from being told.
struct Told {
  int exit_code = kExitFine;
  std::vector<std::string> remarks;
  std::set<platform::FileId> earlier_files;  // Those that were reached.

  void fail(int code, std::string remark);
  // Prints the remarks to the standard error, and returns the exit code.
  [[nodiscard]] int report(const char* program) const;
};

// Tells all that it can, in their present regions and in the earlier ones, which it voids. The exit code is 0
// only if that reached every guest that is sought. It takes the FolderLock.
[[nodiscard]] Told tell_guests(const Sought& sought, const Tell& tell);

// Only voids the earlier ones.
[[nodiscard]] Told void_predecessors(const Sought& sought);

}  // namespace cotime::transport
