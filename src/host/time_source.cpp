#include "host/time_source.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <cstdlib>
#include <thread>

#include "base/errors.h"
#include "host/source_dialogues.h"
#include "library/translator.h"
#include "monitor/describe.h"
#include "platform/descriptor.h"
#include "platform/socket_address.h"

namespace cotime::host {
namespace {

using records::SourceProgram;
using records::SourceState;
using records::TimeSource;

// Each dialogue has a socket of its own, so that no late reply passes for a fresh one.
class SocketPeer final : public Peer {
 public:
  explicit SocketPeer(const std::string& path) {
    if (const auto address = platform::SocketAddress::of(path)) connect(address->get(), address->size());
  }
  explicit SocketPeer(std::uint16_t loopback_port) {
    const sockaddr_in address{AF_INET, htons(loopback_port), {htonl(INADDR_LOOPBACK)}, {}};
    connect(reinterpret_cast<const sockaddr*>(&address), sizeof address);
  }

  bool send(std::span<const std::uint8_t> request) override {
    return error_ == 0 && check(TEMP_FAILURE_RETRY(::send(socket_.get(), request.data(), request.size(), 0)));
  }

  bool receive(Datagram& reply) override {
    reply.resize(256);
    const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket_.get(), reply.data(), reply.size(), 0));
    if (!check(size)) return false;
    reply.resize(static_cast<std::size_t>(size));
    return true;
  }

  bool set_patience(std::chrono::seconds patience) {
    const timeval time{patience.count(), 0};
    return check(::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDTIMEO, &time, sizeof time)) &&
           check(::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &time, sizeof time));
  }

  [[nodiscard]] int error() const { return error_; }

  // A peer is silent only if it is there.
  [[nodiscard]] TimeSource verdict(const TimeSource& heard) const {
    return error_ == 0 || error_ == EAGAIN ? heard : TimeSource{SourceState::kUnreachable};
  }

 private:
  bool check(ssize_t result) {
    if (result < 0 && error_ == 0) error_ = errno;
    return result >= 0;
  }

  void connect(const sockaddr* address, socklen_t size) {
    socket_ = platform::Descriptor{::socket(address->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
    if (!check(socket_.get())) return;
    // The kernel picks an abstract name for the replies, which needs no writable folder.
    if (address->sa_family == AF_UNIX) check(::bind(socket_.get(), address, sizeof address->sa_family));
    if (set_patience(std::chrono::seconds{1})) check(::connect(socket_.get(), address, size));
  }

  platform::Descriptor socket_;
  int error_ = 0;
};

class SourceAsker {
 public:
  explicit SourceAsker(SourceAddresses addresses) : addresses_(std::move(addresses)) {
    if (addresses_.ptp4l.empty()) program_ = SourceProgram::kChronyd;
    if (addresses_.chronyd_port == 0) program_ = SourceProgram::kPtp4l;
  }

  // A program that has once been there is missed when it goes. ptp4l comes first.
  TimeSource ask() {
    if (::access(addresses_.ptp4l.c_str(), F_OK) == 0) program_ = SourceProgram::kPtp4l;
    TimeSource source = program_ == SourceProgram::kPtp4l ? from_ptp4l() : from_chronyd();
    if (program_ == SourceProgram::kNone) {
      if (source.state != SourceState::kFollowing && source.state != SourceState::kLost) return {};
      program_ = SourceProgram::kChronyd;
    }
    source.program = program_;
    return source;
  }

  TimeSource from_ptp4l() {
    SocketPeer first(addresses_.ptp4l);
    if (first.error() == EACCES && !addresses_.deputy.empty()) return from_deputy();
    const TimeSource source = first.verdict(ask_ptp4l(first, domain_));
    if (source.state != SourceState::kSilent) return source;
    if (SocketPeer search(addresses_.ptp4l); !find_ptp_domain(search, domain_)) return source;
    SocketPeer again(addresses_.ptp4l);
    return again.verdict(ask_ptp4l(again, domain_));
  }

 private:
  [[nodiscard]] TimeSource from_chronyd() const {
    SocketPeer chronyd(addresses_.chronyd_port);
    return chronyd.verdict(ask_chronyd(chronyd));
  }

  [[nodiscard]] TimeSource from_deputy() const {
    SocketPeer deputy(addresses_.deputy);
    Datagram reply;
    // It waits twice for a ptp4l that hangs.
    if (!deputy.set_patience(std::chrono::seconds{3}) || !deputy.send(Datagram{0}) || !deputy.receive(reply))
      return deputy.verdict({SourceState::kSilent});
    TimeSource source{SourceState::kBadReply};
    if (reply.size() == sizeof source) std::ranges::copy(reply, reinterpret_cast<std::uint8_t*>(&source));
    return source;
  }

  SourceAddresses addresses_;
  SourceProgram program_ = SourceProgram::kNone;
  PtpDomain domain_;
};

}  // namespace

