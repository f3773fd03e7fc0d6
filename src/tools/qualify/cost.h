// What one call of something takes.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>

namespace cotime::qualify {

// The quickest of many batches, since interruptions only ever add.
template <class Call>
[[nodiscard]] double cost_ns(Call call) {
  constexpr int kBatches = 50;
  constexpr int kCalls = 500;
  auto least = std::chrono::steady_clock::duration::max();
  for (int batch = 0; batch < kBatches; ++batch) {
    const auto start = std::chrono::steady_clock::now();
    for (int i = 0; i < kCalls; ++i) call();
    least = std::min(least, std::chrono::steady_clock::now() - start);
  }
  return std::chrono::duration<double, std::nano>(least).count() / kCalls;
}

[[nodiscard]] inline double load_cost_ns(const volatile std::atomic<std::uint64_t>& word) {
  return cost_ns([&] { static_cast<void>(word.load(std::memory_order_acquire)); });
}

}  // namespace cotime::qualify
