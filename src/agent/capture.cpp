#include "agent/capture.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>

namespace cotime::guest {
namespace {

using nlohmann::json;

constexpr std::size_t kMostPerReply = 128;  // As JSON they take twenty times the room.

json describe(const ExchangeRecord& exchange) {
  return {
      {"path", name(exchange.sample.path)},
      {"messages",
       {exchange.delay_req.bytes, exchange.sync.bytes, exchange.follow_up.bytes, exchange.delay_resp.bytes}},
      // By the host's clock: when it first saw the request, and when its Sync left.
      {"asked_ns", ns(exchange.sample.t4 - exchange.sample.residence_to_host)},
      {"answered_ns", ns(exchange.sample.t1 + exchange.sample.residence_to_guest)}};
}

}  // namespace

json ExchangeTap::fetch(const json& request, std::uint64_t agent) {
  const std::scoped_lock lock(fetching_);
  kept_.resize(kKept);
  until_ = count_ + kKept;
  const auto recorded = [this](std::uint64_t number) {
    const auto found = kept_[number % kKept].read();
    return found && found->number == number ? std::optional{found->exchange} : std::nullopt;
  };
  const std::uint64_t count = count_;
  // The newest may have been counted and not yet written.
  const std::uint64_t end = count == 0 || recorded(count - 1) ? count : count - 1;
  const std::uint64_t wanted = std::min(request.value("from", count), count);
  std::uint64_t next = std::max(wanted, end - std::min(end, kKept));
  json exchanges = json::array();
  for (; next < end && exchanges.size() < kMostPerReply; ++next) {
    if (const auto exchange = recorded(next)) exchanges.push_back(describe(*exchange));
  }
  const std::uint64_t missed = next - wanted - exchanges.size();
  return {{"next", next},
          {"end", end},
          {"agent", agent},
          {"missed", missed},
          {"exchanges", std::move(exchanges)}};
}

}  // namespace cotime::guest
