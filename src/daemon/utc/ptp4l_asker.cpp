#include "daemon/utc/ptp4l_asker.h"

#include <fmt/format.h>

#include <cstdlib>
#include <utility>

#include "common/base/kernel_clocks.h"
#include "daemon/utc/socket_peer.h"

namespace cotime::host {

using records::SourceState;

Ptp4lAsker::Sockets Ptp4lAsker::sockets_of(Ptp4lNumber number) const {
  if (number != kUsualPtp4l) {
    return {fmt::format("/run/timemaster/ptp4l.{}.socket", number - 1),
            fmt::format("/run/timemaster/ptp4lro.{}.socket", number - 1)};
  }
  // The versions that can run as another user keep their sockets in a folder.
  const std::string in_folder = "/run/ptp/ptp4l";
  const bool moved = usual_socket_ == kUsualPtp4lSocket && !is_there(usual_socket_) && is_there(in_folder);
  const std::string& socket = moved ? in_folder : usual_socket_;
  return {socket, socket + "ro"};
}

bool Ptp4lAsker::is_usual_one_there() const { return is_there(sockets_of(kUsualPtp4l).full); }

PtpAnswer Ptp4lAsker::ask(Ptp4lNumber number) {
  const Sockets sockets = sockets_of(number);
  const bool refused = SocketPeer(sockets.full).error() == EACCES;
  if (refused && !deputy_.empty()) {
    if (const auto answer = ask_deputy<PtpAnswer>(deputy_, number);
        answer.source.state != SourceState::kUnreachable)
      return answer;
  }
  Line& line = lines_[number];
  PtpReport report = line.report_from(refused ? sockets.read_only : sockets.full);
  if (report.only_measures || (report.source.state == SourceState::kFollowing && !report.is_grandmaster))
    report.source.state = line.syncs.judge(report, read_clock(CLOCK_BOOTTIME));
  report.source.program = records::SourceProgram::kPtp4l;
  return {report.source, report.clock_accuracy, report.only_measures ? 1U : 0U};
}

PtpReport Ptp4lAsker::Line::report_from(const std::string& socket) {
  const auto ask = [&] {
    SocketPeer ptp4l(socket, reply_path);
    PtpReport report = ask_ptp4l(ptp4l, domain);
    report.source = ptp4l.verdict(report.source);
    return report;
  };
  const PtpReport report = ask();
  if (report.source.state != SourceState::kSilent) return report;
  // An abstract name means nothing to a ptp4l in another network namespace.
  const char* const folder = std::getenv("RUNTIME_DIRECTORY");
  const std::string path = folder != nullptr ? std::string{folder} + "/replies" : socket + ".cotime";
  const std::string tried = std::exchange(tries_path, !tries_path) ? path : "";
  if (SocketPeer search(socket, tried); !find_ptp_domain(search, domain)) return report;
  reply_path = tried;
  return ask();
}

}  // namespace cotime::host
