// The log of the daemon and the agent. A detached thread writes it to the standard error, so a reader that
// has stopped reading holds up nothing but the log, whose oldest lines are then lost.
#pragma once

#include <memory>
#include <string>

namespace cotime::config {

class Logging {
 public:
  // Becomes spdlog's default logger.
  explicit Logging(const std::string& program);
  Logging(const Logging&) = delete;
  Logging& operator=(const Logging&) = delete;

  // Gives the last lines a moment to be written.
  ~Logging();

 private:
  class Sink;
  std::shared_ptr<Sink> sink_;
};

}  // namespace cotime::config
