#include "host/mover.h"

#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "platform/procfs.h"
#include "platform/scheduling.h"

namespace cotime::host {
namespace {

[[noreturn]] void attend(pid_t daemon, int watch, bool in_head_start) {
  ::prctl(PR_SET_NAME, "cotime-mover");
  ::close_range(::dup2(watch, 0) == 0 ? 1 : 0, ~0U, 0);
  sigset_t death;
  ::sigemptyset(&death);
  ::sigaddset(&death, SIGUSR1);
  ::pthread_sigmask(SIG_BLOCK, &death, nullptr);
  // The kernel sends it when the thread that forked has ended, even while others are left.
  ::prctl(PR_SET_PDEATHSIG, SIGUSR1);
  if (in_head_start) platform::take_priority(0);
  for (siginfo_t sender{}; ::getppid() == daemon && sender.si_pid != daemon;) ::sigwaitinfo(&death, &sender);
  cpu_set_t here;
  CPU_ZERO(&here);
  CPU_SET(static_cast<std::size_t>(::sched_getcpu()), &here);
  sched_param own{};
  ::sched_getparam(0, &own);
  for (const auto& thread : platform::entries_of(platform::proc_folder(daemon) / "task")) {
    if (::getppid() != daemon) break;  // It has ended, and its number may be another's.
    const auto id = static_cast<pid_t>(std::strtol(thread.filename().c_str(), nullptr, 10));
    ::sched_setaffinity(id, sizeof here, &here);
    ::sched_setscheduler(id, ::sched_getscheduler(0), &own);
  }
  while (::getppid() == daemon) ::sigwaitinfo(&death, nullptr);  // It comes again as each thread ends.
  ::_exit(0);
}

}  // namespace

Mover::Mover(const platform::Descriptor& watch, bool in_head_start) {
  const pid_t daemon = ::getpid();
  process_ = ::fork();
  if (process_ == 0) attend(daemon, watch.get(), in_head_start);
}

Mover::~Mover() {
  if (process_ > 0) ::kill(process_, SIGKILL);
}

}  // namespace cotime::host
