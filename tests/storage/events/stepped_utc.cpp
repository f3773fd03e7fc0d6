// Preloaded into programs whose system clock a test steps. The machine's own is untouched.
//
// The file $CLOCK_STEP lists the steps, oldest first, and ends with zeros. The dates of files follow them
// too, as they would on a machine whose clock had been set.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>

#include "common/base/kernel_clocks.h"

namespace {

struct Step {
  std::atomic<std::int64_t> at_ns;  // By the machine's own clock. It is written last.
  std::atomic<std::int64_t> by_ns;
};
using Steps = std::array<Step, 256>;

const Steps& map_steps() {
  const char* const path = std::getenv("CLOCK_STEP");
  const int file = path == nullptr ? -1 : ::open(path, O_RDONLY | O_CLOEXEC);
  const void* const steps = ::mmap(nullptr, sizeof(Steps), PROT_READ, MAP_SHARED, file, 0);
  if (steps == MAP_FAILED) std::abort();
  ::close(file);
  return *static_cast<const Steps*>(steps);
}

// For a timespec or a statx_timestamp.
template <class Date>
void add_steps(Date& date) {
  static const Steps& steps = map_steps();
  const cotime::Nanos real = std::chrono::seconds{date.tv_sec} + cotime::Nanos{date.tv_nsec};
  cotime::Nanos shown = real;
  for (const Step& step : steps) {
    if (step.at_ns == 0 || step.at_ns > real.count()) break;
    shown += cotime::Nanos{step.by_ns.load()};
  }
  const timespec stepped = cotime::to_timespec(shown);
  date.tv_sec = stepped.tv_sec;
  date.tv_nsec = static_cast<decltype(date.tv_nsec)>(stepped.tv_nsec);
}

int with_steps(int failure, struct stat* facts) {
  if (failure != 0) return failure;
  add_steps(facts->st_mtim);
  add_steps(facts->st_ctim);
  return 0;
}

template <class Function>
Function* next(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = next<decltype(clock_gettime)>("clock_gettime");
  const int failure = real(clock, time);
  if (failure == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_TAI)) add_steps(*time);
  return failure;
}

extern "C" int stat(const char* path, struct stat* facts) noexcept {
  return with_steps(::fstatat(AT_FDCWD, path, facts, 0), facts);
}

extern "C" int fstat(int file, struct stat* facts) noexcept {
  return with_steps(::fstatat(file, "", facts, AT_EMPTY_PATH), facts);
}

extern "C" int statx(int folder, const char* path, int flags, unsigned mask, struct statx* facts) noexcept {
  static const auto real = next<int(int, const char*, int, unsigned, struct statx*)>("statx");
  const int failure = real(folder, path, flags, mask, facts);
  if (failure != 0) return failure;
  for (statx_timestamp* const date : {&facts->stx_btime, &facts->stx_ctime, &facts->stx_mtime})
    add_steps(*date);
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
