#include "sim/injector/traffic.h"

#include <algorithm>

namespace cotime::sim {
namespace {

constexpr std::uint8_t kNotTime = 0x0F;  // No IEEE 1588 message has this type.

// Half the ring, so that one turn never writes over a request that the daemon has yet to see.
constexpr std::uint64_t kMostAtOnce = transport::RingRegion::kSlots / 2;

}  // namespace

bool FollowedRegion::refresh(std::size_t size) {
  if (mapping_ && !mapping_->replaced()) return true;
  mapping_.reset();
  try {
    mapping_.emplace(path_, platform::Access::kWrite, size);
  } catch (const std::runtime_error&) {
    return false;
  }
  return true;
}

Traffic::Traffic(SharedState& shared)
    : shared_(shared), random_(shared.seed, {kMachineStream, shared.next_stream()}) {}

std::uint64_t Traffic::top_up(transport::RingRegion& ring, Nanos wait) {
  const Nanos aim = std::clamp(wait + shared_.traffic_trim.load(std::memory_order_relaxed),
                               std::min(wait, kServiceTime), wait * 2);
  const auto wanted = static_cast<std::uint64_t>((aim + kServiceTime / 2) / kServiceTime);
  const std::uint64_t waiting = ring.backlog.load(std::memory_order_relaxed);
  if (waiting >= wanted) return 0;
  const std::uint64_t count = std::min(wanted - waiting, kMostAtOnce);
  const std::uint64_t first = ring.claim(count);
  for (std::uint64_t i = 0; i < count; ++i)
    ring.slot(first + i).write({.nonce = random_(), .bytes = {kNotTime}});
  // The backlog does not show these until the daemon has seen them.
  const std::uint64_t give_up = platform::ordered_ticks() + shared_.ticks_in(kServiceTime * count);
  while (ring.backlog.load(std::memory_order_relaxed) <= waiting && platform::ordered_ticks() < give_up) {
  }
  return count;
}

// A sleeping daemon's backlog stands still, and sending on would have it wake to a full ring.
std::uint64_t Traffic::keep_up(transport::RingRegion& ring, Nanos wait) {
  constexpr Nanos kLongerThanASleep = std::chrono::milliseconds{10};
  const std::uint64_t backlog = ring.backlog.load(std::memory_order_relaxed);
  if (backlog == last_backlog_ && platform::ordered_ticks() < unseen_until_) return 0;
  const std::uint64_t count = top_up(ring, wait);
  last_backlog_ = backlog;
  const bool unseen = count > 0 && ring.backlog.load(std::memory_order_relaxed) == backlog;
  unseen_until_ = unseen ? platform::ordered_ticks() + shared_.ticks_in(kLongerThanASleep) : 0;
  return count;
}

Nanos trimmed(Nanos trim, Nanos wanted, Nanos waited) {
  constexpr int kRequestsToSettle = 128;
  const Nanos miss = std::clamp(wanted - waited, -wanted, wanted);  // The rest was a stall.
  return std::clamp(trim + miss / kRequestsToSettle, -wanted, wanted);
}

void count_traffic(const Scenario& scenario, Nanos now, std::uint64_t messages, Hits& hits) {
  for (std::size_t i = 0; i < scenario.events.size(); ++i) {
    const Event& event = scenario.events[i];
    if (event.as<Neighbours>() != nullptr && in_force(event, now)) hits[i] += messages;
  }
}

}  // namespace cotime::sim
