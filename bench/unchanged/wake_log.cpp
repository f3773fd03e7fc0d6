// Preloaded in front of all else, it notes CLOCK_MONOTONIC_RAW as each absolute sleep returns to the program.
// $WAKE_LOG names a file of zeros. Its first word counts the times. The second is the thread's CPU time for
// each of its first 12,000 wake-ups, in ns. The times follow.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <span>

#include "common/base/kernel_clocks.h"

namespace {

using Word = std::atomic<std::uint64_t>;

std::span<Word> open_log() {
  const char* const path = std::getenv("WAKE_LOG");
  const int file = path != nullptr ? ::open(path, O_RDWR) : -1;
  if (file < 0) return {};
  const auto size = static_cast<std::size_t>(::lseek(file, 0, SEEK_END));
  void* const memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
  ::close(file);
  return {static_cast<Word*>(memory), memory != MAP_FAILED ? size / sizeof(Word) : 0};
}

const std::span<Word> wakes = open_log();
const auto next_sleep = reinterpret_cast<decltype(&clock_nanosleep)>(::dlsym(RTLD_NEXT, "clock_nanosleep"));

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  const int failure = next_sleep(clock, flags, time, left);
  const cotime::Nanos woke = cotime::read_clock(CLOCK_MONOTONIC_RAW);
  if (failure == 0 && flags == TIMER_ABSTIME && !wakes.empty()) {
    constexpr std::uint64_t kMeasured = 12'000;
    const std::uint64_t count = ++wakes[0];
    if (count + 1 < wakes.size()) wakes[count + 1] = woke.count();
    if (count == kMeasured) wakes[1] = cotime::read_clock(CLOCK_THREAD_CPUTIME_ID).count() / kMeasured;
  }
  return failure;
}
