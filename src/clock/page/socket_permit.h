// Whether a read may open a socket. A seccomp filter may kill the program for that, and a thread cannot read
// its own filters. It can only count them, and filters are never taken off.
#pragma once

#include <sys/types.h>

#include <optional>

namespace cotime::clock {

class SocketPermit {
 public:
  // Call it once this thread has opened a socket and lived, before another thread uses the handle.
  void note_survival() noexcept;

  // True if this thread has no filter, or the very ones under which a socket was opened.
  [[nodiscard]] bool covers_this_thread() const noexcept;

  // True if it has only those that the program was started with. The manual asks them to allow Unix sockets.
  [[nodiscard]] static bool is_as_started() noexcept;

  [[nodiscard]] static bool has_no_filter() noexcept;

 private:
  bool tried_ = false;
  std::optional<int> filters_;  // Empty if /proc did not say.
  pid_t thread_ = 0;
  bool inherited_ = false;  // Every thread has those filters, so one that has no more has the same.
};

}  // namespace cotime::clock
