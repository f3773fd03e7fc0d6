#include "tools/qualify/pause.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"

namespace cotime::qualify {
namespace {

bool stirs_within(int line, Nanos time) {
  pollfd watched{.fd = line, .events = POLLIN};
  const timespec timeout = to_timespec(time);
  return ::ppoll(&watched, 1, &timeout, nullptr) > 0;
}

// The tool sends one byte to begin the pause. The end of the line ends it early.
void pause_when_asked(int line, const Pauser& pauser, Nanos length) {
  if (char asked = 0; ::recv(line, &asked, 1, 0) != 1) return;
  nlohmann::json report;
  try {
    pauser.pause();
    const Nanos began = read_clock(CLOCK_MONOTONIC);
    stirs_within(line, length);
    const bool ran = pauser.runs && pauser.runs();
    report["paused_ns"] = ran ? 0 : (read_clock(CLOCK_MONOTONIC) - began).count();
  } catch (const std::exception& error) {
    report["failure"] = error.what();
  }
  try {
    pauser.resume();
  } catch (const std::exception& error) {
    const std::string earlier = report.contains("failure") ? report["failure"].get<std::string>() + "; " : "";
    report["failure"] =
        fmt::format("{}{}, so the guest may still be paused. Resume it", earlier, error.what());
  }
  const std::string text = report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  ::send(line, text.data(), text.size(), MSG_NOSIGNAL);
}

}  // namespace

Pause::Pause(const Pauser& pauser, Nanos length) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw_errno("cannot prepare the pause");
  line_ = platform::Descriptor{ends[0]};
  const platform::Descriptor other_end{ends[1]};
  process_ = ::fork();
  if (process_ < 0) throw_errno("cannot prepare the pause");
  if (process_ > 0) return;
  line_ = {};
  ::setsid();
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  pause_when_asked(other_end.get(), pauser, length);
  ::_exit(0);
}

// One that has begun may still be trying to resume the guest.
Pause::~Pause() {
  line_ = {};
  ::waitpid(process_, nullptr, begun_ ? WNOHANG : 0);
}

Nanos Pause::run(const platform::StopSignal& stop) {
  constexpr std::chrono::seconds kPatience{60};
  constexpr std::chrono::seconds kPatienceAfterSignal{5};
  begun_ = true;
  if (::send(line_.get(), "p", 1, MSG_NOSIGNAL) != 1) throw_errno("cannot begin the pause");
  const bool interrupted = stop.wait(kPatience, line_.get());
  ::shutdown(line_.get(), SHUT_WR);
  if (!stirs_within(line_.get(), kPatienceAfterSignal))
    throw std::runtime_error(
        fmt::format("the guest may still be paused. Process {} goes on trying to resume it", process_));
  std::string text(std::size_t{1} << 16U, '\0');
  const ssize_t length = ::recv(line_.get(), text.data(), text.size(), 0);
  if (length <= 0) throw std::runtime_error("the process that paused the guest was killed. Resume the guest");
  const auto report = nlohmann::json::parse(text.begin(), text.begin() + length);
  if (report.contains("failure")) throw std::runtime_error(report.at("failure").get<std::string>());
  if (interrupted) throw std::runtime_error("interrupted");
  return Nanos{report.at("paused_ns").get<std::int64_t>()};
}

}  // namespace cotime::qualify
