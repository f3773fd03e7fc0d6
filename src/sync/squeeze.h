// An oscillator that drifts out of its envelope goes on fitting the exchanges for a while. The envelope holds
// one edge of the proved interval back, the truth crosses that edge, and the exchanges push the other towards
// it. A sound interval has room for the least delay in each direction, so one that has lost it confirms
// nothing.
#pragma once

#include <algorithm>
#include <cmath>

#include "sync/offset.h"

namespace cotime::sync {

class Squeeze {
 public:
  // For each round. `round_trip` is the width of its best bracket, or infinite.
  [[nodiscard]] bool shows_in(const Proved& proved, double round_trip) {
    const double width = proved.offset.width();
    const double age = real(proved.at - last_);
    if (std::isfinite(usual_) && width < usual_ && age > 0)
      usual_ = width + (usual_ - width) * std::exp(-age / kMemoryNs);
    usual_ = std::min(usual_, round_trip);
    last_ = proved.at;
    return width < kSoundShare * usual_;
  }

 private:
  // The truth leaves at a half on an even path, and at this share on one that is lopsided by three to one.
  static constexpr double kSoundShare = 0.75;
  // The quickest messages in the two directions need never meet in one exchange, so a width that lasts is
  // sound.
  static constexpr double kMemoryNs = 5e9;

  double usual_ = HUGE_VAL;
  RawTime last_{};
};

}  // namespace cotime::sync
