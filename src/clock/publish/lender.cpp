#include "clock/publish/lender.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace cotime::clock {
namespace {

using platform::Descriptor;

// Nothing can take back descriptors that a client never receives, and they count against the agent's limit.
// So each process may leave only a few, and each user's processes together a small share of the usual limit.
constexpr std::ptrdiff_t kMostForAProcess = 8;
constexpr std::ptrdiff_t kMostForAUser = 64;

// All users share the kernel's queue, so even a full one must be served within the wait of a read.
constexpr int kQueue = 64;

bool has_received(const platform::Caller& borrower) {
  int unread = 0;
  return ::ioctl(borrower.socket.get(), SIOCOUTQ, &unread) != 0 || unread == 0;
}

void lend(std::span<const Descriptor> files, const Descriptor& client) {
  LoanMessage::Numbers numbers{};
  std::size_t count = 0;
  for (const Descriptor& file : files) {
    if (file.get() >= 0) numbers[count++] = file.get();
  }
  LoanMessage message;
  cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  rights->cmsg_len = CMSG_LEN(count * sizeof(int));
  std::memcpy(CMSG_DATA(rights), numbers.data(), sizeof numbers);
  message.header.msg_controllen = count == 0 ? 0 : CMSG_SPACE(count * sizeof(int));
  ::sendmsg(client.get(), &message.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

Lender::Lender(const LentFiles& files, Members members, const Trails& trails,
               const std::filesystem::path& socket)
    : files_(files),
      members_(members),
      trails_(trails),
      listener_(socket, 0666, kQueue, [this](const platform::Listener& listener) {
        take_a_turn(listener);
        return std::nullopt;
      }) {
  // A descriptor counts against this limit until it is received, along with those of the user's other agents.
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void Lender::take_a_turn(const platform::Listener& listener) {
  std::erase_if(waiting_, has_received);
  for (int served = 0; served < kQueue; ++served) {
    std::optional<platform::Caller> caller = listener.accept();
    if (!caller) return;
    serve(std::move(*caller));
  }
}

void Lender::serve(platform::Caller caller) {
  const auto has_left = [&](std::ptrdiff_t most, auto ucred::* field) {
    const auto alike = [&](const auto& other) { return other.peer.*field == caller.peer.*field; };
    return std::ranges::count_if(waiting_, alike) >= most && std::erase_if(waiting_, [&](const auto& other) {
                                                               return alike(other) && has_received(other);
                                                             }) == 0;
  };
  if ((caller.peer.pid != 0 && has_left(kMostForAProcess, &ucred::pid)) ||
      has_left(kMostForAUser, &ucred::uid))
    return;
  const bool member = members_.include_peer_of(caller.socket);
  if (!member) trails_.grant(caller.peer.uid);
  lend(std::span(files_).first(member ? kCeiling + 1 : kCeiling), caller.socket);
  // Nothing is read, so a client that writes must not be kept waiting.
  ::shutdown(caller.socket.get(), SHUT_RDWR);
  waiting_.push_back(std::move(caller));
}

}  // namespace cotime::clock
