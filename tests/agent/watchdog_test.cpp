#include "common/rescue/watchdog.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <thread>

#include "common/base/kernel_clocks.h"
#include "common/platform/scheduling.h"
#include "support/known_bug.h"
#include "support/quiet_fork.h"

namespace cotime::rescue {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kPatience = 200ms;

// A process, in a group of its own, that beats for ever. It sleeps as the agent's main thread does: for
// nearly the watchdog's patience, in a call that does not count the time for which it is frozen.
pid_t start_agent(bool timing_thread_hangs = false) {
  const pid_t agent = quiet_fork();
  if (agent != 0) {
    ::setpgid(agent, agent);
    platform::sleep_for(kPatience);
    return agent;
  }
  ::setpgid(0, 0);
  ::prctl(PR_SET_NAME, "cotime-guest");
  constexpr Nanos kRest = kPatience * 9 / 10;
  const timespec rest = to_timespec(kRest);
  Watchdog watchdog(kPatience);
  if (timing_thread_hangs) watchdog.pulses().timing.beat({});
  for (;; ::ppoll(nullptr, 0, &rest, nullptr)) watchdog.pulses().main.beat(kRest);
}

int fatal_signal(pid_t agent) {
  siginfo_t ended{};
  ::waitid(P_PID, static_cast<id_t>(agent), &ended, WEXITED | WNOWAIT);
  ::kill(-agent, SIGKILL);  // A watchdog that was stopped at its birth would hold the test's output for ever.
  int status = 0;
  ::waitpid(agent, &status, 0);
  return WTERMSIG(status);
}

TEST(Watchdog, KillsAnAgentThatHangs) {
  const pid_t agent = start_agent();
  ::kill(agent, SIGSTOP);
  EXPECT_EQ(fatal_signal(agent), SIGKILL);
}

TEST(Watchdog, KillsAnAgentOfWhichOneThreadHangs) { EXPECT_EQ(fatal_signal(start_agent(true)), SIGKILL); }

TEST(Watchdog, SparesOneWhoseWholeGuestWasPaused) {
  const pid_t agent = start_agent();
  ::kill(-agent, SIGSTOP);
  platform::sleep_for(3 * kPatience);
  ::kill(-agent, SIGCONT);
  platform::sleep_for(kPatience);
  ::kill(agent, SIGTERM);
  EXPECT_EQ(fatal_signal(agent), SIGTERM);
}

TEST(Watchdog, SparesOneThatWaitsForACoreWhileTheWatchdogHasAnother) {
  const std::vector<int> cores = platform::inherited_cores();
  if (cores.size() < 2 || platform::granted_priority(1) == 0)
    GTEST_SKIP() << "it needs two cores and a priority";
  const pid_t agent = start_agent();
  std::jthread([&] {
    platform::prepare_timing_thread(cores.back());
    cpu_set_t here;
    ::sched_getaffinity(0, sizeof here, &here);
    ::sched_setaffinity(agent, sizeof here, &here);
    platform::take_priority(1);
    for (const Nanos end = read_clock(CLOCK_MONOTONIC) + 4 * kPatience; read_clock(CLOCK_MONOTONIC) < end;) {
    }
  }).join();
  ::kill(agent, SIGTERM);
  EXPECT_EQ(fatal_signal(agent), SIGTERM);
}

// It waits as a thread does for a lock of the kernel's, which no signal but a fatal one can end.
void wait_in_the_kernel(Nanos time) {
  const timespec length = to_timespec(time);
  if (::syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0L, 0L, 0L, 0L) != 0) return;
  ::syscall(SYS_nanosleep, &length, nullptr);
  ::syscall(SYS_exit, 0);
}

// Its main thread is overdue throughout `work`. If it outlives that, it ends by SIGTERM.
int fatal_signal_in(const std::function<void()>& work) {
  const pid_t agent = quiet_fork();
  if (agent != 0) return fatal_signal(agent);
  ::setpgid(0, 0);
  ::prctl(PR_SET_NAME, "cotime-guest");
  Watchdog watchdog(kPatience);
  watchdog.pulses().main.beat({});
  work();
  return ::raise(SIGTERM);
}

TEST(Watchdog, SparesOneThatTheKernelKeepsWaiting) {
  EXPECT_EQ(fatal_signal_in([] { wait_in_the_kernel(4 * kPatience); }), SIGTERM);
}

TEST(Watchdog, SparesOneThatBeginsItsSleepLateBecauseItWasKeptWaiting) {
  const auto work = [] {
    wait_in_the_kernel(kPatience * 9 / 10);
    platform::sleep_for(kPatience / 2);
  };
  EXPECT_EQ(fatal_signal_in(work), SIGTERM);
}

// The other thread stands for the rounds, which go on meanwhile, and take a twentieth of a core.
TEST(Watchdog, SparesOneThatTheKernelKeepsWaitingWhileItsRoundsGoOn) {
  const auto work = [] {
    const std::jthread rounds([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const Nanos end = read_clock(CLOCK_THREAD_CPUTIME_ID) + kPatience / 200;
        while (read_clock(CLOCK_THREAD_CPUTIME_ID) < end) {
        }
        platform::sleep_for(kPatience / 10);
      }
    });
    wait_in_the_kernel(100 * kPatience);
  };
  known_bug("rounds-use-up-the-watchdogs-excuse", fatal_signal_in(work) == SIGTERM);
}

TEST(Watchdog, KillsOneThatHangsAfterItWasKeptWaiting) {
  const auto work = [] {
    wait_in_the_kernel(2 * kPatience);
    platform::sleep_for(50 * kPatience);
  };
  EXPECT_EQ(fatal_signal_in(work), SIGKILL);
}

TEST(Watchdog, KillsOneThatKeepsWakingAndGetsNowhere) {
  const auto work = [] {
    for (int tries = 0; tries < 500; ++tries) platform::sleep_for(kPatience / 10);
  };
  EXPECT_EQ(fatal_signal_in(work), SIGKILL);
}

TEST(Watchdog, KillsOneThatSpinsOnASmallShareOfItsCore) {
  const pid_t agent = quiet_fork();
  if (agent == 0) {
    Watchdog watchdog(kPatience);
    platform::prepare_timing_thread(platform::inherited_cores().back());
    ::prctl(PR_SET_NAME, "cotime-guest");
    const Companion neighbour("neighbour", SIGKILL, [](pid_t parent, const sigset_t&) {
      while (::getppid() == parent) {
      }
    });
    ::setpriority(PRIO_PROCESS, 0, 15);  // A thirtieth of the core.
    watchdog.pulses().main.beat({});
    while (read_clock(CLOCK_PROCESS_CPUTIME_ID) < kPatience) {
    }
    static_cast<void>(::raise(SIGTERM));
  }
  EXPECT_EQ(fatal_signal(agent), SIGKILL);
}

}  // namespace
}  // namespace cotime::rescue
