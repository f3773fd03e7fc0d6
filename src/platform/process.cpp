#include "platform/process.h"

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <string>

#include "base/errors.h"
#include "base/kernel_clocks.h"
#include "platform/socket_address.h"

namespace cotime::platform {

StopSignal::StopSignal() {
  sigset_t stops;
  sigemptyset(&stops);
  sigaddset(&stops, SIGTERM);
  sigaddset(&stops, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));  // A log reader that went away must not stop the time.
  // Nor must a limit on file size; the write fails instead.
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  signals_ = Descriptor{::signalfd(-1, &stops, SFD_CLOEXEC)};
  if (signals_.get() < 0) throw_errno("cannot catch signals");
}

bool StopSignal::wait(Nanos time, int also) const {
  std::array<pollfd, 2> watched{{{.fd = signals_.get(), .events = POLLIN}, {.fd = also, .events = POLLIN}}};
  const timespec timeout = to_timespec(time);
  ::ppoll(watched.data(), watched.size(), &timeout, nullptr);
  return watched[0].revents != 0;
}

Doorbell::Doorbell() : event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (event_.get() < 0) throw_errno("cannot create an eventfd");
}

void Doorbell::ring() const { ::eventfd_write(event_.get(), 1); }

void Doorbell::silence() const {
  eventfd_t rings = 0;
  ::eventfd_read(event_.get(), &rings);
}

std::optional<Nanos> supervisor_period() {
  const char* const variable = std::getenv("WATCHDOG_USEC");
  const std::chrono::microseconds limit{variable == nullptr ? 0 : std::strtoll(variable, nullptr, 10)};
  return limit > Nanos::zero() ? std::optional<Nanos>{limit / 2} : std::nullopt;
}

// One datagram. libsystemd would do no more, and would tie every build to systemd's packages.
void notify_supervisor(std::string_view state) {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  std::string path = variable == nullptr ? "" : variable;
  if (path.starts_with('@')) path.front() = '\0';
  const auto address = SocketAddress::of(path);
  if (path.empty() || !address) return;
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  if (socket.get() < 0) return;
  ::sendto(socket.get(), state.data(), state.size(), 0, address->get(), address->size());
}

std::vector<int> inherited_cores() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) throw_errno("cannot read the CPU affinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void prepare_timing_thread(int cpu) {
  ::prctl(PR_SET_NAME, "cotime-timing");
  ::prctl(PR_SET_TIMERSLACK, 1UL);
  if (cpu < 0) return;
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(cpu, &only);
  ::sched_setaffinity(0, sizeof only, &only);
}

// An isolated CPU is outside the inherited mask but may still be asked for, so the test is to ask.
void require_cpu(int cpu) {
  cpu_set_t before;
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(cpu, &only);
  if (::sched_getaffinity(0, sizeof before, &before) != 0) throw_errno("cannot read the CPU affinity");
  if (::sched_setaffinity(0, sizeof only, &only) != 0) {
    throw BadInput("CPU " + std::to_string(cpu) + " does not exist, or this process may not use it");
  }
  ::sched_setaffinity(0, sizeof before, &before);
}

void sleep_for(Nanos time) {
  if (time <= Nanos::zero()) return;
  const timespec span = to_timespec(time);
  ::nanosleep(&span, nullptr);
}

std::filesystem::path installed_prefix() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
}

}  // namespace cotime::platform
