// Keeps the report's total of time outside SYNCED. No I/O and no clock.
//
// That total only rises, and the counter by which it is measured may jump. So a long gap between two rounds
// is added only after an exchange has shown that so much of the host's time really passed.
#pragma once

#include <optional>

#include "clock/page/clock_model.h"
#include "protocol/records/guest_report.h"

namespace cotime::guest {

class OutsideTime {
 public:
  // The host's time at one round, by that round's exchange.
  struct Fix {
    std::uint64_t epoch = 0;
    HostTime time{};
  };

  explicit OutsideTime(std::optional<Fix> last) : last_(last) {}

  [[nodiscard]] const std::optional<Fix>& last_fix() const { return last_; }

  // The most time that can have passed since the last fix. Unbounded if the two cannot be compared.
  [[nodiscard]] Nanos most_passed(const std::optional<Fix>& now) const;

  // `outside` is the part of a round's `gap` that lay outside SYNCED. `now` is empty if it had no answer.
  void book(records::GuestReport& report, Nanos outside, Nanos gap, const std::optional<Fix>& now);

  // Carries the last fix from timescale `from` to `epoch`, whose times are later by `step`.
  void follow_timescale(std::uint64_t from, std::uint64_t epoch, Nanos step);

 private:
  std::optional<Fix> last_;
};

}  // namespace cotime::guest
