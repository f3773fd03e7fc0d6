#include "host/time_source.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <cstdlib>
#include <thread>

#include "base/errors.h"
#include "base/kernel_clocks.h"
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

constexpr std::uint16_t kChronydPort = 323;

// Each dialogue has a socket of its own, so that no late reply passes for a fresh one.
class SocketPeer final : public Peer {
 public:
  // The replies come to the path `own`, if that is given.
  explicit SocketPeer(const std::string& path, std::string own = "") : own_(std::move(own)) {
    if (const auto address = platform::SocketAddress::of(path)) connect(address->get(), address->size());
  }
  explicit SocketPeer(std::uint16_t loopback_port) {
    const sockaddr_in address{AF_INET, htons(loopback_port), {htonl(INADDR_LOOPBACK)}, {}};
    connect(reinterpret_cast<const sockaddr*>(&address), sizeof address);
  }

  SocketPeer(const SocketPeer&) = delete;
  SocketPeer& operator=(const SocketPeer&) = delete;
  ~SocketPeer() override {
    if (!own_.empty()) ::unlink(own_.c_str());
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

  bool bind_to_own_path() {
    const auto own = own_.empty() ? std::nullopt : platform::SocketAddress::of(own_);
    if (own) ::unlink(own_.c_str());
    return own && ::bind(socket_.get(), own->get(), own->size()) == 0;
  }

  void connect(const sockaddr* address, socklen_t size) {
    socket_ = platform::Descriptor{::socket(address->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
    if (!check(socket_.get())) return;
    // The kernel picks an abstract name for the replies, which needs no writable folder.
    if (address->sa_family == AF_UNIX && !bind_to_own_path())
      check(::bind(socket_.get(), address, sizeof address->sa_family));
    if (set_patience(std::chrono::seconds{1})) check(::connect(socket_.get(), address, size));
  }

  std::string own_;
  platform::Descriptor socket_;
  int error_ = 0;
};

class SourceAsker {
 public:
  // `last` is the program that the last daemon asked.
  explicit SourceAsker(SourceAddresses addresses, SourceProgram last = SourceProgram::kNone)
      : addresses_(std::move(addresses)), program_(last) {
    if (addresses_.ptp4l.empty()) program_ = SourceProgram::kChronyd;
    if (addresses_.chronyd_port == 0) program_ = SourceProgram::kPtp4l;
  }

  // A program that has once been there is missed when it goes. ptp4l comes first.
  TimeSource ask() {
    lasting_ppm_ = NAN;
    if (::access(addresses_.ptp4l.c_str(), addresses_.deputy.empty() ? W_OK : F_OK) == 0)
      program_ = SourceProgram::kPtp4l;
    // Outside its unit, the daemon tries chronyd's port only on a machine where that has run.
    if (program_ == SourceProgram::kNone && addresses_.deputy.empty() && ::access("/run/chrony", F_OK) != 0)
      return {};
    TimeSource source = program_ == SourceProgram::kPtp4l ? from_ptp4l() : from_chronyd(ChronySources::kAny);
    if (program_ == SourceProgram::kNone) {
      if (source.state != SourceState::kFollowing && source.state != SourceState::kLost) return {};
      program_ = SourceProgram::kChronyd;
    }
    if (source.program == SourceProgram::kChronyd && program_ == SourceProgram::kPtp4l) {
      if (const TimeSource steered = from_chronyd(ChronySources::kReferenceClocks);
          steered.state == SourceState::kFollowing)
        return steered;
    }
    source.program = program_;
    return source;
  }

  [[nodiscard]] double lasting_ppm() const { return lasting_ppm_; }

  // If it takes samples and steers nothing, it is lost, and refers the question to chronyd by naming that
  // program.
  TimeSource from_ptp4l() {
    if (SocketPeer(addresses_.ptp4l).error() == EACCES && !addresses_.deputy.empty()) return from_deputy();
    const PtpReport report = report_of_ptp4l();
    const bool sampled =
        report.only_measures || (report.source.state == SourceState::kFollowing && !report.is_grandmaster);
    if (!sampled) return report.source;
    if (const SourceState state = syncs_.judge(report, read_clock(CLOCK_BOOTTIME));
        state != SourceState::kFollowing)
      return {state};
    return report.only_measures ? TimeSource{SourceState::kLost, SourceProgram::kChronyd} : report.source;
  }

 private:
  PtpReport report_of_ptp4l() {
    const auto ask = [this] {
      SocketPeer ptp4l(addresses_.ptp4l, reply_path_);
      PtpReport report = ask_ptp4l(ptp4l, domain_);
      report.source = ptp4l.verdict(report.source);
      return report;
    };
    const PtpReport report = ask();
    if (report.source.state != SourceState::kSilent) return report;
    // An abstract name means nothing to a ptp4l in another network namespace.
    const char* const folder = std::getenv("RUNTIME_DIRECTORY");
    const std::string path =
        folder != nullptr ? std::string{folder} + "/replies" : addresses_.ptp4l + ".cotime";
    const std::string tried = std::exchange(tries_path_, !tries_path_) ? path : "";
    if (SocketPeer search(addresses_.ptp4l, tried); !find_ptp_domain(search, domain_)) return report;
    reply_path_ = tried;
    return ask();
  }

  [[nodiscard]] TimeSource from_chronyd(ChronySources counted) {
    SocketPeer chronyd(addresses_.chronyd_port != 0 ? addresses_.chronyd_port : kChronydPort);
    const ChronyReport report = ask_chronyd(chronyd, counted);
    lasting_ppm_ = report.lasting_ppm;
    TimeSource source = chronyd.verdict(report.source);
    source.program = SourceProgram::kChronyd;
    return source;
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
  SourceProgram program_;
  PtpDomain domain_;
  std::string reply_path_;
  bool tries_path_ = false;  // In the next search.
  SyncWatch syncs_;
  double lasting_ppm_ = NAN;
};

}  // namespace

SourceAddresses SourceAddresses::of(const std::string& given) {
  const char* const deputy = std::getenv("COTIME_SOURCE_DEPUTY");
  SourceAddresses usual{"/run/ptp4l", kChronydPort, deputy == nullptr ? "" : deputy};
  const char* const meant = std::getenv("COTIME_TIME_SOURCE");
  const std::string setting = given == "auto" && meant != nullptr ? meant : given;
  if (setting == "auto") return usual;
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
    SourceAsker asker(addresses, answers->read().value_or(SourceAnswer{}).source.program);
    TimeSource last;
    for (std::uint64_t number = 1;; ++number, std::this_thread::sleep_for(std::chrono::milliseconds{500})) {
      const TimeSource source = asker.ask();
      // While ptp4l's next sample is awaited, the last daemon's answer stands until it runs out.
      if (source.state == SourceState::kUnknown && source.program == SourceProgram::kPtp4l &&
          last.state == SourceState::kUnknown)
        continue;
      answers->write({source, number, asker.lasting_ppm()});
      if (source.state != last.state || source.id != last.id || source.clock_class != last.clock_class) {
        spdlog::log(source.state == SourceState::kFollowing ? spdlog::level::info : spdlog::level::warn, "{}",
                    monitor::source_text(monitor::describe(clock::public_form(source))));
      }
      last = source;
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
