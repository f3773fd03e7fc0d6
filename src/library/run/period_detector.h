// Finds a thread's period in the deadlines of its absolute sleeps. A *step* is the distance between two
// successive deadlines. A loop with one sleep in each period has equal steps. One with several, such as a
// pulse's start and end, has unequal steps that repeat, or else one deadline that repeats after the
// schedule's period.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "library/run/ledger.h"

namespace cotime::run {

class PeriodDetector {
 public:
  static constexpr std::size_t kMostSleepsInPeriod = 8;

  struct Pattern {
    std::int64_t period;
    std::int64_t origin;  // The deadline that is to fall on a tick.

    [[nodiscard]] bool has_tick_at(std::int64_t deadline) const {
      return period != 0 && (deadline - origin) % period == 0;
    }
    // Whether it lies in the one period that follows the origin.
    [[nodiscard]] bool has_in_period(std::int64_t deadline) const {
      return deadline > origin && deadline - origin <= period;
    }
  };

  // False if it is the last deadline again, as when a sleep is repeated after a signal.
  bool add(std::int64_t deadline);

  // Whether an earlier deadline lies exactly `span` before the last.
  [[nodiscard]] bool repeats_after(std::int64_t span) const;

  // Call it once for each new deadline. Gives the pattern that the thread has taken up in place of `present`,
  // if it has. The period of `present` is 0 if the thread has no loop, and its origin is the loop's last
  // tick.
  [[nodiscard]] std::optional<Pattern> change(const Schedule& schedule, Pattern present, std::int64_t now);

  // The last step has the age 0.
  [[nodiscard]] std::int64_t step(std::size_t age) const { return deadlines_[age] - deadlines_[age + 1]; }

  // A step that has repeated too often for chance, or 0.
  [[nodiscard]] std::int64_t steady_step() const;

 private:
  [[nodiscard]] bool has_equal_steps() const { return equal_steps_ > 1; }
  [[nodiscard]] Pattern scheduled_series(const Schedule& schedule) const {
    return {schedule.period, series_end_};
  }

  [[nodiscard]] Pattern with_old_tick(Pattern candidate, Pattern present) const;
  bool follow_scheduled_series(const Schedule& schedule);
  [[nodiscard]] bool has_sped_up(Pattern present) const;
  [[nodiscard]] std::optional<Pattern> slower_pattern(const Schedule& schedule, Pattern present,
                                                      std::int64_t now);
  [[nodiscard]] std::optional<Pattern> shortest_pattern() const;
  void note_uneven(Pattern candidate);
  [[nodiscard]] bool is_uneven_confirmed(const Schedule& schedule, Pattern present) const;

  std::array<std::int64_t, kMostSleepsInPeriod + 2> deadlines_{};  // The last comes first.
  std::size_t known_ = 0;
  std::int64_t equal_steps_ = 0;      // How many of the last steps are equal.
  std::int64_t skips_by_choice_ = 0;  // How often in a row it has skipped a deadline that it could have met.

  // The last of the oldest unbroken series of deadlines that are the schedule's period apart, or 0.
  std::int64_t series_end_ = 0;

  // The last candidate with unequal steps, and how many deadlines in a row have kept to its period.
  Pattern uneven_{};
  std::int64_t uneven_repeats_ = 0;
};

}  // namespace cotime::run
