// The agent's control socket, at CLOCK.sock, and another that only its owners can reach, so that nobody else
// can fill their queue. A connection carries one line of JSON each way:
//   {"command": NAME, ...}   then   {"result": ANY}  or  {"error": TEXT, "bad_input": BOOL}
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>

namespace cotime::control {

constexpr std::size_t kMaxRequestBytes = 4096;

// Takes the whole request. What it throws reaches the caller. Each call has a thread of its own, so it may
// block, and may run beside other calls of itself.
using Handler = std::function<nlohmann::json(const nlohmann::json&)>;

enum class Allow : bool {
  kOwner,   // Root and the agent's own user.
  kAnyone,  // For commands that change nothing.
};

struct Command {
  Handler handler;
  Allow allow = Allow::kOwner;
};

struct Commands {
  std::map<std::string, Command> by_name;  // Unchanged while a server has them.
  std::atomic<bool> ending = false;        // Tells a handler that waits to give up.
};

// Once it has been destroyed no handler is running, so declare it after all that they use.
class Server {
 public:
  // Replaces any socket that is there, so construct it only while owning the clock page.
  Server(const std::filesystem::path& clock, Commands& commands);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  // Listens afresh if the socket has been deleted or replaced, and says so. Only while owning the clock page.
  bool mend();

  // Readable while an owner's call waits to be accepted. mend() may change it.
  [[nodiscard]] int owners_calls() const;

 private:
  class State;
  std::array<std::unique_ptr<State>, 2> sockets_;
};

// No agent is there, or it did not answer in time.
struct Unreachable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// It has not even read the request, and never will.
struct Undelivered : Unreachable {
  using Unreachable::Unreachable;
};

// The agent answered that the command failed.
struct Failed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Returns the handler's result. Throws BadInput if the handler did, else Failed or Unreachable.
[[nodiscard]] nlohmann::json call(const std::filesystem::path& clock, const nlohmann::json& request,
                                  std::chrono::milliseconds timeout = std::chrono::seconds{2});

[[nodiscard]] inline std::filesystem::path socket_path(std::filesystem::path clock) {
  return clock += ".sock";
}

[[nodiscard]] inline std::filesystem::path owners_socket_path(std::filesystem::path clock) {
  return clock += ".own.sock";
}

}  // namespace cotime::control
