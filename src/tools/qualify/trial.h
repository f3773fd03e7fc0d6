// A daemon and one agent of the tool's own, in a scratch folder. They show what this host can do before
// anything is rolled out on it, and share nothing with a daemon that already runs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace cotime::qualify {

class Trial {
 public:
  // `daemon_flags` are added to the daemon's own. Throws std::runtime_error if a program is not installed.
  explicit Trial(const std::vector<std::string>& daemon_flags);
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial();

  [[nodiscard]] std::filesystem::path clock() const { return folder_ / "clock"; }
  [[nodiscard]] std::filesystem::path region() const;

  // The last words of a program that has ended by itself, or "".
  [[nodiscard]] std::string failure() const;

 private:
  struct Child {
    pid_t pid;
    std::filesystem::path log;
  };

  void launch(const std::filesystem::path& program, std::vector<std::string> arguments);

  std::filesystem::path folder_;
  std::vector<Child> children_;
};

// Runs it with sh, with its output on standard error. Throws std::runtime_error unless it exits 0.
void run_shell(const std::string& command);

}  // namespace cotime::qualify
