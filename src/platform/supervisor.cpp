#include "platform/supervisor.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <string>
#include <thread>

#include "base/errors.h"
#include "base/shortfalls.h"
#include "platform/descriptor.h"
#include "platform/socket_address.h"

namespace cotime::platform {
namespace {

using namespace std::chrono_literals;

std::string as_main_process() { return "MAINPID=" + std::to_string(::getpid()); }

// Threads that wait for a disk hold no descriptors, so the pipe is closed when all the others have ended.
[[noreturn]] void herald(pid_t program, int pipe) {
  ::prctl(PR_SET_NAME, "cotime-herald");
  for (char nothing = 0; ::read(pipe, &nothing, 1) < 0 && errno == EINTR;) continue;
  const auto is_unreported = [program] { return ::kill(program, 0) == 0; };
  for (int look = 0; look < 100; ++look) {
    if (!is_unreported()) ::_exit(0);
    std::this_thread::sleep_for(2ms);
  }
  notify_supervisor(as_main_process());
  // Otherwise a successor may be running by now, whose next sign of life takes the place back.
  if (is_unreported()) notify_supervisor("WATCHDOG=trigger");
  std::this_thread::sleep_for(2s);
  ::_exit(0);
}

}  // namespace

void start_herald() {
  if (std::getenv("NOTIFY_SOCKET") == nullptr) return;
  const pid_t program = ::getpid();
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot start the herald");
  const Descriptor read_end{ends[0]};  // The other is this process's until it ends.
  // systemd hears only of the ends of its own children, as orphans are.
  const pid_t middle = ::fork();
  if (middle < 0) throw_errno("cannot start the herald");
  if (middle > 0) return static_cast<void>(::waitpid(middle, nullptr, 0));
  ::close(ends[1]);
  if (::fork() == 0) herald(program, read_end.get());
  ::_exit(0);
}

void send_sign_of_life() { notify_supervisor("WATCHDOG=1\n" + as_main_process()); }

std::optional<Nanos> supervisor_period() {
  const char* const variable = std::getenv("WATCHDOG_USEC");
  const std::chrono::microseconds limit{variable == nullptr ? 0 : std::strtoll(variable, nullptr, 10)};
  return limit > Nanos::zero() ? std::optional<Nanos>{limit / 2} : std::nullopt;
}

// One datagram. libsystemd would do no more, and would tie every build to systemd's packages.
bool has_lost_runtime_folder(const std::filesystem::path& folder) {
  const char* const given = std::getenv("RUNTIME_DIRECTORY");
  return given != nullptr && folder == given && ::access(given, W_OK) != 0 &&
         (errno == ENOENT || errno == EROFS);
}

void notify_supervisor(std::string_view state) {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  std::string path = variable == nullptr ? "" : variable;
  if (path.starts_with('@')) path.front() = '\0';
  if (path.empty()) return;
  const auto address = SocketAddress::of(path);
  if (!address) return note_shortfall(Shortfall::kSupervisor, ENAMETOOLONG);
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  const bool sent = socket.get() >= 0 && ::sendto(socket.get(), state.data(), state.size(), 0, address->get(),
                                                  address->size()) >= 0;
  note_shortfall(Shortfall::kSupervisor, sent ? 0 : errno);
}

}  // namespace cotime::platform
