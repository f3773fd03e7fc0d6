#include "clock/filters.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <string_view>

#include "platform/descriptor.h"

namespace cotime::clock {
namespace {

struct ThreadStatus {
  std::optional<int> filters;
  pid_t thread = 0;
  int threads = 0;
};

// In small pieces, since a signal handler's stack may be small.
[[gnu::noinline]] ThreadStatus this_threads_status() noexcept {
  const platform::Descriptor file{::open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC)};
  ThreadStatus status;
  int mode = 0;  // A kernel without seccomp names none.
  int count = 0;
  const auto take = [&](std::string_view line) {
    const auto field = [line](std::string_view label, int& value) {
      if (line.starts_with(label)) std::from_chars(line.data() + label.size(), line.end(), value);
    };
    field("Pid:\t", status.thread);
    field("Threads:\t", status.threads);
    field("Seccomp:\t", mode);
    field("Seccomp_filters:\t", count);
  };
  std::array<char, 256> piece{};
  std::array<char, 32> line{};  // Its start.
  std::size_t length = 0;
  ssize_t size = 0;
  while ((size = ::read(file.get(), piece.data(), piece.size())) > 0) {
    for (const char each : std::string_view(piece.data(), static_cast<std::size_t>(size))) {
      if (each == '\n') {
        take({line.data(), std::exchange(length, 0)});
      } else if (length < line.size()) {
        line[length++] = each;
      }
    }
  }
  if (size == 0 && status.thread != 0 && (mode == 0 || count != 0)) status.filters = count;
  return status;
}

// Those that the program was started with, as from a container or a service manager.
const std::optional<int> filters_at_load = this_threads_status().filters;

}  // namespace

void SocketLeave::note_survival() noexcept {
  const ThreadStatus status = this_threads_status();
  tried_ = true;
  filters_ = status.filters;
  thread_ = status.thread;
  inherited_ = status.threads == 1 || status.filters == filters_at_load;
}

bool SocketLeave::is_as_started() noexcept {
  return filters_at_load && this_threads_status().filters == filters_at_load;
}

bool SocketLeave::covers_this_thread() const noexcept {
  const ThreadStatus status = this_threads_status();
  if (status.filters == 0) return true;
  // A program that had no /proc even then could never follow a new page, if this said no.
  return tried_ && status.filters == filters_ && (!filters_ || inherited_ || status.thread == thread_);
}

}  // namespace cotime::clock
