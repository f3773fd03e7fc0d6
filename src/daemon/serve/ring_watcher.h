// A responder's end of the shared ring: it looks ahead at every slot, and keeps what it accepts in order.
#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>

#include "common/platform/fault_points.h"
#include "daemon/serve/request_claims.h"
#include "protocol/transport/layout.h"

namespace cotime::host {

using EventSnapshot = transport::Snapshot<transport::EventPacket>;

class RingWatcher {
 public:
  // The port of a message that is not a time request. No guest has it.
  static constexpr std::uint16_t kTrafficPort = 0;

  explicit RingWatcher(RequestClaims& taken) : taken_(taken) {}

  // Starts to watch `ring`. Messages that are already in it are skipped: their arrival times are unknown, and
  // their senders have given up.
  void attach(transport::RingRegion& ring) {
    ring_ = &ring;
    if (taken_.ring.exchange(&ring) == &ring) return;
    for (std::size_t slot = 0; slot < kSlots; ++slot) taken_.slots[slot] = ring.slots[slot].checksum();
  }

  // Gives `take` a copy of each slot that has a new checksum, and returns how many. A stamp taken there is
  // never earlier than the message's arrival, whatever a neighbour does to the slot afterwards.
  template <class Take>
  std::size_t poll(Take take) {
    std::size_t found = 0;
    const auto& slots = ring_->slots;
    auto& seen = taken_.slots;
#pragma GCC unroll 8
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      if (slots[slot].checksum() != seen[slot].load(std::memory_order_relaxed)) [[unlikely]] {
        const EventSnapshot snapshot = slots[slot].load();
        take(snapshot);
        seen[slot].store(snapshot.checksum, std::memory_order_relaxed);
        ++found;
      }
    }
    return found;
  }

  void push(const platform::QueuedMessage& queued) {
    if (queue_.size() < (queued.port == kTrafficPort ? kTrafficLimit : kCapacity)) {
      queue_.push_back(queued);
      requests_ += queued.port != kTrafficPort ? 1 : 0;
    } else {
      ++overflows_;
    }
  }

  [[nodiscard]] bool empty() const { return queue_.empty(); }
  [[nodiscard]] bool holds_request() const { return requests_ > 0; }

  // Requires !empty().
  platform::QueuedMessage pop() {
    const platform::QueuedMessage queued = queue_.front();
    queue_.pop_front();
    requests_ -= queued.port != kTrafficPort ? 1 : 0;
    return queued;
  }

  void publish_backlog() { ring_->backlog.store(queue_.size(), std::memory_order_relaxed); }

  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }

 private:
  static constexpr std::size_t kSlots = transport::RingRegion::kSlots;

  // Other traffic may not fill the queue, so that time requests still find room under a flood.
  static constexpr std::size_t kCapacity = 1024;
  static constexpr std::size_t kTrafficLimit = 768;

  RequestClaims& taken_;
  transport::RingRegion* ring_ = nullptr;
  std::size_t requests_ = 0;  // The number of time requests in the queue.
  boost::circular_buffer<platform::QueuedMessage> queue_{kCapacity};
  std::uint64_t overflows_ = 0;
};

}  // namespace cotime::host
