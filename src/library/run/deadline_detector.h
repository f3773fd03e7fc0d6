// Recognizes a thread that keeps absolute deadlines, but sleeps for "the deadline less now", as C++'s
// sleep_until() does. The length of such a sleep, added to the thread's last reading of the clock, gives the
// deadline back to the nanosecond. For any other relative sleep that sum wanders. See
// journal/relative-sleeps.md.
#pragma once

#include <cstdint>

#include "library/run/period_detector.h"
#include "library/run/steering_detector.h"

namespace cotime::run {

class DeadlineDetector {
 public:
  // Call it for each relative sleep that follows a `reading` of its own.
  void add(const Schedule& schedule, std::int64_t reading, std::int64_t length);

  // 0 until the thread's deadlines have kept to one exact period. It then stays.
  [[nodiscard]] std::int64_t period() const { return period_; }

 private:
  PeriodDetector periods_;
  SteeringDetector steering_;
  PeriodDetector::Pattern candidate_{};
  int confirmations_ = 0;
  std::int64_t last_length_ = 0;
  std::int64_t period_ = 0;
};

}  // namespace cotime::run
