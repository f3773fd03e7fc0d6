#include "guest/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <thread>

#include "guest/status_changes.h"
#include "monitor/event_files.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostWaiting = 64;  // About 250 KiB.
constexpr int kRetryTicks = 20;
constexpr auto kLastWords = 200ms;  // How long the disk may hold up a stop, and so a restart.

// The disk is touched only by a thread that lives for one batch, and that shares nothing with this object.
// A disk that hangs therefore costs that thread and the oldest waiting events, and nothing else.
class EventLog final : public Service {
 public:
  explicit EventLog(std::filesystem::path state) : state_(std::move(state)) {}

  ~EventLog() override {
    const auto deadline = std::chrono::steady_clock::now() + kLastWords;
    if (writing_.valid() && writing_.wait_until(deadline) != std::future_status::ready) return;
    if (writing_.valid()) finish_batch();
    if (start_batch()) writing_.wait_until(deadline);
  }

  void on_round(const RoundRecord& round) override {
    for (nlohmann::json& event : changes_.observe(round)) {
      event["logged_utc_ns"] = Nanos{std::chrono::system_clock::now().time_since_epoch()}.count();
      if (waiting_.size() == kMostWaiting) {
        waiting_.erase(waiting_.begin());
        ++lost_;
      }
      if (lost_ > 0) event["lost"] = lost_;
      waiting_.push_back(event.dump());
    }
  }

  void tick() override {
    if (writing_.valid() && writing_.wait_for(0s) == std::future_status::ready) finish_batch();
    if (rest_ > 0) --rest_;
    if (!writing_.valid() && rest_ == 0) start_batch();
  }

 private:
  bool start_batch() {
    if (batch_.empty()) batch_.swap(waiting_);
    if (batch_.empty()) return false;
    std::packaged_task<void()> write(
        [state = state_, lines = batch_] { monitor::append_events(state, lines); });
    auto result = write.get_future();
    try {
      std::thread(std::move(write)).detach();
    } catch (const std::system_error&) {
      return false;  // No thread to be had now; the next tick tries again.
    }
    writing_ = std::move(result);
    return true;
  }

  void finish_batch() {
    try {
      writing_.get();
      batch_.clear();
      if (std::exchange(failing_, false)) spdlog::info("the event log works again");
    } catch (const std::exception& error) {
      if (!std::exchange(failing_, true)) spdlog::warn("cannot write the event log: {}", error.what());
      rest_ = kRetryTicks;
    }
  }

  std::filesystem::path state_;
  StatusChanges changes_;
  std::vector<std::string> waiting_;
  std::vector<std::string> batch_;  // Being written, or to be tried again.
  std::future<void> writing_;
  std::uint64_t lost_ = 0;
  int rest_ = 0;
  bool failing_ = false;
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context.options.state);
}

}  // namespace cotime::guest
