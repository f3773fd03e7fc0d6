#include "platform/supervisor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "base/shortfalls.h"
#include "platform/descriptor.h"
#include "platform/socket_address.h"

namespace cotime::platform {
namespace {

using namespace std::chrono_literals;

std::string as_main_process() { return "MAINPID=" + std::to_string(::getpid()); }

// Empty unless the variable is set to a positive number, and nothing else.
std::optional<std::int64_t> number_in(const char* variable) {
  const char* const text = std::getenv(variable);
  if (text == nullptr) return std::nullopt;
  const char* const end = text + std::strlen(text);
  std::int64_t number = 0;
  const auto [stop, error] = std::from_chars(text, end, number);
  return error == std::errc{} && stop == end && number > 0 ? std::optional{number} : std::nullopt;
}

// As when the unit's program has started this one. Our signs of life would then hide that program's hang.
bool supervisor_watches_another() {
  return std::getenv("WATCHDOG_PID") != nullptr && number_in("WATCHDOG_PID") != ::getpid();
}

// One datagram. systemd's queue can be full, as during a boot; this then waits for `patience` at most.
// libsystemd would wait for ever, and loading it would slow every start: see journal/systemd-notify.md.
bool send_to_supervisor(std::string_view state, std::chrono::seconds patience = {}) {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  std::string path = variable == nullptr ? "" : variable;
  if (path.empty()) return true;
  const auto ended_with = [](int error) {
    note_shortfall(Shortfall::kSupervisor, error);
    return error == 0;
  };
  if (path.front() != '/' && path.front() != '@') return ended_with(EAFNOSUPPORT);
  if (path.front() == '@') path.front() = '\0';
  const auto address = SocketAddress::of(path);
  if (!address) return ended_with(ENAMETOOLONG);
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (socket.get() < 0) return ended_with(errno);
  const timeval limit{.tv_sec = patience.count(), .tv_usec = 0};
  const bool waits =
      patience > 0s && ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit) == 0;
  const bool sent = ::sendto(socket.get(), state.data(), state.size(), waits ? 0 : MSG_DONTWAIT,
                             address->get(), address->size()) >= 0;
  return ended_with(sent ? 0 : errno);
}

std::string unsent;  // Only the main thread uses it.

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
  send_to_supervisor("WATCHDOG=1");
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
  constexpr auto kPatience = 2s;  // For systemd to take a message, and then to look up its sender.
  send_to_supervisor(as_main_process(), kPatience);
  // Otherwise a successor may be running by now, whose next sign of life takes the place back.
  if (is_unreported()) send_to_supervisor("WATCHDOG=trigger", kPatience);
  std::this_thread::sleep_for(kPatience);
  ::_exit(0);
}

}  // namespace

void start_herald(std::optional<Nanos> period) {
  if (std::getenv("NOTIFY_SOCKET") == nullptr || supervisor_watches_another()) return;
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
  if (!unsent.empty()) notify_supervisor(std::exchange(unsent, {}));
  if (!supervisor_watches_another()) send_to_supervisor("WATCHDOG=1\n" + as_main_process());
}

// systemd is not told "STOPPING=1", after which it would not let the herald become the main process.
void end_signs_of_life() { tell_herald(Word::kStopping); }

std::optional<Nanos> supervisor_period() {
  const std::chrono::microseconds limit{number_in("WATCHDOG_USEC").value_or(0)};
  if (limit == 0us || supervisor_watches_another()) return std::nullopt;
  // Any more would overflow the herald's waits. Signs of life that come too often do no harm.
  return Nanos{std::min<std::chrono::microseconds>(limit, 24h)} / 2;
}

bool has_lost_runtime_folder(const std::filesystem::path& folder) {
  const char* const given = std::getenv("RUNTIME_DIRECTORY");
  return given != nullptr && folder == given && ::access(given, W_OK) != 0 &&
         (errno == ENOENT || errno == EROFS);
}

void notify_supervisor(std::string_view state) {
  if (!send_to_supervisor(state)) unsent = state;
}

}  // namespace cotime::platform
