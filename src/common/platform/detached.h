// Work that a disk, a reader of the log or another user can make last for ever. It gets a thread that nobody
// joins, and so holds up neither its caller nor a stop.
#pragma once

#include <unistd.h>

#include <chrono>
#include <functional>
#include <future>
#include <optional>
#include <system_error>
#include <thread>
#include <type_traits>

#include "common/base/time.h"

namespace cotime::platform {

// Linux reports a program's end only when its last thread has gone, and no signal ends a wait for a frozen
// disk. So after this call, if systemd waits for that report, each detached thread hands its work to a
// process that shares the program's memory and dies with it. Call it before any thread.
void detach_into_processes();
void run_apart(const std::function<void()>& work);  // For run_detached().
[[nodiscard]] pid_t program_id();                   // In detached work, getpid() may give another.

// `work` must own all that it uses, and no descriptor can pass in or out. The result is not valid() if no
// thread can be had now.
template <class Work>
[[nodiscard]] std::future<std::invoke_result_t<Work>> run_detached(Work work, bool may_use_disk = true) {
  std::packaged_task<std::invoke_result_t<Work>()> task(std::move(work));
  auto result = task.get_future();
  try {
    // A thread that waits for a disk outlives even SIGKILL, and would keep the process's locks and sockets
    // from its successor. So it gives up all descriptors but the standard three, unless the kernel refuses.
    std::thread([task = std::move(task), may_use_disk]() mutable {
#ifndef __SANITIZE_THREAD__  // Which would take equal numbers in two threads for one descriptor.
      ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
#endif
      may_use_disk ? run_apart(std::ref(task)) : task();
    }).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return result;
}

// Not inline, so that a test on symbols can show that those who only wait read no clock of the machine.
[[nodiscard]] std::chrono::steady_clock::time_point deadline_in(Nanos time);

template <class T>
[[nodiscard]] bool is_ready(const std::future<T>& result, Nanos within = {}) {
  return result.valid() && result.wait_until(deadline_in(within)) == std::future_status::ready;
}

// A value's copy on a disk that may hang. It has one detached write at a time.
template <class Value>
class DiskCopy {
 public:
  // Starts `write`, unless one is under way or the disk has `value`. If it throws, the next call tries again.
  template <class Write>
  void keep(const Value& value, Write write) {
    if (is_busy() || stored == value) return;
    writing_ = run_detached([value, write = std::move(write)]() -> std::optional<Value> {
      try {
        write();
        return value;
      } catch (const std::exception&) {
        return std::nullopt;  // The calibration store says what is wrong with the disk.
      }
    });
  }

  // Whether a write is under way, after a wait for it of at most that long.
  bool is_busy(Nanos wait = {}) {
    if (is_ready(writing_, wait)) stored = writing_.get();
    return writing_.valid();
  }

  std::optional<Value> stored;  // By the last write. Set it on learning better, while none is under way.

 private:
  std::future<std::optional<Value>> writing_;
};

// A time to wait for one result or several. Time in which the caller cannot run does not count.
class Patience {
 public:
  explicit Patience(Nanos time) : step_(time / kSteps) {}

  template <class T>
  void wait_for(const std::future<T>& result) {
    while (result.valid() && steps_left_ > 0 && !is_ready(result, step_)) --steps_left_;
  }

  template <class T>
  [[nodiscard]] std::optional<T> await(std::future<T> result) {
    wait_for(result);
    return is_ready(result) ? std::optional<T>{result.get()} : std::nullopt;
  }

 private:
  static constexpr int kSteps = 100;  // A freeze of any length counts as one.

  Nanos step_;
  int steps_left_ = kSteps;
};

}  // namespace cotime::platform
