// Children of a single-threaded parent. The kernel kills each if its parent dies.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"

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

// Processes that have been sent SIGKILL. They run no more, but they need a core and the kernel's locks to
// die, which may take a crowd most of a second.
class Dying {
 public:
  // Each must come after its parent, since only that one's death makes it this process's child.
  void add(const std::vector<pid_t>& processes);

  // It does not wait. Call it soon, since the id of one that its own parent has reaped may be used again.
  void reap_dead();

  // Returns once they are gone, and so have released their locks.
  void await();

  [[nodiscard]] bool empty() const { return processes_.empty(); }

 private:
  void reap(int options);

  std::vector<pid_t> processes_;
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

  // Lets many begin to stop at once, ahead of stop().
  void begin_to_stop() const;

  // SIGKILL for it and its descendants, with no wait. It then counts as not started.
  void doom(Dying& dying);

  // Returns once none of the threads of this process or its descendants can run.
  void stop();

  // SIGCONT for it and its descendants, whoever stopped them.
  void resume();

  // As doom(), but it returns once they are gone.
  void kill();

  // Its wait status if it has ended, once. It then counts as not started.
  [[nodiscard]] std::optional<int> reap();

  // Both are 0 unless it is started.
  [[nodiscard]] Nanos cpu_time() const;
  [[nodiscard]] std::uint64_t peak_memory_bytes() const;

 private:
  pid_t pid_ = 0;
  std::vector<pid_t> stopped_;  // Kept from stop(), so that many guests can resume within a millisecond.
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
