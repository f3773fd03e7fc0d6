#include "common/rescue/mover.h"

#include <sched.h>

#include <cstdlib>

#include "common/platform/placement.h"
#include "common/platform/procfs.h"
#include "common/platform/scheduling.h"

namespace cotime::rescue {
namespace {

void attend(pid_t daemon, const sigset_t& death, int watch, bool in_startup_boost) {
  ::close_range(::dup2(watch, 0) == 0 ? 1 : 0, ~0U, 0);
  if (in_startup_boost) platform::take_priority(0);
  for (siginfo_t sender{}; ::getppid() == daemon && sender.si_pid != daemon;) ::sigwaitinfo(&death, &sender);
  const int here = ::sched_getcpu();
  sched_param own{};
  ::sched_getparam(0, &own);
  for (const auto& thread : platform::entries_of(platform::proc_folder(daemon) / "task")) {
    if (::getppid() != daemon) break;  // It has ended, and its number may be another's.
    const auto id = static_cast<pid_t>(std::strtol(thread.filename().c_str(), nullptr, 10));
    platform::keep_thread_on(id, {&here, 1});
    ::sched_setscheduler(id, ::sched_getscheduler(0), &own);
  }
  while (::getppid() == daemon) ::sigwaitinfo(&death, nullptr);  // It comes again as each thread ends.
}

}  // namespace

Companion start_mover(const platform::Descriptor& watch, bool in_startup_boost) {
  return {"cotime-mover", SIGUSR1,
          [&](pid_t daemon, const sigset_t& death) { attend(daemon, death, watch.get(), in_startup_boost); }};
}

}  // namespace cotime::rescue
