#include "common/config/logging.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <list>
#include <mutex>

#include "common/base/blocked_signals.h"
#include "common/platform/detached.h"

namespace cotime::config {
namespace {

constexpr std::chrono::milliseconds kLastWait{200};  // Half of the outage that readers ride out.
constexpr std::size_t kMostLines = 1024;

// Unlike fstat(), this never asks a file system.
bool is_socket(int descriptor) {
  int type = 0;
  socklen_t size = sizeof type;
  return ::getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &size) == 0;
}

}  // namespace

// It has a thread only while lines are waiting.
class Logging::Sink final : public spdlog::sinks::base_sink<std::mutex>,
                            public std::enable_shared_from_this<Sink> {
 public:
  void drain() {
    std::unique_lock lock{mutex_};
    start_writer();
    const std::future<void> writer = std::move(writer_);
    lock.unlock();
    static_cast<void>(platform::is_ready(writer, kLastWait));
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (lines_.size() == kMostLines) lines_.pop_front();
    lines_.emplace_back(message);
    start_writer();
  }
  void flush_() override {}

  // If no thread can be had, the next line tries again.
  void start_writer() {
    if (writer_.valid() || lines_.empty()) return;
    const BlockedSignals left_to_the_program;
    // The journal is a socket, and would show another process's id on each line.
    writer_ = platform::run_detached([self = shared_from_this()] { self->write_lines(); },
                                     /*may_use_disk=*/!is_socket(STDERR_FILENO));
  }

  // Not through stdio, whose lock a blocked write would keep from exit().
  void write_lines() {
    std::unique_lock lock{mutex_};
    for (; !lines_.empty(); lock.lock()) {
      const spdlog::details::log_msg_buffer message = std::move(lines_.front());
      lines_.pop_front();
      lock.unlock();
      spdlog::memory_buf_t line;
      formatter_->format(message, line);
      static_cast<void>(!::write(STDERR_FILENO, line.data(), line.size()));
    }
    writer_ = {};
  }

  std::list<spdlog::details::log_msg_buffer> lines_;
  std::future<void> writer_;
};

Logging::Logging(const std::string& program) : sink_(std::make_shared<Sink>()) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(program, sink_));
}

// NOLINTNEXTLINE(bugprone-exception-escape): sink_ is a shared owner, so shared_from_this() cannot fail.
Logging::~Logging() {
  spdlog::set_level(spdlog::level::off);
  sink_->drain();
}

}  // namespace cotime::config
