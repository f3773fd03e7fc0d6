// Proves where the offset and the frequency lie. It assumes only that no message arrives before it is sent,
// and that the oscillator keeps to its envelope. Nothing learned or stored enters here.
//
// Two intervals for the offset, a span T apart, confine the mean frequency between them. The envelope then
// confines the frequency at every later moment:
//
//   |frequency(later) - mean frequency| <= step + ramp x (T / 2 + time since)
//
// The step counts once, however late the moment. So all such limits age alike, and only the best is kept.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "servo/sync/offset.h"
#include "servo/sync/settings.h"

namespace cotime::sync {

class Proof {
 public:
  struct Limit {
    RawTime at{};
    double offset = 0;
  };

  // The tightest limit on each side, of some run of exchanges.
  struct PastSample {
    Limit low;
    Limit high;

    void absorb(const PastSample& other, double frequency);
  };

  // Forgets all evidence, and takes on these assumptions.
  void restart(const Envelope& envelope, double steering_limit_ppm);

  // Starts from what an earlier proof had found, and from the limits of its last round. With no frequency
  // proved yet, those are much tighter than `offset`, which has aged until the round's end.
  void inherit(RawTime at, const Interval& offset, const Interval& frequency,
               const std::optional<PastSample>& round = {});

  // Changes the assumptions for evidence that is still to come.
  void assume(const Envelope& envelope, double steering_limit_ppm);

  // What the bracket alone says of the offset when its reply came. Empty if no oscillator could explain it.
  [[nodiscard]] Interval alone(const Bracket& bracket) const;

  // Takes the first evidence.
  void begin(const Bracket& bracket);

  // These two require evidence, and return false on a contradiction, after which the proof must be restarted.
  [[nodiscard]] bool add(const Bracket& bracket);
  [[nodiscard]] bool end_round();

  [[nodiscard]] bool has_evidence() const { return has_evidence_; }
  [[nodiscard]] const Proved& latest() const { return proved_; }
  [[nodiscard]] const std::optional<PastSample>& open_round() const { return round_; }

  // Requires evidence, and a time no earlier than latest().at.
  [[nodiscard]] Proved at(RawTime time) const { return aged(proved_, time); }
  [[nodiscard]] Proved aged(const Proved& proved, RawTime time) const;

  // About the least rate at which a bound grows under these assumptions, on this path, with evidence of that
  // age.
  [[nodiscard]] double least_growth(Nanos age) const;

 private:
  static constexpr std::size_t kPastSamples = 32;

  void note(const Bracket& bracket);
  void leave_past_sample(const PastSample& sample);

  double max_frequency_ = 0;
  double step_ = 0;
  double widest_spacing_ = 0;
  bool has_evidence_ = false;
  Proved proved_;
  std::optional<PastSample> round_;
  RawTime first_past_sample_{};
  RawTime last_past_sample_{};
  std::size_t past_samples_left_ = 0;  // Ever, since the restart; the array holds the newest.
  std::array<PastSample, kPastSamples> past_samples_{};
};

}  // namespace cotime::sync
