#include "sim/live/janitor.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <string>
#include <thread>

#include "common/base/errors.h"
#include "common/platform/mapping.h"
#include "sim/injector/process_tree.h"

namespace cotime::sim {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSharedMemory = "/dev/shm";
constexpr std::string_view kPrefix = "cotime-sim-";
constexpr std::array kInterrupts{SIGINT, SIGTERM, SIGHUP, SIGQUIT};

volatile std::sig_atomic_t interrupted = 0;

// A workspace is locked before anything is put in it, and stays locked until its run has ended.
void remove_abandoned_workspaces() {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(kSharedMemory, ignored)) {
    if (!entry.path().filename().string().starts_with(kPrefix)) continue;
    const platform::Descriptor folder{
        ::open(entry.path().c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)};
    if (folder.get() < 0) continue;
    struct stat facts{};
    if (::fstat(folder.get(), &facts) == 0 && facts.st_uid == ::geteuid() &&
        !fs::is_empty(entry.path(), ignored) && ::flock(folder.get(), LOCK_EX | LOCK_NB) == 0) {
      fs::remove_all(entry.path(), ignored);
    }
  }
}

void clean_up(const fs::path& workspace) {
  // As a subreaper, this process inherits every orphan, so having no child means having no descendant.
  for (pid_t ended = 0; ended >= 0;) {
    signal_all(descendants_of(::getpid()), SIGKILL);
    while ((ended = ::waitpid(-1, nullptr, WNOHANG)) > 0) {
    }
    if (ended == 0) std::this_thread::sleep_for(std::chrono::milliseconds{2});
  }
  std::error_code ignored;
  fs::remove_all(workspace, ignored);
}

[[noreturn]] void be_child(const std::function<int(const fs::path&)>& run, const fs::path& workspace,
                           pid_t janitor) {
  // A session is a scheduling group, so the run does not share its weight with whatever started it.
  ::setsid();
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  struct sigaction note{};
  note.sa_handler = [](int /*signal*/) { interrupted = 1; };
  for (const int signal : kInterrupts) ::sigaction(signal, &note, nullptr);
  // It may print to a pipe that has closed.
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (::getppid() != janitor) interrupted = 1;

  const int code = exit_code_of("cotime sim", [&] { return run(workspace); });
  clean_up(workspace);
  static_cast<void>(std::fflush(nullptr));
  ::_exit(code);
}

}  // namespace

int run_with_janitor(const std::function<int(const fs::path&)>& run) {
  if (!fs::exists("/proc/thread-self/children")) {
    throw std::runtime_error("this kernel lacks CONFIG_PROC_CHILDREN, which is needed to pause a guest");
  }
  sigset_t awaited;
  ::sigemptyset(&awaited);
  ::sigaddset(&awaited, SIGCHLD);
  for (const int signal : kInterrupts) ::sigaddset(&awaited, signal);
  static_cast<void>(std::signal(SIGCHLD, SIG_DFL));
  ::sigprocmask(SIG_BLOCK, &awaited, nullptr);
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);

  remove_abandoned_workspaces();
  std::string workspace = (fs::path(kSharedMemory) / kPrefix).string() + "XXXXXX";
  if (::mkdtemp(workspace.data()) == nullptr) throw_errno("cannot create " + workspace);
  const auto lock = platform::Descriptor::open(workspace, O_RDONLY | O_DIRECTORY);
  ::flock(lock.get(), LOCK_EX);

  static_cast<void>(std::fflush(nullptr));
  const pid_t janitor = ::getpid();
  const pid_t child = ::fork();
  if (child == 0) be_child(run, workspace, janitor);

  int status = 0;
  int interrupt = 0;
  while (child > 0 && interrupt == 0 && ::waitpid(child, &status, WNOHANG) == 0) {
    const int signal = ::sigwaitinfo(&awaited, nullptr);
    if (signal > 0 && signal != SIGCHLD) interrupt = signal;
  }
  clean_up(workspace);

  if (interrupt != 0) {
    static_cast<void>(std::signal(interrupt, SIG_DFL));
    ::sigprocmask(SIG_UNBLOCK, &awaited, nullptr);
    static_cast<void>(std::raise(interrupt));
  }
  if (child < 0) throw std::runtime_error("cannot start a process");
  if (WIFSIGNALED(status)) {
    throw std::runtime_error(std::string("the simulator died: ") + ::strsignal(WTERMSIG(status)));
  }
  return WEXITSTATUS(status);
}

void throw_if_interrupted() {
  if (interrupted != 0) throw std::runtime_error("interrupted");
}

}  // namespace cotime::sim
