#include "daemon/admission/unused_regions.h"

#include <sys/inotify.h>

#include <algorithm>

#include "common/platform/file_facts.h"
#include "daemon/serve/crowd.h"

namespace cotime::host {
namespace {

// Gives -1 if it may be in use. The watch is on the file, since libvirt opens that by a name in another
// folder.
int watch_if_unused(const Member& member, const RegionHolders& holders, int inotify) {
  if (holders.is_held(member) != false) return -1;
  const auto file = platform::path_of(*holders.descriptor_of(member));
  const int watch = ::inotify_add_watch(inotify, file.c_str(), IN_OPEN | IN_ONESHOT);
  // It may have been opened before the watch began.
  return holders.is_held(member) == false ? watch : -1;
}

}  // namespace

bool UnusedRegions::find(PortTable& port_table, const RegionHolders& holders, int inotify, HostTime now) {
  constexpr std::size_t kMostAsked = 1024;  // That takes a few milliseconds.
  std::vector<Member>& members = port_table.members;
  const auto is_silent = [now](const Member& member) { return member.is_unused() || !runs(member, now); };
  if (static_cast<std::size_t>(std::ranges::count_if(members, is_silent)) < kFewest) return false;
  bool found = false;
  for (std::size_t left = std::min(members.size(), kMostAsked); left > 0; --left) {
    Member& member = members[next_++ % members.size()];
    if (member.is_unused() || !is_silent(member)) continue;
    member.opening_watch = watch_if_unused(member, holders, inotify);
    found = found || member.is_unused();
  }
  return found;
}

bool UnusedRegions::wake(PortTable& port_table, const RegionHolders& holders, int inotify,
                         const std::set<int>& watches, bool all) {
  bool woken = false;
  for (Member& member : port_table.members) {
    if (!member.is_unused() || !(all || watches.contains(member.opening_watch))) continue;
    // A search for lost regions has each for only a moment.
    member.opening_watch = watch_if_unused(member, holders, inotify);
    woken = woken || !member.is_unused();
  }
  return woken;
}

}  // namespace cotime::host
