#include "clock/spare_descriptors.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstddef>

#include "base/blocked_signals.h"

// glibc's clone under its other name, since ThreadSanitizer takes the usual one for a fork.
extern "C" int raw_clone(int (*start)(void*), void* stack, int flags, void* argument) asm("__clone");

namespace cotime::clock {
namespace {

constexpr std::size_t kStackSize = std::size_t{256} << 10;

struct Job {
  void (*work)(void*);
  void* argument;
};

int run(void* job) {
  // The table is shared until here, so that its entries are never copied. The limit is the child's own.
  if (::close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return 0;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  static_cast<Job*>(job)->work(static_cast<Job*>(job)->argument);
  return 0;
}

}  // namespace

void with_spare_descriptors(void (*work)(void*), void* argument) noexcept {
  void* const stack =
      ::mmap(nullptr, kStackSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return;
  // The application's handlers must not run in the child.
  const BlockedSignals blocked;
  Job job{work, argument};
  const int child =
      raw_clone(run, static_cast<std::byte*>(stack) + kStackSize, CLONE_VM | CLONE_VFORK | CLONE_FILES, &job);
  if (child > 0) ::waitpid(child, nullptr, __WALL);
  ::munmap(stack, kStackSize);
}

}  // namespace cotime::clock
