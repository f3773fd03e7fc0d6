#include "daemon/utc/time_source.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <cstdlib>
#include <thread>

#include "common/base/errors.h"
#include "common/platform/socket_address.h"
#include "daemon/utc/error_estimate.h"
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

// The id of a reference clock is the four letters of its `refid`.
bool is_named_ptp(const ChronyReport& report) {
  return report.is_reference_clock && report.source.id >> 8 == ('P' << 16 | 'T' << 8 | 'P');
}

// timemaster names each reference clock "PTP" and a digit, and gives that digit to the ptp4l behind it.
std::optional<Ptp4lNumber> timemasters_ptp4l(const ChronyReport& report) {
  const auto digit = static_cast<std::uint8_t>(report.source.id - '0');
  if (!is_named_ptp(report) || digit > 9 || !is_there("/run/timemaster/chrony.conf")) return std::nullopt;
  return static_cast<Ptp4lNumber>(1 + digit);
}

ChronyReport report_from(SocketPeer&& chronyd) {
  ChronyReport report = ask_chronyd(chronyd);
  report.source = chronyd.verdict(report.source);
  return report;
}

// chronyd cannot reply to an abstract name, and AppArmor lets it write only in its own folder.
ChronyReport report_from_chronyds_socket() {
  return report_from(SocketPeer(kChronydSocket, "/run/chrony/cotime.sock"));
}

class SourceAsker {
 public:
  // `last` is the program that the last daemon asked.
  SourceAsker(SourceAddresses addresses, SourceProgram last)
      : addresses_(std::move(addresses)), ptp4l_(addresses_.ptp4l, addresses_.deputy), program_(last) {
    if (addresses_.ptp4l.empty()) program_ = SourceProgram::kChronyd;
    if (addresses_.chronyd_port == 0) program_ = SourceProgram::kPtp4l;
  }

  SourceAnswer ask() {
    SourceAnswer answer = ask_whoever_is_there();
    if (answer.source.state != SourceState::kFollowing) estimate_ = {};
    return answer;
  }

 private:
  // A program that has once been there is missed when it goes. ptp4l comes first.
  SourceAnswer ask_whoever_is_there() {
    if (ptp4l_.is_usual_one_there()) program_ = SourceProgram::kPtp4l;
    if (program_ == SourceProgram::kPtp4l) return from_ptp4l();
    if (is_chronyd_there()) program_ = SourceProgram::kChronyd;
    // Outside its unit, the daemon tries chronyd's port only on a machine where that has run.
    if (program_ == SourceProgram::kNone && addresses_.deputy.empty()) return {.found_nobody = 1};
    const ChronyReport chronyd = report_of_chronyd();
    const SourceState state = chronyd.source.state;
    if (program_ == SourceProgram::kNone && state != SourceState::kFollowing && state != SourceState::kLost)
      return {.found_nobody = 1};
    program_ = SourceProgram::kChronyd;

    const auto number = addresses_.ptp4l.empty() ? std::nullopt : timemasters_ptp4l(chronyd);
    if (!number) return answer_of(chronyd);
    // chronyd misses a grandmaster only after eight polls. Until ptp4l has been watched for long enough to
    // tell, those polls stand in for its samples.
    const PtpAnswer ptp4l = ptp4l_.ask(*number);
    if (ptp4l.source.state == SourceState::kFollowing || ptp4l.source.state == SourceState::kUnknown)
      return answer_of(chronyd, ptp4l);
    return {.source = {ptp4l.source.state, SourceProgram::kPtp4l}, .lasting_ppm = chronyd.lasting_ppm};
  }

  SourceAnswer from_ptp4l() {
    const PtpAnswer ptp4l = ptp4l_.ask(kUsualPtp4l);
    if (ptp4l.source.state != SourceState::kFollowing) return {{ptp4l.source.state, SourceProgram::kPtp4l}};
    if (ptp4l.only_measures == 0)
      return {.source = ptp4l.source, .quality = quality_of(ptp4l, estimate_.add({ptp4l.source.offset}))};
    // It steers nothing, so the clock follows it only if chronyd takes its samples.
    const ChronyReport chronyd = report_of_chronyd();
    if (chronyd.source.state == SourceState::kFollowing && chronyd.is_reference_clock)
      return is_named_ptp(chronyd) ? answer_of(chronyd, ptp4l) : answer_of(chronyd);
    if (chronyd.source.state == SourceState::kUnreachable && is_chronyd_there()) return answer_of(chronyd);
    return {{SourceState::kLost, SourceProgram::kPtp4l}};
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

  SourceAnswer answer_of(const ChronyReport& chronyd) {
    SourceAnswer answer{.source = chronyd.source, .lasting_ppm = chronyd.lasting_ppm};
    if (chronyd.source.state == SourceState::kFollowing)
      answer.quality.unproved_error_ns = estimate_.add({chronyd.source.offset, chronyd.root_distance});
    return answer;
  }

  // The root distance is left out, since for a reference clock it is mostly a figure from chrony.conf.
  SourceAnswer answer_of(const ChronyReport& chronyd, const PtpAnswer& ptp4l) {
    return {.source = chronyd.source,
            .quality = quality_of(ptp4l, estimate_.add({chronyd.source.offset, ptp4l.source.offset})),
            .lasting_ppm = chronyd.lasting_ppm};
  }

  static records::SourceQuality quality_of(const PtpAnswer& ptp4l, std::uint32_t unproved_error_ns) {
    return {.grandmaster = ptp4l.source.id,
            .clock_class = static_cast<std::uint8_t>(ptp4l.source.clock_class),
            .clock_accuracy = static_cast<std::uint8_t>(ptp4l.clock_accuracy),
            .unproved_error_ns = unproved_error_ns};
  }

  SourceAddresses addresses_;
  Ptp4lAsker ptp4l_;
  SourceProgram program_;
  ErrorEstimate estimate_;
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
      SourceAnswer answer = asker.ask();
      const TimeSource& source = answer.source;
      // While ptp4l's next sample is awaited, the last daemon's answer stands until it runs out.
      if (source.state == SourceState::kUnknown && source.program == SourceProgram::kPtp4l &&
          last.state == SourceState::kUnknown)
        continue;
      answer.number = number;
      answers->write(answer);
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
