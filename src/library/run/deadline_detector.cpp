#include "library/run/deadline_detector.h"

#include <utility>

namespace cotime::run {

void DeadlineDetector::add(const Schedule& schedule, std::int64_t reading, std::int64_t length) {
  // A clock that counts in steps of 10 ns gives two equal periods by chance now and then, but not five.
  constexpr int kConfirmations = 3;
  const std::int64_t deadline = reading + length;
  if (period_ != 0 || !periods_.add(deadline)) return;
  auto pattern = periods_.change(schedule, {}, reading);
  const bool steered = steering_.judge(schedule, deadline, reading, {}, pattern).has_value();
  // A period that does not fit the schedule is still one, and belongs in the report.
  if (!pattern && periods_.steady_step() != 0) pattern = {periods_.steady_step(), deadline};
  // Sleeps of one length say nothing of deadlines, however evenly the machine happens to run them.
  if (std::exchange(last_length_, length) == length || !pattern || steered) return;
  const bool confirms =
      pattern->period == candidate_.period && (pattern->origin - candidate_.origin) % candidate_.period == 0;
  confirmations_ = confirms ? confirmations_ + 1 : 0;
  candidate_ = *pattern;
  if (confirmations_ >= kConfirmations) period_ = candidate_.period;
}

}  // namespace cotime::run
