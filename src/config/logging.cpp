#include "config/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/blocked_signals.h"

namespace cotime::config {
namespace {

constexpr std::chrono::milliseconds kLastWait{200};  // Half of the outage that readers ride out.

// Not through stdio, whose lock a blocked write would keep from exit().
class StandardError final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, line.data(), line.size());
  }
  void flush_() override {}
};

}  // namespace

Logging::Logging(const std::string& program, std::size_t queued_lines) {
  const BlockedSignals left_to_the_program;
  writer_ = std::make_shared<spdlog::details::thread_pool>(queued_lines, 1);
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      program, std::make_shared<StandardError>(), writer_, spdlog::async_overflow_policy::overrun_oldest));
}

Logging::~Logging() {
  spdlog::set_level(spdlog::level::off);
  std::packaged_task<void()> drain{[writer = std::move(writer_)]() mutable { writer.reset(); }};
  const auto drained = drain.get_future();
  std::thread(std::move(drain)).detach();
  drained.wait_for(kLastWait);
}

}  // namespace cotime::config
