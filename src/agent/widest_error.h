// The widest bound of the last 30 to 60 s. No I/O and no clock.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/time.h"

namespace cotime::guest {

class WidestError {
 public:
  explicit WidestError(Nanos inherited) : in_last_bucket_(inherited) {}

  // `elapsed` is the time since the last call.
  void note(Nanos error, Nanos elapsed) {
    bucket_age_ += elapsed;
    if (bucket_age_ >= kBucket) {
      in_last_bucket_ = std::exchange(in_bucket_, Nanos::zero());
      bucket_age_ = Nanos::zero();
    }
    in_bucket_ = std::max(in_bucket_, error);
  }

  [[nodiscard]] Nanos value() const { return std::max(in_last_bucket_, in_bucket_); }

 private:
  static constexpr Nanos kBucket = std::chrono::seconds{30};

  Nanos bucket_age_{};
  Nanos in_bucket_{};
  Nanos in_last_bucket_;
};

}  // namespace cotime::guest
