#include "guest/capture.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "control/control.h"

namespace cotime::guest {
namespace {

using nlohmann::json;

constexpr std::size_t kKept = 2048;         // Two seconds at the default rate, in 650 KiB.
constexpr std::size_t kMostPerReply = 128;  // As JSON they take twenty times the room.
constexpr std::chrono::seconds kLease{5};   // Recording ends this long after the last call.
constexpr Nanos kRecordingPeriod = std::chrono::milliseconds{100};

json describe(const ExchangeRecord& exchange) {
  return {
      {"path", name(exchange.sample.path)},
      {"messages",
       {exchange.delay_req.bytes, exchange.sync.bytes, exchange.follow_up.bytes, exchange.delay_resp.bytes}},
      // By the host's clock: when it first saw the request, and when its Sync left.
      {"asked_ns", ns(exchange.sample.t4 - exchange.sample.residence_to_host)},
      {"answered_ns", ns(exchange.sample.t1 + exchange.sample.residence_to_guest)}};
}

class Capture final : public Service {
 public:
  explicit Capture(const ServiceContext& context)
      : tap_(*context.tap), wake_(context.wake), agent_(context.report().agent_id) {
    context.commands.by_name["capture"] = {[this](const json& request) { return fetch(request); }};
  }

  void tick() override {
    const std::scoped_lock lock(mutex_);
    if (!lease_) return;
    tap_.queue.consume_all([this](const ExchangeTap::Numbered& each) {
      if (each.number < end_) return;
      if (each.number > end_) kept_.clear();  // Some were missed, and the numbers must run on.
      kept_.push_back(each.exchange);
      end_ = each.number + 1;
    });
    while (kept_.size() > kKept) kept_.pop_front();
    if (std::chrono::steady_clock::now() < *lease_) return;
    tap_.open = false;
    kept_ = {};
    lease_.reset();
  }

  Nanos period() override {
    const std::scoped_lock lock(mutex_);
    return lease_ ? kRecordingPeriod : kIdlePeriod;
  }

 private:
  json fetch(const json& request) {
    std::unique_lock lock(mutex_);
    if (!lease_) {
      tap_.open = true;
      end_ = tap_.count;
      wake_();
    }
    lease_ = std::chrono::steady_clock::now() + kLease;
    const std::uint64_t oldest = end_ - kept_.size();
    const std::uint64_t wanted = std::min(request.value("from", end_), end_);
    const std::uint64_t from = std::max(wanted, oldest);
    const std::uint64_t next = std::min(end_, from + kMostPerReply);
    std::vector<ExchangeRecord> batch;
    for (std::uint64_t number = from; number < next; ++number) batch.push_back(kept_[number - oldest]);
    const std::uint64_t end = end_;
    lock.unlock();

    json exchanges = json::array();
    for (const ExchangeRecord& exchange : batch) exchanges.push_back(describe(exchange));
    return {{"next", next},
            {"end", end},
            {"agent", agent_},
            {"missed", from - wanted},
            {"exchanges", std::move(exchanges)}};
  }

  ExchangeTap& tap_;
  std::function<void()> wake_;
  std::uint64_t agent_;
  std::mutex mutex_;
  std::optional<std::chrono::steady_clock::time_point> lease_;
  std::uint64_t end_ = 0;  // The number of the next exchange; kept_ holds those just before it.
  std::deque<ExchangeRecord> kept_;
};

}  // namespace

std::unique_ptr<Service> start_capture(const ServiceContext& context) {
  return std::make_unique<Capture>(context);
}

}  // namespace cotime::guest
