// The clock page without its memory or its races, for virtual time and unit tests. It is the writer and a
// member in one, and goes by the same rules as they do.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "clock/page/entry.h"
#include "clock/page/prospect.h"

namespace cotime::clock {

class PageModel {
 public:
  // As cotime_now().
  [[nodiscard]] Reading read(const View& view) {
    const Verdict verdict = evaluate(view);
    doubted_ = entry_.terms.is_set() && verdict.disruption != Disruption::kNone;
    Reading reading = verdict.reading;
    const std::uint64_t epoch = entry_.terms.leg_at(view.counter).model.epoch;
    lift(reading, reading.time + lag_behind(trace_of(reading.time, epoch), latest_));
    latest_ = trace_of(reading.time, epoch);
    // Once for each leg, since working it out at every reading slows virtual time by a quarter.
    const std::pair leg{entry_.terms.generation, view.counter < entry_.terms.from};
    if (reading.status == Status::kSynced && std::exchange(promised_in_, leg) != leg)
      synced_until_ = prospect_at(entry_.terms, view.counter).synced_until;
    return reading;
  }

  // As cotime_synced_until(), just after `reading`.
  [[nodiscard]] HostTime synced_until(const Reading& reading) const {
    return reading.status == Status::kSynced ? synced_until_ : HostTime{};
  }

  // As a reading's count.
  [[nodiscard]] std::uint32_t disruptions() const { return entry_.terms.disruptions + (doubted_ ? 1 : 0); }

  // The rest are as Writer's.
  [[nodiscard]] Disruption check(const View& view) {
    const Verdict verdict = evaluate(view);
    if (verdict.disruption != Disruption::kNone) {
      commit(disrupted(entry_, view, verdict));
    } else {
      current_ = model_in_force(entry_.terms, view, verdict);
    }
    return verdict.disruption;
  }

  [[nodiscard]] const ClockModel& current() const { return current_; }

  [[nodiscard]] RawTime next_switch(RawTime now) const {
    return entry_.terms.is_set() ? std::max(now, entry_.terms.from) : now;
  }

  // `view` is of the moment of the offer, which may be later than the model's start.
  void publish(const ClockModel& model, const View& view) {
    const Verdict verdict = evaluate(view);
    if (verdict.disruption != Disruption::kNone) return;
    if (const auto next = continued(entry_, view, verdict, model)) commit(*next);
  }

  [[nodiscard]] std::optional<Stretch> take_retracted() { return std::exchange(retracted_, std::nullopt); }

 private:
  Verdict evaluate(const View& view) {
    const Verdict verdict = judge(entry_.terms, ceiling_, view);
    if (entry_.terms.is_set()) ceiling_ = cover_for(entry_.terms, verdict);
    return verdict;
  }

  void commit(const Entry& next) {
    entry_ = next;
    ceiling_ = cover_under(next.terms, ceiling_);
    current_ = next.terms.next.model;
    if (next.found_wrong) retracted_ = next.found_wrong;
    doubted_ = false;
  }

  Entry entry_;
  Cover ceiling_;
  std::uint64_t latest_ = 0;
  ClockModel current_;
  HostTime synced_until_{};
  std::pair<std::uint64_t, bool> promised_in_;  // The leg that synced_until_ is of.
  std::optional<Stretch> retracted_;
  bool doubted_ = false;
};

}  // namespace cotime::clock
