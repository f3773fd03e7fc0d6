#include "platform/supervisor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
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

enum class Word : char { kAlive, kStopping };

int line_to_herald = -1;  // It is this process's until it ends.

void tell_herald(Word word) {
  if (line_to_herald >= 0) ::send(line_to_herald, &word, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool stays_silent(int line, Nanos time) {
  pollfd wanted{.fd = line, .events = POLLIN, .revents = 0};
  return ::poll(&wanted, 1, static_cast<int>(time / 1ms)) == 0;
}

// systemd listens to no herald once it has begun to kill, so the herald buys time and kills first.
void kill_if_hung(pid_t program, int line, Nanos patience) {
  if (!stays_silent(line, patience * 3 / 4)) return;
  notify_supervisor("WATCHDOG=1");
  if (!stays_silent(line, patience / 4)) return;
  ::kill(program, SIGKILL);
  constexpr std::string_view kReason = "cotime-herald: the program hung, and was killed\n";
  static_cast<void>(!::write(STDERR_FILENO, kReason.data(), kReason.size()));
}

// Threads that wait for a disk hold no descriptors, so the line is closed when all the others have ended.
[[noreturn]] void herald(pid_t program, int line, std::optional<Nanos> period) {
  ::prctl(PR_SET_NAME, "cotime-herald");
  for (Word word{};;) {
    const ssize_t count = ::read(line, &word, 1);
    if (count == 0 || (count < 0 && errno != EINTR)) break;
    if (period && word == Word::kAlive) kill_if_hung(program, line, 2 * *period);
  }
  const auto is_unreported = [program] { return ::kill(program, 0) == 0; };
  // It is readable once every thread has ended. systemd needs no help then, however late it looks.
  const Descriptor process{static_cast<int>(::syscall(SYS_pidfd_open, program, 0))};
  for (int look = 0; look < 100; ++look) {
    if (!is_unreported() || !stays_silent(process.get(), 0ms)) ::_exit(0);
    std::this_thread::sleep_for(2ms);
  }
  notify_supervisor(as_main_process());
  // Otherwise a successor may be running by now, whose next sign of life takes the place back.
  if (is_unreported()) notify_supervisor("WATCHDOG=trigger");
  std::this_thread::sleep_for(2s);
  ::_exit(0);
}

}  // namespace

void start_herald(std::optional<Nanos> period) {
  if (std::getenv("NOTIFY_SOCKET") == nullptr) return;
  const pid_t program = ::getpid();
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw_errno("cannot start the herald");
  const Descriptor read_end{ends[0]};
  line_to_herald = ends[1];
  // systemd hears only of the ends of its own children, as orphans are.
  const pid_t middle = ::fork();
  if (middle < 0) throw_errno("cannot start the herald");
  if (middle > 0) return static_cast<void>(::waitpid(middle, nullptr, 0));
  ::close(ends[1]);
  if (::fork() == 0) herald(program, read_end.get(), period);
  ::_exit(0);
}

void send_sign_of_life() {
  tell_herald(Word::kAlive);
  notify_supervisor("WATCHDOG=1\n" + as_main_process());
}

void end_signs_of_life() { tell_herald(Word::kStopping); }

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
