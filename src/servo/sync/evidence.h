// All that the exchanges have shown since the last disruption, and the assumptions that it rests on.
//
// One proof allows for an oscillator of the guest's own. Where a shared one is vouched for, a second proof
// with no envelope at all is in force: its evidence never ages, and its frequency narrows as 1/T. The first
// still bounds the clock once the second has gone unchecked for too long.
//
// The host may also state a shared oscillator's frequency. That is a claim, which enters neither proof. It
// only narrows the frequency that the second one gives out, once that has come near it, and to miss it is a
// contradiction.
//
// It is a plain value, which an agent leaves in the clock page for its successor. That may be of another
// release, so the members, and theirs in turn, are a format: see agent/evidence_keeper.cpp.
#pragma once

#include <cstdint>
#include <optional>
#include <type_traits>

#include "clock/page/clock_model.h"
#include "protocol/ptp/sample.h"
#include "protocol/records/sync_report.h"
#include "servo/sync/assumptions.h"
#include "servo/sync/line_fit.h"
#include "servo/sync/proof.h"

namespace cotime::sync {

class Evidence {
 public:
  struct Reception {
    std::optional<ptp::Discard> discard;
    Bracket bracket;  // Unless it was discarded.
  };

  explicit Evidence(const Settings& settings = {});

  // Takes over from an earlier agent: all of `kept` if it has these settings, and otherwise only which
  // assumptions have failed.
  void resume(const Evidence* kept, FailureRecord& failures);

  // These two hold for the evidence that is still to come.
  void assume_steering(double limit_ppm);
  void assume_shared(bool vouched);

  // This holds until the next restart, beside any earlier statement, since a model may rest on that.
  void assume_stated(const Interval& frequency);

  // Forgets the exchanges, but not which assumptions have failed.
  void restart();

  // After a contradiction, these two count it and start afresh. `asymmetry` is the estimate of the path's.
  Reception add(const ptp::Sample& sample);
  void end_round(double asymmetry, double steered_ppm = 0);

  // Whether the sample fits what is proved, or misses it by less than a jump of the counter that matters
  // would.
  [[nodiscard]] bool is_near(const ptp::Sample& sample) const;

  // Whether the sample comes after the last one, and fits what is proved. add() may yet find that it does not
  // fit another that was only judged by this.
  [[nodiscard]] bool fits(const ptp::Sample& sample) const;

  // A model is about to start at this time.
  void check_order(RawTime time);

  // On a shared oscillator, a SYNCED model whose bound misses what is proved at this time is a contradiction.
  // The model must be no older than the exchanges.
  void check_model(const clock::ClockModel& model, RawTime time);

  [[nodiscard]] bool empty() const { return !own_.has_evidence(); }
  [[nodiscard]] bool shared() const;
  [[nodiscard]] bool uses_stated_rate() const;
  [[nodiscard]] bool has_wide_envelope() const;  // Wider than the default, with the reference's steering.
  [[nodiscard]] std::uint64_t contradictions() const { return contradictions_; }
  [[nodiscard]] const Assumptions& assumptions() const { return assumptions_; }
  [[nodiscard]] double steering_limit_ppm() const { return steering_limit_ppm_; }
  void describe(records::SyncReport& report) const;

  // The rest require evidence.
  [[nodiscard]] Nanos origin() const { return origin_; }  // See servo/sync/offset.h.
  [[nodiscard]] double offset_of(HostTime host, RawTime raw) const {
    return static_cast<double>(Int128{ns(host)} - ns(raw) - origin_.count());
  }
  [[nodiscard]] RawTime since() const { return since_; }
  [[nodiscard]] Proved latest() const;
  [[nodiscard]] Proved at(RawTime time) const;
  [[nodiscard]] double least_growth(Nanos age) const { return in_force().least_growth(age); }

  // What the exchanges alone prove of the frequency.
  [[nodiscard]] const Interval& measured_frequency() const { return in_force().latest().frequency; }

  // The part of that which the host has stated, if it has. It may not bound the clock yet, but may steer it.
  [[nodiscard]] std::optional<Interval> stated_frequency() const;

  // On a shared oscillator, the line through all rounds.
  [[nodiscard]] std::optional<StateEstimate> line_at(RawTime time) const;

  // The fit that gives that line, or null. It proves nothing, so the estimator may take rounds out of it.
  [[nodiscard]] LineFit* fit() { return line_at(since_) ? &fit_ : nullptr; }

  void forget_fit() { fit_ = {}; }

  // A model whose target follows `aim` from `proved.at`, with all that is proved about it.
  [[nodiscard]] clock::ClockModel model_along(const StateEstimate& aim, const Proved& proved,
                                              std::uint64_t epoch) const;

 private:
  [[nodiscard]] bool on_line() const { return shared() && line_.has_evidence(); }
  [[nodiscard]] bool has_statement() const { return shared() && stated_ != kAnyFrequency; }
  [[nodiscard]] bool line_holds() const { return !has_statement() || stated_frequency().has_value(); }
  [[nodiscard]] double room_for_a_wrong_rate() const;  // What the exchanges leave of it.
  [[nodiscard]] Nanos time_of_trust() const;           // In the line, after its last exchange.
  [[nodiscard]] const Proof& in_force() const { return on_line() ? line_ : own_; }
  [[nodiscard]] Bracket bracket_of(const ptp::Sample& sample) const;
  void begin(const Bracket& bracket);
  [[nodiscard]] bool prove(const Bracket& bracket);
  void narrow_round(const Bracket& bracket);
  void contradict();
  void give_up();

  Assumptions assumptions_;
  OscillatorSetting setting_;
  Nanos max_unchecked_;
  double steering_limit_ppm_ = 0;
  bool vouched_ = false;
  std::uint64_t contradictions_ = 0;

  Nanos origin_{};
  RawTime since_{};
  RawTime last_round_{};
  Proof own_;
  Proof line_;
  LineFit fit_;
  RawTime round_at_{};
  Interval stated_ = kAnyFrequency;  // A successor asks the host again, since 0.7.0 does not keep this.
  std::optional<Interval> round_;    // The offset at `round_at_`, by this round's exchanges alone.
};
static_assert(std::is_trivially_copyable_v<Evidence>);

}  // namespace cotime::sync
