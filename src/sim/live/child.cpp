#include "sim/live/child.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>
#include <utility>

#include "common/base/errors.h"
#include "common/platform/mapping.h"
#include "sim/injector/process_tree.h"
#include "sim/live/janitor.h"
#include "sim/live/placement.h"

namespace cotime::sim {
namespace {

constexpr std::chrono::microseconds kRetryGap{100};

std::vector<char*> pointers_to(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (const auto& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_with(const std::vector<std::string>& additions) {
  auto environment = additions;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text(*entry);
    const auto name = text.substr(0, text.find('=') + 1);
    if (std::ranges::none_of(additions, [&](const auto& added) { return added.starts_with(name); }))
      environment.emplace_back(text);
  }
  return environment;
}

// Root loses the capability at the exec.
void give_up_priority() {
  ::prctl(PR_CAPBSET_DROP, CAP_SYS_NICE);
  const rlimit none{};
  ::setrlimit(RLIMIT_RTPRIO, &none);
  ::setrlimit(RLIMIT_NICE, &none);
}

// Only sched_setattr can ask for one.
void give_up_short_slice() {
  std::array<sock_filter, 4> steps{{{BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                    {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, SYS_sched_setattr},
                                    {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | ENOSYS},
                                    {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW}}};
  const sock_fprog filter{steps.size(), steps.data()};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0)
    ::_exit(kExitCannotRun);
}

// A launch with its memory allocated and its files open, so that the rest is safe after vfork.
class Prepared {
 public:
  explicit Prepared(const Launch& launch)
      : launch_(launch),
        environment_(environment_with(launch.environment)),
        argument_pointers_(pointers_to(launch.command)),
        environment_pointers_(pointers_to(environment_)),
        input_(platform::Descriptor::open("/dev/null", O_RDONLY)) {
    if (!launch.log.empty())
      output_ = platform::Descriptor::open(launch.log, O_WRONLY | O_CREAT | O_APPEND, 0666);
    if (!launch.group_cores.empty()) group_cores_ = core_set(launch.group_cores);
  }

  [[noreturn]] void execute() const {
    if (group_cores_) {
      ::setsid();
      if (launch_.packaged_weight) take_packaged_weight();
      ::sched_setaffinity(0, sizeof *group_cores_, &*group_cores_);
    }
    if (!launch_.may_raise_priority) give_up_priority();
    if (!launch_.may_shorten_slice) give_up_short_slice();
    ::dup2(input_.get(), STDIN_FILENO);
    if (output_.get() >= 0) {
      ::dup2(output_.get(), STDOUT_FILENO);
      ::dup2(output_.get(), STDERR_FILENO);
    }
    ::execve(argument_pointers_[0], argument_pointers_.data(), environment_pointers_.data());
    ::_exit(kExitCannotRun);
  }

 private:
  const Launch& launch_;
  std::vector<std::string> environment_;
  std::vector<char*> argument_pointers_;
  std::vector<char*> environment_pointers_;
  platform::Descriptor input_;
  platform::Descriptor output_;
  std::optional<cpu_set_t> group_cores_;
};

// posix_spawn cannot ask for a signal at the parent's death, and fork is slow in a large process.
[[gnu::noinline]] pid_t spawn(const Prepared& prepared) {
  const pid_t parent = ::getpid();
  // NOLINTBEGIN(bugprone-unsafe-functions,clang-analyzer-unix.Vfork)
  const pid_t pid = ::vfork();
  if (pid != 0) return pid;
  become_child_of(parent);
  prepared.execute();
  // NOLINTEND(bugprone-unsafe-functions,clang-analyzer-unix.Vfork)
}

}  // namespace

// It also undoes what the janitor set up.
void become_child_of(pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(kExitCannotRun);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGPIPE})
    static_cast<void>(std::signal(signal, SIG_DFL));
}

void become(const Launch& launch) { Prepared(launch).execute(); }

void run_as_process(const char* name, const std::function<void()>& body) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  ::prctl(PR_SET_NAME, name);
  ::_exit(exit_code_of(name, [&] {
    body();
    return kExitFine;
  }));
}

void Dying::add(const std::vector<pid_t>& processes) {
  processes_.insert(processes_.end(), processes.begin(), processes.end());
}

void Dying::reap_dead() { reap(WNOHANG); }

void Dying::await() {
  while (!processes_.empty()) reap(0);
}

void Dying::reap(int options) {
  const auto is_left = [options](pid_t pid) {
    const pid_t ended = ::waitpid(pid, nullptr, options);
    return ended == 0 || (ended < 0 && errno == EINTR);
  };
  processes_.erase(processes_.begin(), std::ranges::find_if(processes_, is_left));
}

Child::Child(pid_t pid) : pid_(pid) {
  if (pid < 0) throw_errno("cannot start a process");
}

Child Child::launch(const Launch& launch) { return Child{spawn(Prepared(launch))}; }

Child Child::fork(const char* name, const std::function<void()>& body) {
  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid != 0) return Child{pid};
  become_child_of(parent);
  run_as_process(name, body);
}

void Child::signal(int signal) const {
  if (started()) ::kill(pid_, signal);
}

void Child::begin_to_stop() const { signal_all(process_tree(pid_), SIGSTOP); }

void Child::stop() {
  while (!try_stop_tree(pid_)) {
    throw_if_interrupted();
    std::this_thread::sleep_for(kRetryGap);
  }
  stopped_ = process_tree(pid_);
}

void Child::resume() {
  signal_all(stopped_.empty() ? process_tree(pid_) : stopped_, SIGCONT);
  stopped_.clear();
}

// The root only stops at first, so that orphans stay in its tree. A process that has been sent SIGKILL starts
// no other, so the walks end.
void Child::doom(Dying& dying) {
  if (!started()) return;
  signal(SIGSTOP);
  std::vector<pid_t> doomed{pid_};
  for (std::size_t known = 0; std::exchange(known, doomed.size()) < doomed.size();) {
    for (const pid_t pid : descendants_of(pid_)) {
      if (std::ranges::count(doomed, pid) == 0) ::kill(doomed.emplace_back(pid), SIGKILL);
    }
  }
  signal(SIGKILL);
  dying.add(doomed);
  *this = {};
}

void Child::kill() {
  Dying dying;
  doom(dying);
  dying.await();
}

std::optional<int> Child::reap() {
  int status = 0;
  if (!started() || ::waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  *this = {};
  return status;
}

Nanos Child::cpu_time() const {
  clockid_t clock{};
  timespec used{};
  if (started() && ::clock_getcpuclockid(pid_, &clock) == 0) static_cast<void>(::clock_gettime(clock, &used));
  return std::chrono::seconds{used.tv_sec} + Nanos{used.tv_nsec};
}

// wait4's figure would include the parent's memory from before the exec.
std::uint64_t Child::peak_memory_bytes() const {
  std::ifstream status("/proc/" + std::to_string(pid_) + "/status");
  std::uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes * 1024;
}

std::string describe_ending(int wait_status) {
  return WIFSIGNALED(wait_status) ? std::string("died: ") + ::strsignal(WTERMSIG(wait_status))
                                  : "exited with code " + std::to_string(WEXITSTATUS(wait_status));
}

}  // namespace cotime::sim
