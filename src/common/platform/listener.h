// A listening Unix socket. One thread accepts for all the listeners of a process.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "common/base/time.h"
#include "common/platform/descriptor.h"

namespace cotime::platform {

struct Caller {
  Descriptor socket;
  ucred peer{.pid = 0, .uid = ~uid_t{0}, .gid = ~gid_t{0}};  // The pid is 0 from outside our pid namespace.
};

class Listener {
 public:
  // Taken when somebody calls, and must not wait. If it gives a time, its next turn comes just then, whether
  // or not anybody calls. If it throws, it gets another shortly.
  using Turn = std::function<std::optional<Nanos>(const Listener&)>;

  // Replaces what is at `path`, which no other process may be doing. Throws std::system_error.
  Listener(const std::filesystem::path& path, mode_t mode, int backlog, Turn turn);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();  // Waits for a turn that is under way.

  // Empty if nobody is calling.
  [[nodiscard]] std::optional<Caller> accept() const;

  [[nodiscard]] int descriptor() const { return socket_.get(); }  // Readable while somebody is calling.

  // False if the socket has been deleted or replaced.
  [[nodiscard]] bool in_place() const;

  // Deletes it, if it is in place.
  void withdraw() const;

 private:
  class Thread;

  std::filesystem::path path_;
  Turn turn_;
  Descriptor socket_;
  ino_t inode_ = 0;
  std::optional<std::chrono::steady_clock::time_point> next_turn_;
  std::shared_ptr<Thread> thread_;
};

}  // namespace cotime::platform
