// A time daemon at the other end of a datagram socket.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <chrono>
#include <string>

#include "common/platform/descriptor.h"
#include "daemon/utc/source_dialogues.h"

namespace cotime::host {

// Whether something is at `path`. It is also true if this user has no permission to find out.
[[nodiscard]] bool is_there(const std::string& path);

// Each dialogue has a socket of its own, so that no late reply passes for a fresh one.
class SocketPeer final : public Peer {
 public:
  // If `own` is given, the replies come to a path that begins so, and that no other process uses.
  explicit SocketPeer(const std::string& path, const std::string& own = "");
  explicit SocketPeer(std::uint16_t loopback_port);
  SocketPeer(const SocketPeer&) = delete;
  SocketPeer& operator=(const SocketPeer&) = delete;
  ~SocketPeer() override;

  bool send(std::span<const std::uint8_t> request) override;
  bool receive(Datagram& reply) override;
  bool set_patience(std::chrono::seconds patience);

  [[nodiscard]] int error() const { return error_; }  // The first errno, or 0.

  // A peer is silent only if it is there.
  [[nodiscard]] records::TimeSource verdict(const records::TimeSource& heard) const;

 private:
  bool check(ssize_t result);
  bool bind_to_own_path();
  void connect(const sockaddr* address, socklen_t size);

  std::string own_;
  platform::Descriptor socket_;
  int error_ = 0;
};

// A deputy takes a question of one byte, and sends its Answer as it is. That begins with a TimeSource.
template <class Answer>
[[nodiscard]] Answer ask_deputy(const std::string& socket, std::uint8_t question) {
  SocketPeer deputy(socket);
  Datagram reply;
  // It waits twice for a ptp4l that hangs.
  if (!deputy.set_patience(std::chrono::seconds{3}) || !deputy.send(Datagram{question}) ||
      !deputy.receive(reply))
    return {deputy.verdict({records::SourceState::kSilent})};
  Answer answer{{records::SourceState::kBadReply}};
  if (reply.size() == sizeof answer) std::ranges::copy(reply, reinterpret_cast<std::uint8_t*>(&answer));
  return answer;
}

}  // namespace cotime::host
