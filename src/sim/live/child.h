// Children of a single-threaded parent. The kernel kills each if its parent dies.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace cotime::sim {

struct Launch {
  std::vector<std::string> command;      // The program's path, then its arguments.
  std::vector<std::string> environment;  // NAME=value, in place of any inherited NAME.
  std::filesystem::path log;             // Output is appended here. If empty, it is inherited.
  std::vector<int> group_cores;          // If any, it becomes a scheduling group of its own, on these cores.
  bool packaged_weight = false;          // For that group.
  bool may_raise_priority = true;        // If this process may.
  bool may_shorten_slice = true;

  void add(const std::string& flag, const std::string& value) {
    command.insert(command.end(), {flag, value});
  }
};

class Child {
 public:
  Child() = default;

  [[nodiscard]] static Child launch(const Launch& launch);

  // Runs `body` in a copy of this process that is a subreaper, under a name for `ps`.
  [[nodiscard]] static Child fork(const char* name, const std::function<void()>& body);

  // Takes charge of a process that has become this one's child.
  explicit Child(pid_t pid);

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] bool started() const { return pid_ > 0; }

  void signal(int signal) const;

  // Lets many begin to stop or die at once, ahead of stop() or kill().
  void begin_to_stop() const;
  void begin_to_kill_descendants() const;

  // All of kill() but the wait for its own death, so that many can die at once. kill() must follow.
  void doom();

  // Returns once none of the threads of this process or its descendants can run.
  void stop();

  // SIGCONT for it and its descendants, whoever stopped them.
  void resume();

  // SIGKILL for it and its descendants. Returns once they are gone, and so have released their locks.
  void kill();

  // Its wait status if it has ended, once. It then counts as not started.
  [[nodiscard]] std::optional<int> reap();

  // Both are 0 unless it is started.
  [[nodiscard]] Nanos cpu_time() const;
  [[nodiscard]] std::uint64_t peak_memory_bytes() const;

 private:
  pid_t pid_ = 0;
  std::vector<pid_t> stopped_;  // Kept from stop(), so that many guests can resume within a millisecond.
  std::vector<pid_t> doomed_;   // It and its dead descendants, which this process has yet to reap.
};

// Turns the calling process into that program.
[[noreturn]] void become(const Launch& launch);

// Ties a new process's life to its parent's. It makes only system calls, so it is safe after vfork.
void become_child_of(pid_t parent);

// Runs `body` as a subreaper, under a name for `ps`, and exits.
[[noreturn]] void run_as_process(const char* name, const std::function<void()>& body);

// "exited with code 3" or "died: Segmentation fault".
[[nodiscard]] std::string describe_ending(int wait_status);

}  // namespace cotime::sim
