#include "clock/page/bound_checker.h"

#include <algorithm>

namespace cotime::clock {
namespace {

bool has_exchange_since(const ClockModel& earlier, const ClockModel& later) {
  return later.checked_at != RawTime::min() && later.checked_at != earlier.checked_at;
}

// Whether what refutes `later` also refutes the leg just before it, as no exchange has confirmed that.
bool fall_together(const Leg& earlier, const Leg& later) {
  return later.model.checked_at != RawTime::min() &&
         (earlier.model.checked_at == later.model.checked_at ||
          (later.model.inconclusive != 0 && earlier.is_bounded() &&
           earlier.model.contradictions == later.model.contradictions));
}

BoundEffect effect_in(const BoundChecker::TermsChange& change) {
  const BoundEffect effect =
      effect_of(change.cause, change.before.markers.signal, change.next.markers.signal);
  return change.cause == Disruption::kAlarm && change.region_lost ? BoundEffect::kUnknowable : effect;
}

bool raises_a_question(const BoundChecker::TermsChange& change) {
  const Leg& before = change.before.next;
  const Leg& next = change.next.next;
  if (!before.is_bounded()) return false;
  if (effect_in(change) == BoundEffect::kHarmless) return change.cause == Disruption::kMarker;
  return next.model.contradictions > before.model.contradictions || next.model.withdraws != 0 ||
         !next.is_bounded();
}

// The first generation that the exchange behind the next model leaves unconfirmed, where `so_far` was.
// Readers go on with the one in force until the next is published, however long the agent is held up.
std::uint64_t first_unconfirmed(const Terms& before, const Terms& next, std::uint64_t so_far) {
  const RawTime exchange = next.next.model.checked_at;
  if (exchange == RawTime::min() || !before.next.is_bounded()) return next.generation;
  return exchange >= before.published_at ? before.generation : so_far;
}

RawTime by_its_scale(const Question& question, RawTime now) {
  return rescaled(now, question.our_scale, question.its_scale);
}

}  // namespace

BoundEffect effect_of(Disruption cause, records::Signal before, records::Signal now) {
  if (cause == Disruption::kNone) return BoundEffect::kNone;
  // A new region counts its alarms from zero.
  if (cause == Disruption::kMarker) {
    const bool found = now.findings() != 0 && now.findings() != before.findings();
    const bool blinded = now.blind() && now.alarms() != before.alarms();
    const bool alarmed = before.present() && !shows_a_loss(now) && (found || blinded);
    return alarmed ? BoundEffect::kUnknowable : BoundEffect::kHarmless;
  }
  if (cause != Disruption::kAlarm) return BoundEffect::kRefuted;
  if (shows_a_loss(now)) return BoundEffect::kUnknowable;
  if (now.alarms() == before.alarms() || now.findings() != before.findings()) return BoundEffect::kRefuted;
  return now.blind() ? BoundEffect::kOpen : BoundEffect::kHarmless;
}

void Retractions::add(std::uint64_t first, std::uint64_t last) {
  if (first > runs_[0].end) {
    if (runs_.back().end != 0) runs_[runs_.size() - 2].first = runs_.back().first;
    std::ranges::rotate(runs_, runs_.end() - 1);
    runs_[0].first = first;
  }
  runs_[0] = {std::min(first, runs_[0].first), last + 1};
}

bool Retractions::include(std::uint64_t generation) const {
  return std::ranges::any_of(runs_, [&](Run run) { return run.first <= generation && generation < run.end; });
}

BoundChecker::Finding BoundChecker::check(const TermsChange& change) {
  const Leg& before = change.before.next;
  const Leg& next = change.next.next;
  const bool raises = raises_a_question(change);
  const bool upset = change.cause != Disruption::kNone || change.region_lost ||
                     next.model.contradictions > before.model.contradictions;
  const bool was_open = open_;
  // What goes wrong on this page says nothing of the lost one's readings.
  if (question_.inherited && (raises || upset)) open_ = false;
  if (!open_ && raises) {
    open_ = true;
    const bool drifted = next.model.drifted != 0 && next.model.contradictions > before.model.contradictions;
    if (was_open || !drifted) question_ = unconfirmed();
    question_.last = before;
  }
  if (!fall_together(before, next)) {
    const ClockModel& model = next.model;
    unconfirmed_ = first_unconfirmed(change.before, change.next, unconfirmed_);
    unconfirmed_from_ =
        aim_at(model, model.checked_at == RawTime::min() ? model.slew.anchor : model.checked_at);
  }
  const bool settles = was_open || open_ || next.model.loose == 0 || question_.since == 0;
  const Finding finding = open_ ? decide(change) : Finding{};
  if (settles && !open_) question_ = unconfirmed();
  return finding;
}

Question BoundChecker::unconfirmed() const {
  return {{}, unconfirmed_, {unconfirmed_from_, unconfirmed_from_}};
}

std::optional<Question> BoundChecker::question_to_save(const Terms& terms, std::uint64_t scale) const {
  if (awaits_the_daemon() || (!open_ && !terms.next.is_bounded())) return std::nullopt;
  Question question = open_ ? question_ : Question{terms.next, unconfirmed_, {unconfirmed_from_}};
  if (question.inherited) return question;
  question.its_scale = scale;
  if (terms.next.is_bounded()) question.stretch.until = HostTime::max();
  return question;
}

void BoundChecker::inherit(Question question, std::uint64_t scale, RawTime now) {
  question.inherited = open_ = true;
  question.our_scale = scale;
  const HostTime reached = held_time(question.last.model, by_its_scale(question, now));
  question.stretch.until = std::max(question.stretch.from, std::min(question.stretch.until, reached));
  question_ = question;
}

BoundChecker::Finding BoundChecker::decide(const TermsChange& change) {
  if (awaits_the_daemon()) return decide_by_the_daemon(change);
  const Leg& before = change.before.next;
  const Leg& next = change.next.next;
  if (Stretch& stretch = question_.stretch; before.is_bounded() && !question_.inherited)
    stretch.until = std::max(stretch.from, held_time(before.model, change.next.published_at));
  if (next.model.contradictions > before.model.contradictions) return refute();
  // A failed read left the bounds to the next exchange, which cannot judge them after a marker.
  const bool unjudged =
      change.cause == Disruption::kMarker && !before.is_bounded() && change.before.markers.signal.blind();
  const BoundEffect effect = unjudged ? BoundEffect::kUnknowable : effect_in(change);
  if (effect == BoundEffect::kHarmless && change.cause == Disruption::kMarker) {
    leave_to_the_daemon();
  } else if (effect == BoundEffect::kHarmless || change.cause == Disruption::kMarker) {
    open_ = false;
  }
  if (effect == BoundEffect::kHarmless || effect == BoundEffect::kOpen) return {};
  if (effect == BoundEffect::kRefuted && before.is_bounded()) return refute();
  if (effect != BoundEffect::kNone) return {question_.since, std::nullopt};

  // Another timescale says nothing of that bound, unless the reference may have stepped.
  if (question_.last.steady == 1 && change.served != 0 && change.served != question_.last.timescale)
    return {refute().takes_back_from, std::nullopt};
  // An exchange leaves the clock running free only if it is far ahead, or on a timescale that has ended.
  if (next.model.free_running && has_exchange_since(before.model, next.model)) return refute();
  return fits(next) ? Finding{} : refute();
}

// A guest that has moved is answered by a daemon that knows nothing of the old reference. That must do,
// unless the old one can be set, and so may have stepped. Timescale 0 stands for any.
void BoundChecker::leave_to_the_daemon() {
  Leg& last = question_.last;
  last.model = unbounded(last.model);
  if (last.steady == 1) last.timescale = 0;
}

// Nobody knows whether an alarm's cause came before the marker, so no stretch is called wrong.
BoundChecker::Finding BoundChecker::decide_by_the_daemon(const TermsChange& change) {
  const Leg& last = question_.last;
  const Leg& next = change.next.next;
  const bool answered = next.is_bounded() || has_exchange_since(change.before.next.model, next.model);
  const bool moved = answered && last.timescale != 0 && change.served != last.timescale;
  // A lost region may have taken an alarm along, but hardly one about a reference that cannot be set.
  const bool lost = change.region_lost || shows_a_loss(change.before.markers.signal);
  const bool alarmed = effect_in(change) > BoundEffect::kHarmless && !(lost && last.steady == 1);
  open_ = !answered && !alarmed;
  return moved || alarmed ? Finding{question_.since, std::nullopt} : Finding{};
}

bool BoundChecker::fits(const Leg& next) {
  const ClockModel& old = question_.last.model;
  const ClockModel proved = next.proved();
  if (proved.bound.initial == kUnbounded) return true;
  const RawTime now = proved.slew.anchor;
  const RawTime then = by_its_scale(question_, now);
  if (next.timescale != question_.last.timescale || then < old.target.anchor) return false;
  const Nanos old_bound = bound_at(old, then);
  const Nanos new_bound = bound_at(proved, now);
  if (std::chrono::abs(aim_at(old, then) - aim_at(proved, now)) - old_bound > new_bound) return false;
  // A bound that is much wider would fit an error too.
  open_ = !has_exchange_since(old, proved) || proved.inconclusive != 0 ||
          new_bound - kSyncedLimit / 2 > old_bound;
  return true;
}

BoundChecker::Finding BoundChecker::refute() {
  open_ = false;
  return {question_.inherited ? std::nullopt : std::optional{question_.since}, question_.stretch};
}

}  // namespace cotime::clock
