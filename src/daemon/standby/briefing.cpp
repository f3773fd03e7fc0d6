#include "daemon/standby/briefing.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "common/base/errors.h"
#include "protocol/transport/identity.h"

namespace cotime::host {
namespace {

// A message, with room for one descriptor.
struct Envelope {
  BriefingMessage message;
  iovec part{&message, sizeof message};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

void BriefingMessage::set_text(const std::string& given) {
  if (given.size() >= text.size()) throw BadInput(given + " is too long a name to pass to the standby");
  given.copy(text.data(), given.size());
}

std::string BriefingMessage::get_text() const { return {text.data(), ::strnlen(text.data(), text.size())}; }

std::uint64_t time_namespace() {
  std::ifstream offsets{"/proc/self/timens_offsets"};
  return transport::identity_of(std::string{std::istreambuf_iterator{offsets}, {}}) | 1U;
}

// The kernel takes so short a message whole, or not at all.
bool send_briefing(const platform::Descriptor& socket, BriefingMessage message, int file) {
  Envelope sent{message};
  cmsghdr* const rights = CMSG_FIRSTHDR(&sent.header);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  rights->cmsg_len = CMSG_LEN(sizeof file);
  std::memcpy(CMSG_DATA(rights), &file, sizeof file);
  if (file < 0) sent.header.msg_controllen = 0;
  if (::sendmsg(socket.get(), &sent.header, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0) return true;
  if (errno != EAGAIN && errno != ETOOMANYREFS) throw_errno("cannot brief the standby");
  return false;
}

std::optional<ReceivedBriefing> receive_briefing(const platform::Descriptor& socket) {
  Envelope got;
  const ssize_t size = ::recvmsg(socket.get(), &got.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size <= 0) throw std::system_error(size == 0 ? EPIPE : errno, std::generic_category());
  int file = -1;
  if (const cmsghdr* const rights = CMSG_FIRSTHDR(&got.header); rights != nullptr)
    std::memcpy(&file, CMSG_DATA(rights), sizeof file);
  ReceivedBriefing received{got.message, platform::Descriptor{file}};
  if (size != sizeof got.message || got.message.layout != kNotesLayout)
    throw BadInput("the daemon is of another release. Restart the older of the two");
  if ((got.header.msg_flags & MSG_CTRUNC) != 0)
    throw BadInput("the limit on open files leaves no room for every guest's region");
  return received;
}

bool is_trusted(const platform::Descriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         (peer.uid == 0 || peer.uid == ::geteuid());
}

}  // namespace cotime::host
