// The drift that carries the estimate on while no rounds come.
//
// The filter's own drift is quick, and so noisy, and it trails a thermal ramp. Neither matters while rounds
// come, but a SYNCED clock may coast for over a second. So this smooths it, and follows its trend.
#pragma once

#include <optional>

#include "sync/lead.h"

namespace cotime::sync {

class Forecast {
 public:
  void add(const Track& track);

  [[nodiscard]] std::optional<double> drift() const;

 private:
  std::optional<RawTime> last_;
  double level_ = 0;
  double trend_ = 0;  // Per nanosecond.
};

}  // namespace cotime::sync
