// Hands immutable values from an owner thread to a timing thread, which neither locks nor frees.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

namespace cotime {

template <class T>
class Handoff {
 public:
  explicit Handoff(std::shared_ptr<const T> first) { publish(std::move(first)); }

  // Hands over a new value, and frees the values that the timing thread has left behind.
  void publish(std::shared_ptr<const T> value) {
    const std::scoped_lock lock(mutex_);
    kept_.push_back(std::move(value));
    newest_.store(kept_.back().get(), std::memory_order_release);
    collect();
  }

  // The newest value. Any thread but the timing thread may call this.
  [[nodiscard]] std::shared_ptr<const T> latest() {
    const std::scoped_lock lock(mutex_);
    collect();
    return kept_.back();
  }

  // Like latest(), but gives only a part of the value, for a thread that must free none.
  template <class Part>
  [[nodiscard]] auto latest(Part part) {
    const std::scoped_lock lock(mutex_);
    return std::invoke(part, *kept_.back());
  }

  // The newest value, for the one timing thread. The result is valid until its next call.
  [[nodiscard]] const T& acquire() {
    const T* const value = newest_.load(std::memory_order_acquire);
    in_use_.store(value, std::memory_order_release);  // Pairs with collect(): older values are done with.
    return *value;
  }

 private:
  void collect() {
    const T* const in_use = in_use_.load(std::memory_order_acquire);
    const auto used = std::find_if(kept_.begin(), kept_.end(),
                                   [in_use](const auto& value) { return value.get() == in_use; });
    if (used != kept_.end()) kept_.erase(kept_.begin(), used);
  }

  std::mutex mutex_;
  std::vector<std::shared_ptr<const T>> kept_;  // Oldest first.
  std::atomic<const T*> newest_ = nullptr;
  std::atomic<const T*> in_use_ = nullptr;
};

}  // namespace cotime
