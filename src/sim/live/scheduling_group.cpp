#include "sim/live/scheduling_group.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "common/base/errors.h"
#include "sim/live/janitor.h"
#include "sim/live/placement.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kPollGap = 500us;

// To a spare process, the signal to start. To the leader, the call for another; these queue, and carry the
// role.
int cue() { return SIGRTMIN; }

sigset_t only_cue() {
  sigset_t set;
  ::sigemptyset(&set);
  ::sigaddset(&set, cue());
  return set;
}

std::size_t await_cue() {
  const sigset_t set = only_cue();
  siginfo_t info{};
  while (::sigwaitinfo(&set, &info) < 0) {
  }
  return static_cast<std::size_t>(info.si_value.sival_int);
}

// The new process's id, or -1. It is a child of the simulator, as the caller is. The C library still takes
// its first thread for the caller, so that thread must not be named by pthread_self().
pid_t fork_spare(pid_t simulator, const std::function<void()>& role) {
  const auto spare = static_cast<pid_t>(::syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0L, 0L, 0L, 0L));
  if (spare != 0) return spare;
  become_child_of(simulator);
  await_cue();
  const sigset_t set = only_cue();
  ::sigprocmask(SIG_UNBLOCK, &set, nullptr);
  run_as_process("cotime-apps", role);
}

}  // namespace

SchedulingGroup::SchedulingGroup(const std::vector<int>& cores, Spares& spares, const Roles& roles)
    : spares_(spares) {
  const pid_t simulator = ::getpid();
  leader_ = Child::fork("cotime-group", [&] {
    if (!cores.empty()) become_group(cores);
    const sigset_t set = only_cue();
    ::sigprocmask(SIG_BLOCK, &set, nullptr);
    for (std::size_t made = 0;; ++made) {
      const std::size_t role = made < kRoles ? made : await_cue();
      spares.at(role) = fork_spare(simulator, roles.at(role));
    }
  });
}

void SchedulingGroup::await(std::size_t role) const {
  while (spares_.at(role) == 0) {
    throw_if_interrupted();
    std::this_thread::sleep_for(kPollGap);
  }
  if (spares_.at(role) < 0) throw std::runtime_error("cannot start a process");
}

void SchedulingGroup::await_readiness() const {
  for (std::size_t role = 0; role < kRoles; ++role) await(role);
}

Child SchedulingGroup::start(std::size_t role, bool may_return) {
  await(role);
  Child child{spares_.at(role).exchange(0)};
  child.signal(cue());
  if (may_return) ::sigqueue(leader_.pid(), cue(), {.sival_int = static_cast<int>(role)});
  return child;
}

void become_group(const std::vector<int>& cores) {
  confine_to(cores);
  ::setsid();
}

}  // namespace cotime::sim
