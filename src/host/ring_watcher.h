// The daemon's end of the shared ring: it looks ahead at every slot, and keeps what it accepts in order.
#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <cstdint>

#include "platform/fault_points.h"
#include "transport/layout.h"

namespace cotime::host {

using EventSnapshot = transport::Snapshot<transport::EventPacket>;

class RingWatcher {
 public:
  // The port of a message that is not a time request. No guest has it.
  static constexpr std::uint16_t kTrafficPort = 0;

  // What was sent before this moment has no known arrival, and its sender has given up.
  void attach(transport::RingRegion& ring) {
    if (ring_ == &ring) return;
    ring_ = &ring;
    for (std::size_t slot = 0; slot < seen_.size(); ++slot) seen_[slot] = ring.slots[slot].checksum();
    ring.backlog.store(0, std::memory_order_relaxed);
  }

  // Gives `take` a copy of each slot that has a new checksum, and returns how many. A stamp taken there is
  // never earlier than the message's arrival, whatever a neighbour does to the slot afterwards.
  template <class Take>
  std::size_t look(Take take) {
    std::size_t found = 0;
    const auto& slots = ring_->slots;
#pragma GCC unroll 8
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      if (slots[slot].checksum() != seen_[slot]) [[unlikely]] {
        const EventSnapshot snapshot = slots[slot].load();
        take(snapshot);
        seen_[slot] = snapshot.checksum;
        ++found;
      }
    }
    return found;
  }

  void push(const platform::Parcel& parcel) {
    if (queue_.size() < (parcel.port == kTrafficPort ? kTrafficLimit : kCapacity)) {
      queue_.push_back(parcel);
    } else {
      ++overflows_;
    }
  }

  [[nodiscard]] bool empty() const { return queue_.empty(); }

  // Requires !empty().
  platform::Parcel pop() {
    const platform::Parcel parcel = queue_.front();
    queue_.pop_front();
    return parcel;
  }

  void publish_backlog() { ring_->backlog.store(queue_.size(), std::memory_order_relaxed); }

  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }

 private:
  static constexpr std::size_t kSlots = transport::RingRegion::kSlots;

  // Other traffic may not fill the queue, so that time requests still find room under a flood.
  static constexpr std::size_t kCapacity = 1024;
  static constexpr std::size_t kTrafficLimit = 768;

  transport::RingRegion* ring_ = nullptr;
  std::array<std::uint64_t, kSlots> seen_{};
  boost::circular_buffer<platform::Parcel> queue_{kCapacity};
  std::uint64_t overflows_ = 0;
};

}  // namespace cotime::host
