#include "protocol/transport/thread_timer.h"

#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "common/base/kernel_clocks.h"

namespace cotime::transport {

bool create_thread_timer(int signal, timer_t& timer, void* value) {
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = signal;
  event.sigev_value.sival_ptr = value;
  event._sigev_un._tid = ::gettid();
  return ::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0;
}

ThreadTimer::~ThreadTimer() {
  if (thread_ == ::gettid()) static_cast<void>(::timer_delete(timer_));
}

int ThreadTimer::start(Nanos first, Nanos period) {
  sigset_t only;
  ::sigemptyset(&only);
  ::sigaddset(&only, signal_);
  ::pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
  // A forked child has none of its parent's timers.
  if (thread_ != ::gettid() && !create()) return errno;
  const itimerspec times{.it_interval = to_timespec(period), .it_value = to_timespec(first)};
  return ::timer_settime(timer_, 0, &times, nullptr) == 0 ? 0 : errno;
}

void ThreadTimer::stop() const {
  const itimerspec never{};
  if (thread_ != 0) static_cast<void>(::timer_settime(timer_, 0, &never, nullptr));
}

bool ThreadTimer::create() {
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = handler_;
  ::sigaction(signal_, &action, nullptr);
  thread_ = create_thread_timer(signal_, timer_) ? ::gettid() : 0;
  return thread_ != 0;
}

}  // namespace cotime::transport
