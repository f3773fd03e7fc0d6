#include "tools/cli/apart.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <thread>
#include <tuple>

#include "common/base/errors.h"
#include "common/platform/descriptor.h"

namespace cotime::cli {
namespace {

using platform::Descriptor;

Descriptor new_buffer() {
  Descriptor buffer{::memfd_create("cotime", MFD_CLOEXEC)};
  if (buffer.get() < 0) throw_errno("cannot make a buffer");
  return buffer;
}

void pass_on(const Descriptor& buffer, std::FILE* output) {
  std::array<char, BUFSIZ> bytes{};
  ssize_t size = 0;
  for (off_t place = 0; (size = ::pread(buffer.get(), bytes.data(), bytes.size(), place)) > 0; place += size)
    std::ignore = std::fwrite(bytes.data(), 1, static_cast<std::size_t>(size), output);
}

// In a container, nobody else may reap an orphan.
void reap_unless_stuck(pid_t child) {
  constexpr int kTries = 1000;
  for (int tried = 0; tried < kTries && ::waitpid(child, nullptr, WNOHANG) == 0; ++tried)
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

}  // namespace

int run_in_child(const std::function<int()>& command) {
  const Descriptor output = new_buffer();
  const Descriptor errors = new_buffer();
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const Descriptor from_child{ends[0]};
  Descriptor to_parent{ends[1]};
  const pid_t child = ::fork();
  if (child < 0) throw_errno("cannot start a process");
  int code = kExitCannotRun;
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    // It keeps none of the caller's descriptors, since the caller may wait for a pipe to close.
    ::dup2(to_parent.get(), STDIN_FILENO);
    ::dup2(output.get(), STDOUT_FILENO);
    ::dup2(errors.get(), STDERR_FILENO);
    ::closefrom(STDERR_FILENO + 1);
    code = exit_code_of("cotime", std::cref(command));
    if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0)
      std::ignore = ::write(STDIN_FILENO, &code, sizeof code);
    ::_exit(code);
  }
  to_parent = {};
  const bool has_ended = ::read(from_child.get(), &code, sizeof code) > 0;
  reap_unless_stuck(child);
  if (has_ended) pass_on(output, stdout);
  if (std::fflush(stdout) != 0) throw_errno("the output cannot be written");
  pass_on(errors, stderr);
  if (!has_ended) throw std::runtime_error("the process that reads the logs gave no answer");
  return code;
}

}  // namespace cotime::cli
