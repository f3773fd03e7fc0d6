#include "platform/program.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/errors.h"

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
