// Hands the messages of each exchange to `cotime capture`, and costs nothing while nobody asks.
#pragma once

#include <atomic>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "agent/service.h"
#include "protocol/transport/checksummed.h"

namespace cotime::guest {

class ExchangeTap {
 public:
  // The timing thread calls this for each exchange. It raises the count before it checks `until_`, so a
  // caller of fetch() gets every exchange from the count that it saw.
  void offer(const ExchangeRecord& exchange) {
    if (const std::uint64_t number = count_++; number < until_)
      kept_[number % kKept].write({number, exchange});
  }

  // The control command "capture". It takes {"from": N}, which a first call leaves out, and returns
  // {"next": N, "end": N, "missed": N, "exchanges": [...]}. Several callers may follow along at once.
  [[nodiscard]] nlohmann::json fetch(const nlohmann::json& request, std::uint64_t agent);

 private:
  static constexpr std::uint64_t kKept = 4096;  // Over three seconds at 128 rounds a second.

  struct Numbered {
    std::uint64_t number = 0;
    ExchangeRecord exchange;
  };

  std::atomic<std::uint64_t> count_ = 0;
  std::atomic<std::uint64_t> until_ = 0;  // Recording ends kKept exchanges after the last call.
  std::mutex fetching_;
  std::vector<transport::Checksummed<Numbered>> kept_;  // It gets its size before `until_` first rises.
};

}  // namespace cotime::guest
