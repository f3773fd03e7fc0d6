// The clock page without its memory or its races, for virtual time and unit tests. It is the writer and a
// member in one, and goes by the same rules as they do.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "clock/page/entry.h"
#include "clock/page/margin.h"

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
    synced_until_ = clock::synced_until(current_);
    if (next.found_wrong) retracted_ = next.found_wrong;
    doubted_ = false;
  }

  Entry entry_;
  Cover ceiling_;
  std::uint64_t latest_ = 0;
  ClockModel current_;
  HostTime synced_until_{};
  std::optional<Stretch> retracted_;
  bool doubted_ = false;
};

}  // namespace cotime::clock
