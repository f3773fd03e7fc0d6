#include "clock/lender.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <optional>
#include <utility>

#include "base/blocked_signals.h"
#include "base/errors.h"
#include "base/kernel_clocks.h"
#include "platform/socket_address.h"

namespace cotime::clock {
namespace {

using platform::Descriptor;

// One byte, with room for the descriptors.
struct Message {
  using Numbers = std::array<int, 2>;

  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Numbers))> control{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

void lend(const MarkerDescriptors& files, const Descriptor& client) {
  Message::Numbers numbers{};
  std::size_t count = 0;
  for (const Descriptor& file : files) {
    if (file.get() >= 0) numbers[count++] = file.get();
  }
  Message message;
  cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  rights->cmsg_len = CMSG_LEN(count * sizeof(int));
  std::memcpy(CMSG_DATA(rights), numbers.data(), sizeof numbers);
  message.header.msg_controllen = count == 0 ? 0 : CMSG_SPACE(count * sizeof(int));
  ::sendmsg(client.get(), &message.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

Lender::Lender(const MarkerDescriptors& files, std::filesystem::path socket)
    : files_(files), path_(std::move(socket)) {
  const auto address = platform::SocketAddress::of(path_.native());
  if (!address) return;
  socket_ = Descriptor{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  ::unlink(path_.c_str());
  if (socket_.get() < 0 || ::bind(socket_.get(), address->get(), address->size()) != 0 ||
      ::chmod(path_.c_str(), 0666) != 0 || ::listen(socket_.get(), SOMAXCONN) != 0) {
    throw_errno("cannot listen on " + path_.string());
  }
  thread_ = std::thread([this] { serve(); });
}

Lender::~Lender() {
  if (!thread_.joinable()) return;
  ::shutdown(socket_.get(), SHUT_RDWR);
  thread_.join();
}

bool Lender::lost() const { return thread_.joinable() && !std::filesystem::is_socket(path_); }

void Lender::serve() const {
  const BlockedSignals left_to_the_program;
  for (;;) {
    const Descriptor client{::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
    if (client.get() >= 0) {
      lend(files_, client);
    } else if (errno == EINVAL) {
      return;  // It was shut down.
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds{10});  // Out of descriptors, for now.
    }
  }
}

Loan borrow(const char* socket, Nanos patience) noexcept {
  const auto address = platform::SocketAddress::of(socket);
  const Descriptor agent{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  if (agent.get() < 0) return {.no_room = errno == EMFILE};
  if (!address || ::connect(agent.get(), address->get(), address->size()) != 0) return {};
  pollfd answer{.fd = agent.get(), .events = POLLIN};
  const timespec timeout = to_timespec(patience);
  // A signal is put off, so that a runtime's own cannot cut the wait short.
  sigset_t all;
  ::sigfillset(&all);
  Message message;
  if (::ppoll(&answer, 1, &timeout, &all) != 1 ||
      ::recvmsg(agent.get(), &message.header, MSG_CMSG_CLOEXEC) != 1)
    return {};
  Message::Numbers numbers{-1, -1};
  if (const cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS)
    std::memcpy(numbers.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
  return {(message.header.msg_flags & MSG_CTRUNC) != 0, {Descriptor{numbers[0]}, Descriptor{numbers[1]}}};
}

}  // namespace cotime::clock
