#include "clock/publish/members.h"

#include <grp.h>
#include <sys/acl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <vector>

namespace cotime::clock {

std::optional<gid_t> Members::group_named(const std::string& name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the agent asks before it has threads.
  if (const struct group* const found = ::getgrnam(name.c_str())) return found->gr_gid;
  gid_t number = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
  return error == std::errc{} && end == name.data() + name.size() ? std::optional{number} : std::nullopt;
}

int Members::admit_to(const platform::Descriptor& file) const {
  ::fremovexattr(file.get(), "system.posix_acl_access");
  const bool owned = group && ::fchown(file.get(), static_cast<uid_t>(-1), *group) == 0;
  if (::fchmod(file.get(), owned ? 0664 : 0644) != 0) return errno;
  if (owned || !group) return 0;
  // The packaged agent has no capabilities, and so cannot give a file to a group that it is not in.
  const std::string text = "u::rw-,g::r--,o::r--,m::rw-,g:" + std::to_string(*group) + ":rw-";
  acl_t list = ::acl_from_text(text.c_str());
  const std::unique_ptr<void, decltype(&::acl_free)> allocated(list, &::acl_free);
  return list != nullptr && ::acl_set_fd(file.get(), list) == 0 ? 0 : errno;
}

bool Members::include_peer_of(const platform::Descriptor& socket) const {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return false;
  if (peer.uid == 0 || peer.uid == ::geteuid() || peer.gid == group) return true;
  std::vector<gid_t> groups(1);
  size = 0;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size);  // It says what it needs.
  groups.resize(size / sizeof(gid_t));
  return group && !groups.empty() &&
         ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size) == 0 &&
         std::ranges::count(groups, *group) > 0;
}

}  // namespace cotime::clock
