// Decides which of a loop's several sleeps in a period is its tick, so that it is the same one in every guest
// and after every new start. See journal/which-sleep-is-the-tick.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "library/run/period_detector.h"

namespace cotime::run {

class TickChooser {
 public:
  using Pattern = PeriodDetector::Pattern;

  // Call it for each of the thread's sleeps. `length` is 0 unless the deadline was inferred from it.
  void add(std::int64_t deadline, std::int64_t length);

  // The `proposed` pattern, with the right deadline for its origin. Empty if that has yet to be seen.
  [[nodiscard]] std::optional<Pattern> choose(const Schedule& schedule, Pattern proposed);

  // Whether a loop with several sleeps has just made no call for one of its deadlines, which had passed.
  [[nodiscard]] bool has_left_out_a_sleep(std::int64_t now) const;

  // Whether the loop has a relative sleep between its ticks, and not one of a fixed length.
  [[nodiscard]] bool has_inferred_pulse() const;

 private:
  struct Sleep {
    std::int64_t deadline;
    std::int64_t length;
  };

  [[nodiscard]] std::span<const Sleep> known() const { return std::span(sleeps_).first(known_); }
  [[nodiscard]] std::span<const Sleep> last_period() const;
  [[nodiscard]] bool has_deadline(std::int64_t time) const;
  [[nodiscard]] bool has_own_length(const Sleep& sleep) const;
  [[nodiscard]] bool in_step(std::int64_t one, std::int64_t other) const;
  [[nodiscard]] std::optional<std::int64_t> after_longest_gap(std::int64_t origin) const;
  [[nodiscard]] std::optional<std::int64_t> as_before() const;
  void note_shape(bool has_run_twice);

  std::array<Sleep, 4 * PeriodDetector::kMostSleepsInPeriod> sleeps_{};  // The last comes first.
  std::size_t known_ = 0;

  std::int64_t period_ = 0;  // From tick to tick, or 0 before the first choice.
  std::int64_t tick_ = 0;    // The last, or the thread's first deadline.
  Pattern anchor_{};  // Its shortest period, and its first deadline or the tick of its last new start at that
                      // period.
  std::size_t sleeps_since_tick_ = 0;
  // How long after a tick the loop's other deadlines come, as far as they repeat. The rest are 0.
  std::array<std::int64_t, PeriodDetector::kMostSleepsInPeriod - 1> shape_{};
  std::int64_t first_step_ =
      0;  // From the thread's first deadline to its second, until a shape has repeated.
  std::size_t refusals_ = 0;
  bool has_chosen_ = false;  // For that period.
};

}  // namespace cotime::run
