// A timer whose signal goes to the thread that started it.
#pragma once

#include <sys/types.h>

#include <ctime>

#include "common/base/time.h"

namespace cotime::transport {

// Makes a timer for the calling thread, whose signal carries `value`. False, with errno, if it cannot.
[[nodiscard]] bool create_thread_timer(int signal, timer_t& timer, void* value = nullptr);

// A thread keeps its timer, since one that is deleted while it runs costs several times as much.
class ThreadTimer {
 public:
  ThreadTimer(int signal, void (*handler)(int)) noexcept : signal_(signal), handler_(handler) {}
  ThreadTimer(const ThreadTimer&) = delete;
  ThreadTimer& operator=(const ThreadTimer&) = delete;
  ~ThreadTimer();

  // Unblocks the signal. It comes after `first`, and then in each `period` if there is one. Returns 0 or an
  // errno.
  [[nodiscard]] int start(Nanos first, Nanos period = {});
  void stop() const;

 private:
  bool create();

  int signal_;
  void (*handler_)(int);
  timer_t timer_{};
  pid_t thread_ = 0;  // That made it.
};

}  // namespace cotime::transport