SourceAddresses SourceAddresses::of(const std::string& setting) {
  const char* const deputy = std::getenv("COTIME_SOURCE_DEPUTY");
  const SourceAddresses usual{"/run/ptp4l", 323, deputy == nullptr ? "" : deputy};
  // Only the packaged service looks for the machine's own, so a trial or a simulation leaves them alone.
  if (setting == "auto") return usual.deputy.empty() ? SourceAddresses{} : usual;
  if (setting == "off") return {};
  if (setting == "ptp4l") return {usual.ptp4l, 0, usual.deputy};
  if (setting == "chronyd") return {.chronyd_port = usual.chronyd_port};
  const std::string where = setting.substr(setting.find(':') + 1);
  if (setting.starts_with("ptp4l:/") && platform::SocketAddress::of(where)) return {where, 0, usual.deputy};
  std::uint16_t port = 0;
  const char* const end = where.data() + where.size();
  if (setting.starts_with("chronyd:") && std::from_chars(where.data(), end, port).ptr == end && port != 0)
    return {.chronyd_port = port};
  throw BadInput(fmt::format(
      "{:?} is none of auto, off, ptp4l, ptp4l:/SOCKET (of up to 107 bytes), chronyd and chronyd:PORT",
      setting));
}

void keep_asking(const SourceAddresses& addresses, const std::shared_ptr<SourceAnswers>& answers) try {
  if (addresses.ptp4l.empty() && addresses.chronyd_port == 0) return answers->write({.number = 1});
  std::thread([addresses, answers] {
    SourceAsker asker(addresses);
    TimeSource last;
    for (std::uint64_t number = 1;; ++number) {
      const TimeSource source = asker.ask();
      answers->write({source, number});
      if (source.state != last.state || source.id != last.id || source.clock_class != last.clock_class) {
        spdlog::log(source.state == SourceState::kFollowing ? spdlog::level::info : spdlog::level::warn, "{}",
                    monitor::source_text(monitor::describe(clock::public_form(source))));
      }
      last = source;
      std::this_thread::sleep_for(std::chrono::milliseconds{500});
    }
  }).detach();
} catch (const std::system_error& error) {
  spdlog::error("cannot start the thread that asks the time daemon: {}", error.what());
  answers->write({{SourceState::kUnreachable}, 1});
}

void serve_as_deputy(SourceAddresses addresses, int socket) {
  addresses.deputy.clear();
  for (SourceAsker asker(std::move(addresses));;) {
    sockaddr_un daemon{};
    auto* const address = reinterpret_cast<sockaddr*>(&daemon);
    socklen_t size = sizeof daemon;
    if (TEMP_FAILURE_RETRY(::recvfrom(socket, nullptr, 0, 0, address, &size)) < 0)
      throw_errno("cannot take a question from the daemon");
    const TimeSource source = asker.from_ptp4l();
    ::sendto(socket, &source, sizeof source, MSG_DONTWAIT, address, size);  // It may have stopped waiting.
  }
}

}  // namespace cotime::host
