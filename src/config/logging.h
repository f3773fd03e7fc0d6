// The log of the daemon and the agent. A thread of its own writes it to the standard error, so a reader that
// has stopped reading holds up nothing but the log, whose oldest lines are then lost.
#pragma once

#include <memory>
#include <string>

namespace spdlog::details {
class thread_pool;
}

namespace cotime::config {

class Logging {
 public:
  // Becomes spdlog's default logger.
  // Each line of the queue costs 400 bytes, which are all touched at the start.
  Logging(const std::string& program, std::size_t queued_lines);
  Logging(const Logging&) = delete;
  Logging& operator=(const Logging&) = delete;

  // Gives the last lines a moment to be written.
  ~Logging();

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
};

}  // namespace cotime::config
