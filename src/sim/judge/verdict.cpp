#include "sim/judge/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "sim/judge/checks.h"

namespace cotime::sim {

std::string spoken(Nanos span) {
  if (span == kUnbounded) return "unbounded";
  const auto count = static_cast<double>(span.count());
  if (std::abs(count) < 1e4) return fmt::format("{} ns", span.count());
  if (std::abs(count) < 1e6) return fmt::format("{:.1f} us", count / 1e3);
  if (std::abs(count) < 1e9) return fmt::format("{:.1f} ms", count / 1e6);
  return fmt::format("{:.2f} s", count / 1e9);
}

std::vector<std::string_view> Verdict::known_bugs() const {
  std::vector<std::string_view> names;
  for (const KnownBug& bug : kKnownBugs) {
    if (std::ranges::any_of(guests, bug.shows)) names.push_back(bug.name);
  }
  return names;
}

Verdict judge(const Scenario& scenario, const Evidence& evidence) {
  Verdict verdict{.guests = std::vector<GuestVerdict>(evidence.guests.size()), .failures = evidence.failures};
  std::vector<CheckContext> contexts;
  contexts.reserve(evidence.guests.size());
  for (std::size_t guest = 0; guest < evidence.guests.size(); ++guest)
    contexts.push_back({scenario, evidence, guest, Timeline(scenario, evidence, guest), verdict});
  for (const CheckContext& context : contexts) {
    judge_readings(context);
    judge_availability(context);
    judge_round_rate(context);
    judge_calibration(context);
    judge_firings(context);
    judge_translations(context);
  }
  judge_calibration_owners(evidence, verdict);
  judge_round_spread(scenario, evidence, verdict);
  verdict.skews = skews_of(contexts);
  for (std::size_t i = 0; i < kMaxFireThreads; ++i)
    verdict.firing_pairs.at(i) = firing_pairs_of(contexts, i + 1);
  std::ranges::stable_sort(verdict.breaches, {}, &Breach::at);
  return verdict;
}

}  // namespace cotime::sim
