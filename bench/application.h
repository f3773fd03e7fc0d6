// What the benchmarks that act as applications share.
#pragma once

#include <cotime.h>

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

namespace cotime::bench {

using Clock = std::unique_ptr<cotime_clock, decltype(&cotime_close)>;

// Opens $COTIME_CLOCK by default.
inline Clock open_clock(const char* page = nullptr) {
  cotime_clock* clock = nullptr;
  if (const int failure = cotime_open(page, &clock))
    throw std::runtime_error(std::string(cotime_strerror(failure)) + " (bench/with-clock provides one)");
  return {clock, cotime_close};
}

// Reorders the values.
template <class T>
T quantile(std::vector<T>& values, double share) {
  const auto place =
      values.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(values.size() - 1));
  std::nth_element(values.begin(), place, values.end());
  return *place;
}

}  // namespace cotime::bench
