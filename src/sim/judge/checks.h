// The parts of the final pass. Each adds its findings to the verdict. Private to this folder.
#pragma once

#include "sim/judge/provable.h"
#include "sim/judge/timeline.h"
#include "sim/judge/verdict.h"

namespace cotime::sim {

// One guest before the judge.
struct CheckContext {
  const Scenario& scenario;
  const Evidence& all;
  std::size_t guest;
  Timeline timeline;
  Verdict& verdict;

  [[nodiscard]] const GuestEvidence& evidence() const { return all.guests.at(guest); }
  [[nodiscard]] const GuestSetup& setup() const { return scenario.guests.at(guest); }
  [[nodiscard]] GuestVerdict& findings() const { return verdict.guests.at(guest); }

  void checked(Promise promise, std::uint64_t count = 1) const {
    verdict.checked.at(static_cast<std::size_t>(promise)) += count;
  }
  void breach(Promise promise, Nanos at, std::string what, std::uint64_t count = 1) const {
    verdict.breaches.push_back({promise, guest, at, count, std::move(what)});
  }
};

// The stretches in which any of the guest's readers was outside SYNCED, in order.
[[nodiscard]] std::vector<Gap> gaps_of(const CheckContext& context);

// The longest that the agent leaves between rounds.
[[nodiscard]] Nanos period_of(const GuestSetup& setup);
// From when an exchange was long overdue, whatever the cause, until the next one.
[[nodiscard]] SpanSet silences_of(const CheckContext& context);

void judge_readings(const CheckContext& context);
void judge_availability(const CheckContext& context);
void judge_dropouts(const CheckContext& context, const std::vector<Gap>& gaps, const Provable& provable);
void judge_round_rate(const CheckContext& context);
void judge_calibration(const CheckContext& context);
void judge_firings(const CheckContext& context);
void judge_translations(const CheckContext& context);

void judge_calibration_owners(const Evidence& evidence, Verdict& verdict);
void judge_round_spread(const Scenario& scenario, const Evidence& evidence, Verdict& verdict);
[[nodiscard]] std::vector<Skew> skews_of(const std::vector<CheckContext>& contexts);
[[nodiscard]] FiringPairs firing_pairs_of(const std::vector<CheckContext>& contexts, std::size_t threads);

}  // namespace cotime::sim
