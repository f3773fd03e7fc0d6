#include "clock/inquest.h"

#include <algorithm>

namespace cotime::clock {
namespace {

bool has_exchange_since(const ClockModel& earlier, const ClockModel& later) {
  return later.checked_at != RawTime::min() && later.checked_at != earlier.checked_at;
}

}  // namespace

bool fall_together(const Terms& earlier, const Terms& later) {
  return later.model.checked_at != RawTime::min() &&
         (earlier.model.checked_at == later.model.checked_at ||
          (later.model.inconclusive != 0 && earlier.is_bounded() &&
           earlier.model.contradictions == later.model.contradictions));
}

bool Inquest::is_called_for(const Change& change) const {
  const ClockModel& next = change.next.model;
  // Whatever came after a marker was never given a bound.
  if (!change.before.is_bounded() || change.cause == Disruption::kMarker) return false;
  // The page's own bounds come before a lost one's.
  if (open_ && !inherited_) return false;
  return next.contradictions > change.before.model.contradictions || next.withdraws != 0 ||
         !change.next.is_bounded();
}

void Inquest::open(const Terms& first, std::uint64_t generation, const Terms& last) {
  const ClockModel& model = first.model;
  const HostTime from =
      aim_at(model, model.checked_at == RawTime::min() ? model.slew.anchor : model.checked_at);
  *this = {};
  model_ = last.model;
  timescale_ = last.timescale;
  since_ = generation;
  stretch_ = {from, from};
  open_ = true;
}

void Inquest::inherit(const Terms& last, std::uint64_t lost_scale, std::uint64_t new_scale) {
  if (!open_ && last.is_bounded()) open(last, 0, last);
  if (!open_) return;
  pages_scale_ = new_scale;
  if (inherited_) return;
  inherited_ = true;
  still_shown_ = last.is_bounded();
  markers_ = last.markers;
  models_scale_ = lost_scale;
}

Inquest::Finding Inquest::hear(const Change& change) {
  if (!open_) return {};
  if (inherited_) return hear_inherited(change);
  const auto& [before, next, cause, region_lost] = change;
  if (before.is_bounded())
    stretch_.until = std::max(stretch_.from, held_time(before.model, next.published_at));
  if (next.model.contradictions > before.model.contradictions) return convict();
  if (cause == Disruption::kMarker) {
    // The counter may rightly have jumped, so no later bound says anything of this one.
    open_ = false;
    return {};
  }
  if (cause != Disruption::kNone) {
    if (before.is_bounded() && !(cause == Disruption::kAlarm && region_lost)) return convict();
    // A marker or an alarm may have been lost with the region, so stamps cannot wait for the answer.
    return {since_, std::nullopt};
  }

  // An exchange leaves the clock running free only if it is far ahead, or on a timescale that has ended.
  if (next.model.free_running && has_exchange_since(before.model, next.model)) return convict();
  return fits(next) ? Finding{} : convict();
}

// The lost page's stamps have no bound to take back.
Inquest::Finding Inquest::hear_inherited(const Change& change) {
  const Terms& next = change.next;
  const bool elsewhere = proved_by(next).bound.initial != kUnbounded && next.timescale != timescale_;
  if (change.cause != Disruption::kNone || next.markers != markers_ || elsewhere) open_ = false;
  if (!open_ || fits(next)) return {};
  if (still_shown_)
    stretch_.until = std::max(stretch_.from, held_time(model_, on_models_scale(next.published_at)));
  return {std::nullopt, convict().wrong};
}

bool Inquest::fits(const Terms& next) {
  const ClockModel proved = proved_by(next);
  if (proved.bound.initial == kUnbounded) return true;
  const RawTime now = proved.slew.anchor;
  const RawTime models_now = on_models_scale(now);
  if (next.timescale != timescale_ || models_now < model_.target.anchor) return false;
  const Nanos old_bound = bound_at(model_, models_now);
  const Nanos new_bound = bound_at(proved, now);
  // Each scale rounds the ticks down, and so does the change from one to the other.
  const Nanos rounding{models_scale_ == pages_scale_ ? 0 : 3};
  const Nanos gap = std::chrono::abs(aim_at(model_, models_now) - aim_at(proved, now));
  if (gap - rounding - old_bound > new_bound) return false;
  // A bound that is much wider would fit an error too.
  open_ = !has_exchange_since(model_, proved) || proved.inconclusive != 0 ||
          new_bound - kSyncedLimit / 2 > old_bound;
  return true;
}

RawTime Inquest::on_models_scale(RawTime counter) const {
  if (models_scale_ == pages_scale_) return counter;
  return raw_time(static_cast<std::int64_t>(Int128{ns(counter)} * models_scale_ / pages_scale_));
}

Inquest::Finding Inquest::convict() {
  open_ = false;
  return {since_, stretch_};
}

}  // namespace cotime::clock
