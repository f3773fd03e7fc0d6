#include "tools/qualify/trial.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>

#include "common/base/errors.h"
#include "common/platform/descriptor.h"
#include "common/platform/procfs.h"
#include "common/platform/program.h"
#include "protocol/regions/regions.h"

namespace cotime::qualify {
namespace {

namespace fs = std::filesystem;

constexpr const char* kGuest = "trial";

// The host's package has the agent in libexec, without its service.
fs::path installed(const std::string& program) {
  const fs::path prefix = platform::installed_prefix();
  for (const char* folder : {"bin", "libexec/cotime"}) {
    if (fs::exists(prefix / folder / program)) return prefix / folder / program;
  }
  throw std::runtime_error(program + " is not installed under " + prefix.string() +
                           "; install the package cotime-host");
}

pid_t spawn(std::vector<std::string> command, int output) {
  return platform::start_program(std::move(command), [output] {
    sigset_t none;
    ::sigemptyset(&none);
    ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
    ::dup2(output, STDOUT_FILENO);
    ::dup2(output, STDERR_FILENO);
  });
}

}  // namespace

Trial::Trial(const std::vector<std::string>& daemon_flags) {
  const fs::path daemon = installed("cotime-host");
  const fs::path agent = installed("cotime-guest");
  std::string folder = "/dev/shm/cotime-qualify-XXXXXX";
  if (::mkdtemp(folder.data()) == nullptr) throw_errno("cannot create " + folder);
  folder_ = folder;
  std::vector<std::string> flags{"--regions", folder_ / "regions", "--state", folder_ / "host", "--metrics",
                                 "off",       "--time-source",     "off"};
  flags.insert(flags.end(), daemon_flags.begin(), daemon_flags.end());
  launch(daemon, flags);
  launch(agent, {"--regions", folder_ / "regions", "--name", kGuest, "--clock", clock(), "--state",
                 folder_ / "guest"});
}

Trial::~Trial() {
  for (const Child& child : children_) {
    ::kill(child.pid, SIGKILL);
    ::waitpid(child.pid, nullptr, 0);
  }
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

fs::path Trial::region() const { return regions::guest_path(folder_ / "regions", kGuest); }

std::string Trial::failure() const {
  for (const Child& child : children_) {
    siginfo_t ending{};
    if (::waitid(P_PID, static_cast<id_t>(child.pid), &ending, WEXITED | WNOHANG | WNOWAIT) != 0 ||
        ending.si_pid == 0)
      continue;
    std::string last = child.log.stem().string() + " has ended";
    std::ifstream log(child.log);
    for (std::string line; std::getline(log, line);) last = line;
    return last;
  }
  return "";
}

void Trial::launch(const fs::path& program, std::vector<std::string> arguments) {
  const fs::path log = folder_ / program.filename().concat(".log");
  arguments.insert(arguments.begin(), program);
  const auto output = platform::Descriptor::open(log, O_WRONLY | O_CREAT, 0600);
  children_.push_back({spawn(std::move(arguments), output.get()), log});
}

void run_shell(const std::string& command) {
  int status = 0;
  if (::waitpid(spawn({"/bin/sh", "-c", command}, STDERR_FILENO), &status, 0) < 0 || status != 0)
    throw std::runtime_error("`" + command + "` failed");
}

}  // namespace cotime::qualify
