#include "common/platform/stop_signal.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>

#include <array>
#include <csignal>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"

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

bool Doorbell::silence() const {
  eventfd_t rings = 0;
  return ::eventfd_read(event_.get(), &rings) == 0;
}

}  // namespace cotime::platform
