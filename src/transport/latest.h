// The newest value that a timing thread wrote, for the other threads of its process.
#pragma once

#include <mutex>

#include "transport/sealed.h"

namespace cotime::transport {

template <class T>
class Latest {
 public:
  // Never waits.
  void write(const T& value) { sealed_.write(value); }

  // Gives the value before, if the writer is stalled half-way.
  [[nodiscard]] T read() {
    const std::scoped_lock lock(mutex_);
    last_ = sealed_.read().value_or(last_);
    return last_;
  }

 private:
  Sealed<T> sealed_{};
  std::mutex mutex_;
  T last_{};
};

}  // namespace cotime::transport
