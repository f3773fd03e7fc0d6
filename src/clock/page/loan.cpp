#include "clock/page/loan.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstring>

#include "common/base/kernel_clocks.h"
#include "common/platform/socket_address.h"

namespace cotime::clock {

using platform::Descriptor;

constexpr Nanos kTurn = std::chrono::microseconds{20};

Loan borrow(const char* socket, Nanos patience, const platform::Counter& counter) noexcept {
  auto address = platform::SocketAddress::of(socket);
  const Descriptor far{address ? -1 : ::open(socket, O_PATH | O_CLOEXEC)};
  if (far.get() >= 0) address = platform::SocketAddress::of(platform::path_of_descriptor(far.get()).data());
  const Descriptor agent{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  if (agent.get() < 0) return {errno};
  if (!address) return {ECONNREFUSED};
  // A signal is put off, so that a runtime's own cannot cut the wait short.
  sigset_t all;
  ::sigfillset(&all);
  // The agent is there, but its queue is full. A connect() that blocks would lose each place to those that do
  // not.
  const RawTime began = counter.now();
  Nanos waited{};
  while (::connect(agent.get(), address->get(), address->size()) != 0) {
    if (errno != EAGAIN) return {ECONNREFUSED};
    waited = std::max(waited + kTurn, counter.now() - began);  // A sleep may last far longer than it asks.
    if (waited >= patience / 2) return {ETIMEDOUT};
    const timespec pause = to_timespec(kTurn);
    ::ppoll(nullptr, 0, &pause, &all);
  }
  pollfd answer{.fd = agent.get(), .events = POLLIN};
  const timespec timeout = to_timespec(patience - waited);
  LoanMessage message;
  if (::ppoll(&answer, 1, &timeout, &all) != 1) return {ETIMEDOUT};
  if (::recvmsg(agent.get(), &message.header, MSG_CMSG_CLOEXEC) != 1) return {};
  LoanMessage::Numbers numbers{-1, -1, -1};
  if (const cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS)
    std::memcpy(numbers.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
  return {(message.header.msg_flags & MSG_CTRUNC) != 0 ? EMFILE : 0,
          {Descriptor{numbers[0]}, Descriptor{numbers[1]}, Descriptor{numbers[2]}}};
}

}  // namespace cotime::clock
