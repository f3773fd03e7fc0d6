// Recognizes a loop that steers its own deadlines in order to follow another clock, as an EtherCAT master
// follows its drives. Such a loop cannot keep the schedule's phase as well, and a step of the program's clock
// would knock it out of its own. See journal/steered-loops.md.
//
// It shows by its *corrections*: a deadline comes nearly, but not exactly, one period after an earlier one. A
// loop that begins again from a reading of the clock may do that too, and is not steered.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "library/run/ledger.h"
#include "library/run/period_detector.h"

namespace cotime::run {

// Whether `span` is within what a servo may add to `period` or take from it.
[[nodiscard]] bool is_about(const Schedule& schedule, std::int64_t span, std::int64_t period);

// The same, but false if the two are equal.
[[nodiscard]] inline bool is_corrected(const Schedule& schedule, std::int64_t span, std::int64_t period) {
  return span != period && is_about(schedule, span, period);
}

// Whether `deadline` is whole periods after a `reading` of the clock, or after that reading cut to
// microseconds.
[[nodiscard]] bool counts_from_reading(std::int64_t deadline, std::int64_t reading, std::int64_t period);

// Puts such a loop in the report, and ends all steps of the run's clock. A timer may go without a call for
// long, so by default that is for good. See Ledger::steered_until.
void note_steered_loop(Ledger& ledger, std::int64_t period, std::int64_t until = INT64_MAX);

// Recognizes a thread that works out what is left of its period from one reading of the clock, and then
// sleeps for that long from a second one, as Python's time.sleep(due - time.monotonic()) does. Its deadlines
// waver like a servo's, but only by the time between the two readings.
class RemainderDetector {
 public:
  // Call it once for each new deadline, with the thread's last two readings. True once that is certain.
  [[nodiscard]] bool add(std::int64_t deadline, std::int64_t first_reading, std::int64_t second_reading);

 private:
  std::int64_t gap_ = 0;  // Between the readings.
  std::int64_t due_ = 0;  // The deadline less that gap.
  std::int64_t period_ = 0;
  int explained_ = 0;  // How many waverings in a row the gap accounts for.
};

// For one thread's absolute sleeps.
class SteeringDetector {
 public:
  using Pattern = PeriodDetector::Pattern;

  // Call it once for each new deadline, with the thread's last `reading` of the clock. `present` is as for
  // PeriodDetector::change(), and `proposed` is what that has returned. Gives the loop's period if it is
  // steered.
  [[nodiscard]] std::optional<std::int64_t> judge(const Schedule& schedule, std::int64_t deadline,
                                                  std::int64_t reading, Pattern present,
                                                  std::optional<Pattern> proposed);

 private:
  struct Sleep {
    std::int64_t deadline;
    std::int64_t reading;
    bool is_tick;  // Of the loop that the thread had then.
  };

  [[nodiscard]] const Sleep* period_before(const Schedule& schedule, const Sleep& sleep,
                                           std::int64_t period) const;
  [[nodiscard]] const Sleep* corrected_from(const Schedule& schedule, const Sleep& sleep,
                                            std::int64_t period) const;
  [[nodiscard]] bool repeats_relative_sleep(const Sleep& sleep) const;
  [[nodiscard]] bool has_left_its_tick(const Schedule& schedule, Pattern present) const;
  [[nodiscard]] bool began_with_correction(const Schedule& schedule, Pattern proposed) const;
  [[nodiscard]] bool count_wavering(const Schedule& schedule);

  // Four periods of the most sleeps that a loop may have. The last comes first.
  std::array<Sleep, 4 * PeriodDetector::kMostSleepsInPeriod> sleeps_{};
  std::size_t known_ = 0;

  // A series of sleeps that are all about `rough_period_` after an earlier one, and how often that span has
  // changed.
  std::int64_t rough_period_ = 0;
  std::int64_t last_span_ = 0;
  std::size_t changes_ = 0;
};

}  // namespace cotime::run
