// A queue in shared memory from one writer, which may be stopped or killed at any moment, to one reader.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

namespace cotime::sim {

// All zeros is an empty ring buffer.
template <class Item, std::size_t kCapacity>
class RingBuffer {
 public:
  void push(const Item& item) {
    const std::uint64_t written = written_.load(std::memory_order_relaxed);
    if (written - taken_.load(std::memory_order_acquire) == kCapacity) {  // Pairs with the store in drain.
      lost_.fetch_add(1, std::memory_order_relaxed);
      return;
    }
    items_[written % kCapacity] = item;
    written_.store(written + 1, std::memory_order_release);  // Pairs with the load in drain.
  }

  void drain_into(std::vector<Item>& items) {
    const std::uint64_t written = written_.load(std::memory_order_acquire);
    for (std::uint64_t next = taken_.load(std::memory_order_relaxed); next < written; ++next)
      items.push_back(items_[next % kCapacity]);
    taken_.store(written, std::memory_order_release);
  }

  [[nodiscard]] std::uint64_t lost() const { return lost_.load(std::memory_order_relaxed); }

 private:
  alignas(64) std::atomic<std::uint64_t> written_;
  std::atomic<std::uint64_t> taken_;
  std::atomic<std::uint64_t> lost_;
  std::array<Item, kCapacity> items_;
};

}  // namespace cotime::sim
