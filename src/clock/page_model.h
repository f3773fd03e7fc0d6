// The clock page without its memory or its races, for virtual time and unit tests. It is the writer and its
// readers in one, and goes by the same rules as they do.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "clock/inquest.h"
#include "clock/margin.h"
#include "clock/terms.h"

namespace cotime::clock {

class PageModel {
 public:
  // As cotime_now(). Doubt lasts until the next publication, even if its evidence fades.
  [[nodiscard]] Reading read(const View& view) {
    const Verdict verdict = judge(terms_, view);
    doubted_ = doubted_ || (terms_.is_set() && verdict.disruption != Disruption::kNone);
    return doubted_ ? Reading{verdict.reading.time, kUnbounded, Status::kHoldover} : verdict.reading;
  }

  // As cotime_synced_until(), just after `reading`.
  [[nodiscard]] HostTime synced_until(const Reading& reading) const {
    return reading.status == Status::kSynced ? synced_until_ : HostTime{};
  }

  // As a reading's count.
  [[nodiscard]] std::uint32_t disruptions() const { return terms_.disruptions + faded_ + (doubted_ ? 1 : 0); }

  // The rest are as Writer's.
  [[nodiscard]] Disruption check(const View& view) {
    const Verdict verdict = judge(terms_, view);
    if (verdict.disruption != Disruption::kNone) {
      doubted_ = false;
      replace(disrupted(terms_, view, verdict), verdict.disruption);
    }
    current_ = model_in_force(terms_, view);
    return verdict.disruption;
  }

  [[nodiscard]] const ClockModel& current() const { return current_; }

  [[nodiscard]] RawTime next_switch(RawTime now) const {
    return terms_.is_set() ? std::max(now, current_.slew.anchor) : now;
  }

  // `view` is of the moment of the flip, which may be later than the model's start.
  void publish(const ClockModel& model, const View& view) {
    if (const auto next = continued(terms_, view, model)) replace(*next, Disruption::kNone);
  }

  [[nodiscard]] std::optional<Stretch> take_retracted() { return std::exchange(retracted_, std::nullopt); }

 private:
  void replace(const Terms& next, Disruption cause) {
    const Inquest::Change change{terms_, next, cause, shows_a_loss(next.markers.signal)};
    if (inquest_.is_called_for(change)) inquest_.open(unconfirmed_, 0, terms_);
    if (const auto wrong = inquest_.hear(change).wrong) retracted_ = wrong;
    if (!fall_together(terms_, next)) unconfirmed_ = next;
    if (std::exchange(doubted_, false)) ++faded_;
    terms_ = next;
    current_ = next.model;
    synced_until_ = clock::synced_until(current_);
  }

  Terms terms_;
  Terms unconfirmed_;  // The first that would fall with them.
  Inquest inquest_;
  ClockModel current_;
  HostTime synced_until_{};
  std::optional<Stretch> retracted_;
  bool doubted_ = false;
  std::uint32_t faded_ = 0;
};

}  // namespace cotime::clock
