#include "clock/page/socket_permit.h"

#include <charconv>
#include <string_view>

#include "clock/page/proc_text.h"

namespace cotime::clock {
namespace {

struct ThreadStatus {
  std::optional<int> filters;
  pid_t thread = 0;
  int threads = 0;
};

[[gnu::noinline]] ThreadStatus this_threads_status() noexcept {
  ThreadStatus status;
  int mode = 0;  // A kernel without seccomp names none.
  int count = 0;
  const auto take = [&](std::string_view line, std::string_view /*end*/) {
    const auto field = [line](std::string_view label, int& value) {
      if (line.starts_with(label)) std::from_chars(line.data() + label.size(), line.end(), value);
    };
    field("Pid:\t", status.thread);
    field("Threads:\t", status.threads);
    field("Seccomp:\t", mode);
    field("Seccomp_filters:\t", count);
    return true;
  };
  const bool whole = for_each_line<256>("/proc/thread-self/status", take);
  if (whole && status.thread != 0 && (mode == 0 || count != 0)) status.filters = count;
  return status;
}

// Those that the program was started with, as from a container or a service manager.
// It is known before any constructor opens a clock.
[[gnu::init_priority(101)]] const std::optional<int> filters_at_load = this_threads_status().filters;

}  // namespace

void SocketPermit::note_survival() noexcept {
  const ThreadStatus status = this_threads_status();
  tried_ = true;
  filters_ = status.filters;
  thread_ = status.thread;
  inherited_ = status.threads == 1 || status.filters == filters_at_load;
}

bool SocketPermit::is_as_started() noexcept {
  return filters_at_load && this_threads_status().filters == filters_at_load;
}

bool SocketPermit::has_no_filter() noexcept { return this_threads_status().filters == 0; }

bool SocketPermit::covers_this_thread() const noexcept {
  const ThreadStatus status = this_threads_status();
  if (status.filters == 0) return true;
  // A program that had no /proc even then could never follow a new page, if this said no.
  return tried_ && status.filters == filters_ && (!filters_ || inherited_ || status.thread == thread_);
}

}  // namespace cotime::clock
