// The frequency that carries the estimate on while no rounds come.
//
// The filter's own frequency is quick, and so noisy, and it trails a thermal ramp. Neither matters while
// rounds come, but a SYNCED clock may coast for over a second. So this smooths it, and follows its trend.
#pragma once

#include <optional>

#include "servo/sync/offset.h"

namespace cotime::sync {

class HoldoverPrediction {
 public:
  void add(const StateEstimate& state);

  [[nodiscard]] std::optional<double> frequency() const;

 private:
  std::optional<RawTime> last_;
  double level_ = 0;
  double trend_ = 0;  // Per nanosecond.
};

}  // namespace cotime::sync
