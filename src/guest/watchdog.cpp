#include "guest/watchdog.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <new>
#include <string_view>

#include "base/errors.h"
#include "platform/scheduling.h"

namespace cotime::guest {
namespace {

using Meals = std::atomic<std::uint64_t>;

Meals* share_counter() {
  void* page = ::mmap(nullptr, sizeof(Meals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw_errno("cannot start the watchdog");
  return new (page) Meals{0};
}

[[noreturn]] void watch(pid_t agent, const Meals& meals, Nanos step) {
  constexpr int kMisses = 3;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, "cotime-watchdog");
  std::uint64_t seen = 0;
  for (int misses = 0; misses < kMisses && ::getppid() == agent;) {
    platform::sleep_for(step);
    const std::uint64_t now = meals;
    misses = now == seen && now != 0 ? misses + 1 : 0;
    seen = now;
  }
  if (::getppid() == agent) {
    // The message could block, and the agent's death ends this process, so the kill has to come first.
    ::prctl(PR_SET_PDEATHSIG, 0);
    ::kill(agent, SIGKILL);
    constexpr std::string_view kReason = "cotime-guest: the agent hung, and its watchdog killed it\n";
    static_cast<void>(!::write(STDERR_FILENO, kReason.data(), kReason.size()));
  }
  ::_exit(0);
}

}  // namespace

Watchdog::Watchdog(Nanos step) : meals_(share_counter()) {
  const pid_t agent = ::getpid();
  watcher_ = ::fork();
  if (watcher_ < 0) throw_errno("cannot start the watchdog");
  if (watcher_ == 0) watch(agent, *meals_, step);
}

Watchdog::~Watchdog() {
  ::kill(watcher_, SIGKILL);
  ::waitpid(watcher_, nullptr, 0);
  ::munmap(meals_, sizeof(Meals));
}

}  // namespace cotime::guest
