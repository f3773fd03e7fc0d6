// Child processes that lack what an application may lack.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <functional>
#include <stdexcept>
#include <vector>

#include "support/quiet_fork.h"

namespace cotime::clock {

namespace fs = std::filesystem;

constexpr int kCannotIsolate = 77;

// The exit code of a child that runs `body`, or the negated signal that killed it.
inline int in_child(const std::function<int()>& body) {
  const pid_t child = quiet_fork();
  if (child == 0) ::_exit(body());
  int status = 0;
  ::waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

inline bool get_own_mounts() {
  const std::string user = "0 " + std::to_string(::geteuid()) + " 1";
  const std::string group = "0 " + std::to_string(::getegid()) + " 1";
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << user;
  std::ofstream("/proc/self/gid_map") << group;
  return ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
}

// Gives this process mounts of its own, and covers `folder` with an empty file system.
inline bool cover(const fs::path& folder, const char* options) {
  return get_own_mounts() && ::mount("none", folder.c_str(), "tmpfs", 0, options) == 0;
}

inline void use_up_descriptors(int spare = 0) {
  const rlimit few{64, 64};
  ::setrlimit(RLIMIT_NOFILE, &few);
  while (::dup(STDERR_FILENO) >= 0) {
  }
  for (int i = 1; i <= spare; ++i) ::close(64 - i);
}

// Locks all that is mapped from now on, and allows no more than `use` has locked.
inline bool reach_the_limit_on_locked_memory(const std::function<void()>& use) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return false;
#endif
  // Root has no limit, except in a namespace.
  if (::mlockall(MCL_FUTURE) != 0 || (::geteuid() == 0 && ::unshare(CLONE_NEWUSER) != 0)) return false;
  use();
  std::ifstream status("/proc/self/status");
  std::string label;
  while (status >> label && label != "VmLck:") {
  }
  rlim_t kibibytes = 0;
  status >> kibibytes;
  const rlimit reached{kibibytes << 10U, kibibytes << 10U};
  return ::setrlimit(RLIMIT_MEMLOCK, &reached) == 0;
}

// From now on, each of `calls` gets `verdict`, and any other system call gets `otherwise`.
inline void filter_calls(const std::vector<unsigned>& calls, unsigned verdict, unsigned otherwise) {
  std::vector<sock_filter> code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const unsigned call : calls) {
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, verdict));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, otherwise));
  const sock_fprog program{static_cast<unsigned short>(code.size()), code.data()};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
    ::_exit(kCannotIsolate);
}

// A child that calls `prepare`, and then `serve` whenever it is asked.
template <class Answer>
class Helper {
 public:
  Helper(const std::function<bool()>& prepare, const std::function<Answer(char)>& serve) {
    std::array<int, 2> ends{};
    ::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data());
    child_ = quiet_fork();
    socket_ = ends[child_ == 0 ? 1 : 0];
    ::close(ends[child_ == 0 ? 0 : 1]);
    if (child_ == 0) {
      char request = prepare() ? 1 : 0;
      for (auto done = ::write(socket_, &request, 1); done > 0 && ::read(socket_, &request, 1) == 1;) {
        const Answer answer = serve(request);
        done = ::write(socket_, &answer, sizeof answer);
      }
      ::_exit(0);
    }
    char prepared = 0;
    ready_ = ::read(socket_, &prepared, 1) == 1 && prepared == 1;
  }
  Helper(const Helper&) = delete;
  Helper& operator=(const Helper&) = delete;
  ~Helper() {
    ::kill(child_, SIGKILL);
    ::waitpid(child_, nullptr, 0);
    ::close(socket_);
  }

  [[nodiscard]] bool ready() const { return ready_; }

  // Throws if the child has died.
  Answer ask(char request = 0) const {  // NOLINT(modernize-use-nodiscard): some requests are orders.
    Answer answer{};
    if (::send(socket_, &request, 1, MSG_NOSIGNAL) != 1 ||
        ::read(socket_, &answer, sizeof answer) != sizeof answer)
      throw std::runtime_error("the reader has died");
    return answer;
  }

 private:
  pid_t child_ = 0;
  int socket_ = -1;
  bool ready_ = false;
};

}  // namespace cotime::clock
