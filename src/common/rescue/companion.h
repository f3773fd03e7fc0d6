// A second process, for what a program cannot do once it has hung or died.
#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

namespace cotime::rescue {

class Companion {
 public:
  // `work` is given the program's id. The process gets `death_signal`, blocked, when the constructing thread
  // has ended, even while others are left.
  template <class Work>
  Companion(const char* name, int death_signal, Work work) : process_(::fork()) {
    if (process_ != 0) return;
    ::prctl(PR_SET_NAME, name);
    sigset_t death;
    ::sigemptyset(&death);
    ::sigaddset(&death, death_signal);
    ::pthread_sigmask(SIG_BLOCK, &death, nullptr);
    ::prctl(PR_SET_PDEATHSIG, death_signal);
    work(program_, death);
    ::_exit(0);
  }
  Companion(const Companion&) = delete;
  Companion& operator=(const Companion&) = delete;
  ~Companion() {
    if (started()) ::kill(process_, SIGKILL);
  }

  [[nodiscard]] bool started() const { return process_ > 0; }

 private:
  pid_t program_ = ::getpid();
  pid_t process_;
};

}  // namespace cotime::rescue
