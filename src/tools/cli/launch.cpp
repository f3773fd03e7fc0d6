#include "tools/cli/launch.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <utility>

#include "common/base/kernel_clocks.h"
#include "common/platform/program.h"

namespace cotime::cli {
namespace {

// Gives this process the signal, with its default action.
void suffer(int signal) {
  static_cast<void>(std::signal(signal, SIG_DFL));
  sigset_t one;
  ::sigemptyset(&one);
  ::sigaddset(&one, signal);
  static_cast<void>(std::raise(signal));
  ::sigprocmask(SIG_UNBLOCK, &one, nullptr);
  ::sigprocmask(SIG_BLOCK, &one, nullptr);
}

// Unless a SIGCONT has come meanwhile, which a stop would discard.
void stop_by(int signal) {
  sigset_t pending;
  ::sigpending(&pending);
  if (::sigismember(&pending, SIGCONT) == 0) suffer(signal);
}

// systemd's watchdog and sockets are for the process that these name.
void take_over_service() {
  for (const char* const name : {"WATCHDOG_PID", "LISTEN_PID", "SYSTEMD_EXEC_PID"}) {
    if (const char* const named = std::getenv(name); named != nullptr && named == std::to_string(::getppid()))
      ::setenv(name, std::to_string(::getpid()).c_str(), 1);
  }
  ::unsetenv("LISTEN_PIDFDID");
}

void pass_on(const siginfo_t& sent, pid_t child) {
  // A terminal signals the program itself, but for a hang-up, of which it tells the session's leader alone.
  const bool ours_alone = sent.si_code <= 0 ? sent.si_pid != child && sent.si_pid != ::getpid()
                                            : sent.si_signo == SIGHUP && ::getsid(0) == ::getpid();
  if (!ours_alone) return;
  sent.si_code == SI_QUEUE ? ::sigqueue(child, sent.si_signo, sent.si_value) : ::kill(child, sent.si_signo);
}

}  // namespace

int supervise(std::vector<std::string> command, Nanos interval, const std::function<void()>& poll) {
  sigset_t awaited;
  ::sigfillset(&awaited);
  sigset_t while_looking = awaited;
  ::sigdelset(&while_looking, SIGBUS);  // By which a read of the clock survives a file that is cut.
  sigset_t usual_mask;
  ::sigprocmask(SIG_BLOCK, &awaited, &usual_mask);
  const auto usual_action = std::signal(SIGCHLD, SIG_DFL);  // If it is ignored, the status is lost.
  const pid_t child = platform::start_program(std::move(command), [&] {
    take_over_service();
    static_cast<void>(std::signal(SIGCHLD, usual_action));
    ::sigprocmask(SIG_SETMASK, &usual_mask, nullptr);
  });

  int asked_to_stop = 0;
  Nanos stop_expected_by{};
  int stopped = 0;  // By this signal.
  for (Nanos next_poll = read_clock(CLOCK_MONOTONIC) + interval;;) {
    if (int status = 0; ::waitpid(child, &status, WNOHANG | WUNTRACED | WCONTINUED) != 0) {
      if (!WIFSTOPPED(status) && !WIFCONTINUED(status)) return status;
      stopped = WIFSTOPPED(status) ? WSTOPSIG(status) : 0;
    }
    // The shell must see us stop. But whoever has stopped only the program will continue only that.
    if (stopped == SIGSTOP && read_clock(CLOCK_MONOTONIC) > stop_expected_by) asked_to_stop = 0;
    if (stopped != 0 && asked_to_stop != 0) stop_by(std::exchange(asked_to_stop, 0));
    siginfo_t sent{};
    const timespec left = to_timespec(std::max(next_poll - read_clock(CLOCK_MONOTONIC), Nanos{}));
    const int signal = ::sigtimedwait(&awaited, &sent, &left);
    if (signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU) {
      asked_to_stop = signal;
      // The program may ignore it, or tidy up and then stop itself.
      stop_expected_by = read_clock(CLOCK_MONOTONIC) + std::chrono::seconds{3};
    }
    if (signal == SIGCONT) asked_to_stop = 0;
    if (signal > 0) {
      pass_on(sent, child);
    } else {
      ::sigprocmask(SIG_SETMASK, &while_looking, nullptr);
      poll();
      ::sigprocmask(SIG_SETMASK, &awaited, nullptr);
      next_poll = read_clock(CLOCK_MONOTONIC) + interval;
    }
  }
}

int end_likewise(int status) {
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  const int signal = WTERMSIG(status);
  ::prctl(PR_SET_DUMPABLE, 0);  // Our core would replace the program's.
  suffer(signal);
  return 128 + signal;  // A container's first process survives that.
}

}  // namespace cotime::cli
