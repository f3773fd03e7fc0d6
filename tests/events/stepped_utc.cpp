// Preloaded into programs whose system clock a test steps. The machine's own is untouched.
// The file $CLOCK_STEP starts with the nanoseconds that are added to it.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/kernel_clocks.h"

namespace {

const std::atomic<std::int64_t>& map_step() {
  const char* const path = std::getenv("CLOCK_STEP");
  const int file = path == nullptr ? -1 : ::open(path, O_RDONLY | O_CLOEXEC);
  const void* const step = ::mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, file, 0);
  if (step == MAP_FAILED) std::abort();
  ::close(file);
  return *static_cast<const std::atomic<std::int64_t>*>(step);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static const auto& step = map_step();
  const int failure = real(clock, time);
  if (failure == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_TAI))
    *time =
        cotime::to_timespec(std::chrono::seconds{time->tv_sec} + cotime::Nanos{time->tv_nsec + step.load()});
  return failure;
}
