#include "common/platform/program.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "common/base/errors.h"

namespace cotime::platform {
namespace {

// A closed output stays one that cannot be written, whereas a log that nobody wants is dropped.
void occupy_standard_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(number, F_GETFD) < 0 &&
        ::open("/dev/null", number == STDERR_FILENO ? O_WRONLY : O_RDONLY) < 0)
      throw_errno("cannot open /dev/null");
  }
}

void finish_output() {
  errno = EIO;  // For an earlier write, whose cause stdio does not keep.
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    throw_errno("the command was carried out, but its output cannot be written");
}

}  // namespace

pid_t start_program(std::vector<std::string> command, const std::function<void()>& prepare) {
  std::vector<char*> words(command.size() + 1);
  for (std::size_t i = 0; i < command.size(); ++i) words[i] = command[i].data();
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) throw_errno("cannot start " + command[0]);
  if (child > 0) return child;
  prepare();
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() == parent) ::execvp(command[0].c_str(), words.data());
  ::dprintf(STDERR_FILENO, "cotime: cannot start %s: %m\n", words[0]);
  ::_exit(kExitCannotRun);
}

void run_program(const char* program, const std::function<int()>& body) noexcept {
  const int exit_code = exit_code_of(program, [&] {
    occupy_standard_descriptors();
    const int code = body();
    finish_output();
    return code;
  });
  static_cast<void>(std::fflush(stdout));  // What was printed before a failure.
  ::_exit(exit_code);
}

void ignore_inherited_umask() { ::umask(S_IWGRP | S_IWOTH); }

}  // namespace cotime::platform
