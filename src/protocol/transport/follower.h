// A reader's own copy of a value in shared memory. While that stays the same, a poll costs one load.
#pragma once

#include "protocol/transport/checksummed.h"

namespace cotime::transport {

template <class T>
class Follower {
 public:
  // True if the copy changed. It stays as it is while the source is damaged or half-written, and goes back
  // to the default if the source is cleared.
  bool follow(const Checksummed<T>& source) {
    const Front front = source.front();
    if (front.checksum == checksum_) return false;
    const std::optional<T> value = front.checksum == 0 ? T{} : source.load_behind(front).value();
    if (!value) return false;
    checksum_ = front.checksum;
    value_ = *value;
    return true;
  }

  [[nodiscard]] const T& value() const { return value_; }

 private:
  std::uint64_t checksum_ = 0;
  T value_{};
};

}  // namespace cotime::transport
