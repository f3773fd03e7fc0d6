#include "daemon/utc/time_source.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <cstdlib>
#include <thread>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/platform/socket_address.h"
#include "daemon/utc/ptp4l_asker.h"
#include "daemon/utc/socket_peer.h"
#include "library/api/translator.h"
#include "monitor/describe.h"

namespace cotime::host {
namespace {

using records::SourceProgram;
using records::SourceState;
using records::TimeSource;

constexpr std::uint16_t kChronydPort = 323;
constexpr const char* kChronydSocket = "/run/chrony/chronyd.sock";
constexpr std::uint8_t kQuestionForChronyd = 255;  // Any other question to a deputy is a Ptp4lNumber.

// The packaged daemon cannot see other users' processes, so it goes by the files that chronyd runs with.
bool is_chronyd_there() {
  return std::ranges::any_of(std::array{"/run/chrony", "/run/chronyd.pid", "/run/timemaster/chrony.conf"},
                             is_there);
}

// timemaster names each reference clock "PTP" and a digit, and gives that digit to the ptp4l behind it.
std::optional<Ptp4lNumber> timemasters_ptp4l(const ChronyReport& report) {
  const std::uint64_t digit = report.source.id - ('P' << 24 | 'T' << 16 | 'P' << 8 | '0');
  if (!report.is_reference_clock || digit > 9 || !is_there("/run/timemaster/chrony.conf"))
    return std::nullopt;
  return static_cast<Ptp4lNumber>(1 + digit);
}

ChronyReport report_from(SocketPeer&& chronyd) {
  ChronyReport report = ask_chronyd(chronyd);
  report.source = chronyd.verdict(report.source);
  return report;
}

// chronyd cannot reply to an abstract name, and AppArmor lets it write only in its own folder.
ChronyReport report_from_chronyds_socket() {
  return report_from(SocketPeer(kChronydSocket, "/run/chrony/cotime"));
}

// A program that has once been there is missed when it goes.
class SourceAsker {
 public:
  // `last` is the program that the last daemon expected.
  SourceAsker(SourceAddresses addresses, SourceProgram last)
      : addresses_(std::move(addresses)),
        ptp4l_(addresses_.ptp4l, addresses_.deputy),
        judge_(addresses_.chronyd_port == 0),
        expects_ptp4l_(!addresses_.ptp4l.empty() &&
                       (addresses_.chronyd_port == 0 || last == SourceProgram::kPtp4l)),
        expects_chronyd_(addresses_.chronyd_port != 0 &&
                         (addresses_.ptp4l.empty() || last == SourceProgram::kChronyd)) {}

  [[nodiscard]] SourceProgram look_for_programs() {
    expects_ptp4l_ = expects_ptp4l_ || (!addresses_.ptp4l.empty() && ptp4l_.is_usual_one_there());
    expects_chronyd_ = expects_chronyd_ || is_chronyd_there();
    if (expects_ptp4l_) return SourceProgram::kPtp4l;
    return expects_chronyd_ ? SourceProgram::kChronyd : SourceProgram::kNone;
  }

  SourceAnswer ask() {
    const Links links = ask_links();
    SourceAnswer answer = judge_.judge(links, read_clock(CLOCK_BOOTTIME));
    answer.expected = look_for_programs();
    answer.found_nobody = !links.chronyd && !links.ptp4l;
    return answer;
  }

 private:
  Links ask_links() {
    static_cast<void>(look_for_programs());
    Links links;
    const Nanos began = read_clock(CLOCK_BOOTTIME);
    // Outside its unit, the daemon tries chronyd's port only on a machine where that has run.
    if (expects_chronyd_ || (!addresses_.deputy.empty() && addresses_.chronyd_port != 0)) {
      const ChronyReport report = report_of_chronyd();
      expects_chronyd_ = expects_chronyd_ || report.source.state == SourceState::kFollowing ||
                         report.source.state == SourceState::kLost;
      if (expects_chronyd_) links.chronyd = report;
    }
    const auto number =
        links.chronyd && !addresses_.ptp4l.empty() ? timemasters_ptp4l(*links.chronyd) : std::nullopt;
    links.is_timemasters = number.has_value();
    const bool follows_server = links.chronyd && links.chronyd->source.state == SourceState::kFollowing &&
                                !links.chronyd->is_reference_clock && addresses_.chronyd_port != 0;
    if (number || (expects_ptp4l_ && !follows_server)) links.ptp4l = ptp4l_.ask(number.value_or(kUsualPtp4l));
    const Nanos last_asked = std::exchange(kernel_asked_, read_clock(CLOCK_MONOTONIC));
    const auto discipline = platform::SystemClock{}.discipline();
    links.kernel = kernel_.word(discipline, read_clock(CLOCK_MONOTONIC) - last_asked);
    links.took = read_clock(CLOCK_BOOTTIME) - began;
    return links;
  }

