// How much a delay scatters from one measurement to the next.
#pragma once

#include <algorithm>
#include <cmath>

namespace cotime::sync {

// It goes by second differences, which a ramp does not raise. They are clipped, so that a step hardly does.
class Jitter {
 public:
  // This measurement is `scale` times as noisy as one that deviation() describes.
  void add(double delay, double scale = 1) {
    const double rise = delay - last_;
    deviation_ +=
        (std::min(std::abs(rise - last_rise_) / 2 / scale, 2 * deviation_ + 1) - deviation_) / kMemory;
    last_ = delay;
    last_rise_ = rise;
  }

  [[nodiscard]] double deviation() const { return deviation_; }

 private:
  static constexpr double kMemory = 32;

  double deviation_ = 10;
  double last_ = 0;
  double last_rise_ = 0;
};

}  // namespace cotime::sync
