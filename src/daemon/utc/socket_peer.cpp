#include "daemon/utc/socket_peer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <unistd.h>

#include <tuple>

#include "common/platform/socket_address.h"

namespace cotime::host {

bool is_there(const std::string& path) { return ::access(path.c_str(), F_OK) == 0 || errno == EACCES; }

SocketPeer::SocketPeer(const std::string& path, const std::string& own)
    : own_(own.empty() ? own : fmt::format("{}.{}.sock", own, ::getpid())) {
  if (const auto address = platform::SocketAddress::of(path)) connect(address->get(), address->size());
}

SocketPeer::SocketPeer(std::uint16_t loopback_port) {
  const sockaddr_in address{AF_INET, htons(loopback_port), {htonl(INADDR_LOOPBACK)}, {}};
  connect(reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

SocketPeer::~SocketPeer() {
  if (!own_.empty()) ::unlink(own_.c_str());
}

bool SocketPeer::send(std::span<const std::uint8_t> request) {
  return error_ == 0 && check(TEMP_FAILURE_RETRY(::send(socket_.get(), request.data(), request.size(), 0)));
}

bool SocketPeer::receive(Datagram& reply) {
  reply.resize(256);
  const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket_.get(), reply.data(), reply.size(), 0));
  if (!check(size)) return false;
  reply.resize(static_cast<std::size_t>(size));
  return true;
}

bool SocketPeer::set_patience(std::chrono::seconds patience) {
  const timeval time{patience.count(), 0};
  return check(::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDTIMEO, &time, sizeof time)) &&
         check(::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &time, sizeof time));
}

records::TimeSource SocketPeer::verdict(const records::TimeSource& heard) const {
  return error_ == 0 || error_ == EAGAIN ? heard : records::TimeSource{records::SourceState::kUnreachable};
}

bool SocketPeer::check(ssize_t result) {
  if (result < 0 && error_ == 0) error_ = errno;
  return result >= 0;
}

bool SocketPeer::bind_to_own_path() {
  const auto own = own_.empty() ? std::nullopt : platform::SocketAddress::of(own_);
  if (own) ::unlink(own_.c_str());
  return own && ::bind(socket_.get(), own->get(), own->size()) == 0;
}

void SocketPeer::connect(const sockaddr* address, socklen_t size) {
  socket_ = platform::Descriptor{::socket(address->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (!check(socket_.get())) return;
  const bool has_path = address->sa_family == AF_UNIX && bind_to_own_path();
  // The kernel picks an abstract name for the replies, which needs no writable folder.
  if (address->sa_family == AF_UNIX && !has_path)
    check(::bind(socket_.get(), address, sizeof address->sa_family));
  if (!set_patience(std::chrono::seconds{1}) || !check(::connect(socket_.get(), address, size))) return;
  // The peer may run as another user, and now that the socket is connected nobody else can write to it. That
  // user may own the folder, so no link is followed.
  if (has_path) std::ignore = ::fchmodat(AT_FDCWD, own_.c_str(), DEFFILEMODE, AT_SYMLINK_NOFOLLOW);
}

}  // namespace cotime::host
