// The newest value that a timing thread wrote, for the other threads of its process.
#pragma once

#include <mutex>

#include "protocol/transport/checksummed.h"

namespace cotime::transport {

template <class T>
class Latest {
 public:
  // Never waits.
  void write(const T& value) { checksummed_.write(value); }

  // Gives the value before, if the writer is stalled half-way.
  [[nodiscard]] T read() {
    const std::scoped_lock lock(mutex_);
    last_ = checksummed_.read().value_or(last_);
    return last_;
  }

 private:
  Checksummed<T> checksummed_{};
  std::mutex mutex_;
  T last_{};
};

}  // namespace cotime::transport
