// How a thread's absolute sleeps are known for a loop: the steps between their deadlines repeat.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "run/ledger.h"

namespace cotime::run {

class Rhythm {
 public:
  struct Beat {
    std::int64_t period;
    std::int64_t origin;  // The deadline that is to fall on a tick.
  };

  // False if it is the same sleep again, as after a signal.
  bool note(std::int64_t deadline);

  // Whether an earlier deadline lies `span` before the last.
  [[nodiscard]] bool repeats_after(std::int64_t span) const;

  // Call it once for each new deadline. Gives the beat that the thread has taken up in place of `present`,
  // whose period is 0 if there is none, and whose origin is its last tick.
  [[nodiscard]] std::optional<Beat> change(const Schedule& schedule, Beat present, std::int64_t now);

  // Between two deadlines. The last step has the age 0.
  [[nodiscard]] std::int64_t step(std::size_t age) const { return deadlines_[age] - deadlines_[age + 1]; }

  // A step that has repeated too often for chance, or 0.
  [[nodiscard]] std::int64_t steady_step() const;

 private:
  static constexpr std::size_t kMostSleepsInPeriod = 8;

  [[nodiscard]] std::optional<Beat> shortest_beat() const;
  [[nodiscard]] bool has_lasted(Beat beat, const Schedule& schedule, Beat present);
  [[nodiscard]] std::optional<Beat> slowing(const Schedule& schedule, Beat present, std::int64_t now);

  std::array<std::int64_t, kMostSleepsInPeriod + 2> deadlines_{};  // The last comes first.
  std::size_t known_ = 0;
  std::int64_t equal_steps_ = 0;
  std::int64_t last_period_ = 0;  // Of the last beat with unequal steps,
  std::int64_t equal_beats_ = 0;  // and how many deadlines have kept to it since.
  std::int64_t round_ =
      0;  // The last of the longest run of deadlines that are the schedule's period apart, or 0.
  std::int64_t first_origin_ = 0;  // Of the last beat with unequal steps, when it began.
  std::int64_t skips_by_choice_ = 0;
};

}  // namespace cotime::run
