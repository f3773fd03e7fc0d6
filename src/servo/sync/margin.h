// The holdover margin is how long SYNCED would last with no more help.
//
// The bound is the distance to the interval's far edge, so the margin is longest in the middle. But the
// estimate may rightly lie near one edge. A SYNCED model has both: it starts on the estimate, and makes for
// the middle just fast enough to be there when the interval grows too wide. So the margin depends on the
// proof alone, more evidence can only lengthen it, and it holds even if the agent dies.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/page/clock_model.h"
#include "servo/sync/evidence.h"

namespace cotime::sync {

class Margin {
 public:
  // `proved` is what `evidence` proves when the next model starts. Both must outlive this.
  // The margin is longest at the middle of the proved frequencies, and shorter at any other `frequency`.
  Margin(const Evidence& evidence, const Proved& proved, std::uint64_t epoch, double frequency);

  [[nodiscard]] Nanos length() const { return end_ - proved_.at; }

  // Whether a wide envelope keeps the margin below `length` on this path, with evidence of that `age`.
  [[nodiscard]] bool is_capped_below(Nanos length, Nanos age) const {
    return evidence_.has_wide_envelope() && room() < evidence_.least_growth(age) * real(length);
  }

  // How far the bound of the interval's middle is below the SYNCED limit, in nanoseconds. Negative if the
  // interval is too wide.
  [[nodiscard]] double room() const { return real(kSyncedLimit) - proved_.offset.width() / 2; }

  // The nearest offset to `wanted` that a clock at `clock` can be sent to without losing SYNCED.
  [[nodiscard]] double within_reach(double wanted, double clock) const;

  // A SYNCED model from `current` to `offset`, that lasts at least as long as `current` if that was
  // `promised`. Empty if there is none.
  [[nodiscard]] std::optional<clock::ClockModel> synced_model(double offset, const clock::ClockModel& current,
                                                              bool promised) const;

  // At a stated rate, the bound of `current` can be narrower than the proof, whose far edge may then be too
  // far from the `clock` for any new model. This one uses both, to come nearer. It lasts no longer than
  // `current`.
  [[nodiscard]] std::optional<clock::ClockModel> step_to_the_middle(const clock::ClockModel& current,
                                                                    double clock) const;

 private:
  const Evidence& evidence_;
  const Proved& proved_;
  std::uint64_t epoch_;
  double frequency_;
  RawTime end_;
};

}  // namespace cotime::sync
