// The daemon's end of the shared ring: it looks ahead at every slot, and queues what it sees in order.
//
// A message is copied out before it is stamped, so its stamp is never earlier than its arrival, whatever a
// neighbour does to the slot afterwards.
#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <cstdint>

#include "base/time.h"
#include "ptp/message.h"
#include "transport/layout.h"

namespace cotime::host {

struct Arrival {
  transport::Image<transport::EventPacket> image;
  HostTime entered{};

  // Before validation, so only a hint.
  [[nodiscard]] bool looks_like_request() const {
    return (image.words[1] & 0x0FU) == static_cast<std::uint8_t>(ptp::MessageType::kDelayReq);
  }
};

class RingWatcher {
 public:
  // What was sent before this moment has no known arrival, and its sender has given up.
  void attach(transport::RingRegion& ring) {
    if (ring_ == &ring) return;
    ring_ = &ring;
    for (std::size_t slot = 0; slot < seen_.size(); ++slot) seen_[slot] = ring.slots[slot].seal();
    ring.backlog.store(0, std::memory_order_relaxed);
  }

  // Queues every slot that has a new seal. A request gets its stamp at once, not at the end of the look.
  template <class Stamp>
  void look(Stamp stamp) {
    const auto& slots = ring_->slots;
#pragma GCC unroll 8
    for (std::size_t slot = 0; slot < seen_.size(); ++slot) {
      if (slots[slot].seal() != seen_[slot]) [[unlikely]] {
        Arrival arrival{slots[slot].load()};
        if (arrival.looks_like_request()) arrival.entered = stamp();
        seen_[slot] = arrival.image.seal;
        enqueue(arrival);
      }
    }
  }

  [[nodiscard]] bool empty() const { return queue_.empty(); }

  // Requires !empty().
  Arrival pop() {
    const Arrival arrival = queue_.front();
    queue_.pop_front();
    return arrival;
  }

  void publish_backlog() { ring_->backlog.store(queue_.size(), std::memory_order_relaxed); }

  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }

 private:
  // Other traffic may not fill the queue, so that time requests still find room under a flood.
  static constexpr std::size_t kCapacity = 1024;
  static constexpr std::size_t kTrafficLimit = 768;

  void enqueue(const Arrival& arrival) {
    if (queue_.size() < (arrival.looks_like_request() ? kCapacity : kTrafficLimit)) {
      queue_.push_back(arrival);
    } else {
      ++overflows_;
    }
  }

  transport::RingRegion* ring_ = nullptr;
  std::array<std::uint64_t, transport::RingRegion::kSlots> seen_{};
  boost::circular_buffer<Arrival> queue_{kCapacity};
  std::uint64_t overflows_ = 0;
};

}  // namespace cotime::host