  // With `cmdport 0`, chronyd answers only at its socket, which is for root and for its own user.
  [[nodiscard]] ChronyReport report_of_chronyd() const {
    const std::uint16_t port = addresses_.chronyd_port != 0 ? addresses_.chronyd_port : kChronydPort;
    ChronyReport report = report_from(SocketPeer(port));
    if (report.source.state == SourceState::kUnreachable && port == kChronydPort) {
      if (::access(kChronydSocket, W_OK) == 0) {
        report = report_from_chronyds_socket();
      } else if (errno == EACCES && !addresses_.deputy.empty()) {
        report = ask_deputy<ChronyReport>(addresses_.deputy + "-chronyd", kQuestionForChronyd);
      }
    }
    report.source.program = SourceProgram::kChronyd;
    return report;
  }

  SourceAddresses addresses_;
  Ptp4lAsker ptp4l_;
  TimeDaemon kernel_;
  Nanos kernel_asked_{};
  SourceJudge judge_;
  bool expects_ptp4l_;
  bool expects_chronyd_;
};

}  // namespace

SourceAddresses SourceAddresses::of(const std::string& given) {
  const char* const deputy = std::getenv("COTIME_SOURCE_DEPUTY");
  SourceAddresses usual{kUsualPtp4lSocket, kChronydPort, deputy == nullptr ? "" : deputy};
  const char* const meant = std::getenv("COTIME_TIME_SOURCE");
  const std::string setting = given == "auto" && meant != nullptr ? meant : given;
  if (setting == "auto") return usual;
  if (setting == "off") return {};
  if (setting == "ptp4l") return {usual.ptp4l, 0, usual.deputy};
  if (setting == "chronyd") return {"", usual.chronyd_port, usual.deputy};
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
  SourceAsker first(addresses, answers->read().value_or(SourceAnswer{}).expected);
  answers->write({.source = {.program = first.look_for_programs()}});
  std::thread([asker = std::move(first), answers]() mutable {
    TimeSource last;
    for (std::uint64_t number = 1;; ++number, std::this_thread::sleep_for(std::chrono::milliseconds{500})) {
      SourceAnswer answer = asker.ask();
      answer.number = number;
      answers->write(answer);
      const TimeSource& source = answer.source;
      if (source.state == SourceState::kUnknown) continue;
      if (source.state != last.state || source.id != last.id || source.clock_class != last.clock_class) {
        spdlog::log(source.state == SourceState::kFollowing ? spdlog::level::info : spdlog::level::warn, "{}",
                    monitor::source_text(monitor::describe(clock::public_form(source))));
      }
      last = source;
    }
  }).detach();
} catch (const std::system_error& error) {
  spdlog::error("cannot start the thread that asks the time daemon: {}", error.what());
  answers->write({.source = {SourceState::kUnreachable}, .number = 1});
}

void serve_as_deputy(const SourceAddresses& addresses, int socket) {
  for (Ptp4lAsker ptp4l(addresses.ptp4l, "");;) {
    sockaddr_un daemon{};
    auto* const address = reinterpret_cast<sockaddr*>(&daemon);
    socklen_t size = sizeof daemon;
    std::uint8_t question = kUsualPtp4l;
    if (TEMP_FAILURE_RETRY(::recvfrom(socket, &question, sizeof question, 0, address, &size)) < 0)
      throw_errno("cannot take a question from the daemon");
    const auto reply = [&](const auto& answer) {
      ::sendto(socket, &answer, sizeof answer, MSG_DONTWAIT, address, size);  // It may have stopped waiting.
    };
    question == kQuestionForChronyd ? reply(report_from_chronyds_socket()) : reply(ptp4l.ask(question));
  }
}

}  // namespace cotime::host
