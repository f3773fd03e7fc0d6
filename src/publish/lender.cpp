#include "publish/lender.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "base/blocked_signals.h"
#include "base/errors.h"
#include "base/random.h"
#include "platform/held_folder.h"
#include "platform/socket_address.h"

namespace cotime::clock {
namespace {

using platform::Descriptor;

// Nothing can take back descriptors that a client never receives, and they count against the agent's limit.
// So each process may leave only a few, and each user's processes together a small share of the usual limit.
constexpr std::ptrdiff_t kMostForAProcess = 8;
constexpr std::ptrdiff_t kMostForAUser = 64;

struct Borrower {
  pid_t process = 0;  // 0 for each one outside the agent's pid namespace.
  uid_t user = 0;
  Descriptor connection;

  [[nodiscard]] bool has_received() const {
    int unread = 0;
    return ::ioctl(connection.get(), SIOCOUTQ, &unread) != 0 || unread == 0;
  }
};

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

Lender::Lender(const LentFiles& files, Members members, std::filesystem::path socket)
    : files_(files), members_(members), path_(std::move(socket)) {
  // The path may be too long for an address, so the socket gets its name afterwards.
  const platform::HeldFolder held{path_.parent_path()};
  const std::string name = ".new-" + std::to_string(random_word());
  const std::filesystem::path draft = held.entry(path_.parent_path() / name);
  const auto folder = Descriptor::open(draft.parent_path(), O_PATH | O_DIRECTORY);
  auto address = platform::SocketAddress::of(draft.native());
  if (!address)
    address = platform::SocketAddress::of(platform::path_of_descriptor(folder.get()).data() + ("/" + name));
  socket_ = Descriptor{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  try {
    if (socket_.get() < 0 || !address || ::bind(socket_.get(), address->get(), address->size()) != 0 ||
        ::listen(socket_.get(), SOMAXCONN) != 0)
      throw_errno(name);
    platform::set_socket_mode(draft, 0666);
    std::filesystem::rename(draft, held.entry(path_));
  } catch (const std::system_error& error) {
    ::unlink(draft.c_str());
    throw std::system_error(error.code(), "cannot listen on " + path_.string());
  }
  // A descriptor counts against this limit until it is received, along with those of the user's other agents.
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  thread_ = std::thread([this] { serve(); });
}

Lender::~Lender() {
  ::shutdown(socket_.get(), SHUT_RDWR);
  thread_.join();
}

bool Lender::lost() const { return !std::filesystem::is_socket(path_); }

void Lender::serve() const {
  const BlockedSignals left_to_the_program;
  for (std::vector<Borrower> waiting;;) {
    Descriptor client{::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
    if (client.get() >= 0) {
      ucred peer{};
      socklen_t size = sizeof peer;
      ::getsockopt(client.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
      std::erase_if(waiting, [](const Borrower& borrower) { return borrower.has_received(); });
      if (std::ranges::count(waiting, peer.uid, &Borrower::user) >= kMostForAUser ||
          (peer.pid != 0 && std::ranges::count(waiting, peer.pid, &Borrower::process) >= kMostForAProcess))
        continue;
      lend(std::span(files_).first(members_.include_peer_of(client) ? kCeiling + 1 : kCeiling), client);
      // Nothing is read, so a client that writes must not be kept waiting.
      ::shutdown(client.get(), SHUT_RDWR);
      waiting.push_back({peer.pid, peer.uid, std::move(client)});
    } else if (errno == EINVAL) {
      return;  // It was shut down.
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds{10});  // Out of descriptors, for now.
    }
  }
}

}  // namespace cotime::clock
