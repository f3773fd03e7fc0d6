// No herd: a guest does not hurry, and the guests do not bunch up after a shared fault.
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kWindow = 100ms;
constexpr double kDefaultRate = 128;
constexpr Nanos kSpreadSpan = 1s;
constexpr Nanos kHeels = 500us;
constexpr std::size_t kLeastRounds = 256;
constexpr std::size_t kLeastHerd = 8;

std::span<const Nanos> starts_in(const GuestEvidence& guest, const Span& span) {
  return {std::ranges::lower_bound(guest.round_starts, span.at),
          std::ranges::lower_bound(guest.round_starts, span.until)};
}

// How many rounds start on the heels of each round, over how many would if they were spread at random.
// Even phases give less than 1; 24 guests in step give 6.
std::optional<double> crowding(const Evidence& evidence, const Span& span) {
  std::vector<Nanos> starts;
  for (const GuestEvidence& guest : evidence.guests)
    std::ranges::copy(starts_in(guest, span), std::back_inserter(starts));
  if (starts.size() < kLeastRounds) return std::nullopt;
  std::ranges::sort(starts);
  double followers = 0;
  for (auto start = starts.begin(); start != starts.end(); ++start)
    followers += static_cast<double>(std::lower_bound(start, starts.end(), *start + kHeels) - start - 1);
  const auto count = static_cast<double>(starts.size());
  return followers / count / (count * in_seconds(kHeels) / in_seconds(span.length()));
}

double rounds_per_s(const Evidence& evidence, const Span& span) {
  std::size_t count = 0;
  for (const GuestEvidence& guest : evidence.guests) count += starts_in(guest, span).size();
  return static_cast<double>(count) / in_seconds(span.length());
}

// The median over the seconds before `until`.
double resting_crowding(const Evidence& evidence, Nanos until) {
  std::vector<double> each;
  for (Nanos at = 0ns; at + kSpreadSpan <= until; at += kSpreadSpan) {
    if (const auto found = crowding(evidence, {at, at + kSpreadSpan})) each.push_back(*found);
  }
  std::ranges::sort(each);
  return each.empty() ? 0 : each[each.size() / 2];
}

// Whether most rounds start at the phase that their guest had before. Such guests are spread as they were.
// Their crowding still rises if they slow down, since fewer rounds would then meet at random.
bool kept_their_places(const Scenario& scenario, const Evidence& evidence, const Span& before,
                       const Span& after) {
  double kept = 0;
  double guests = 0;
  for (std::size_t guest = 0; guest < evidence.guests.size(); ++guest) {
    Nanos period = scenario.guests.at(guest).agent_settings().period;
    while (period > sync::kDefaultPeriod) period /= 2;
    const auto earlier = starts_in(evidence.guests[guest], before);
    const auto later = starts_in(evidence.guests[guest], after);
    if (earlier.empty() || later.empty()) continue;
    ++guests;
    for (const Nanos start : later) {
      const auto same = std::ranges::count_if(
          earlier, [&](Nanos old) { return (start - old + kHeels / 2) % period < kHeels; });
      kept += static_cast<double>(same) / static_cast<double>(earlier.size() * later.size());
    }
  }
  return kept > guests / 2;
}

// The outages and pauses that enough guests come out of together.
std::vector<Span> shared_faults(const Scenario& scenario, const Evidence& evidence) {
  std::vector<Span> spans;
  for (const LandedFault& fault : evidence.faults) {
    const Event& event = scenario.events.at(fault.event);
    const bool interrupts = event.as<Pause>() != nullptr || event.as<Kill>() != nullptr ||
                            event.as<Hang>() != nullptr || event.as<PowerLoss>() != nullptr;
    if (interrupts && event.guests.count() >= kLeastHerd) spans.push_back(fault.span);
  }
  return joined(spans, kWindow);
}

}  // namespace

void judge_round_rate(const Hearing& hearing) {
  const std::vector<Nanos>& starts = hearing.evidence().round_starts;
  const double usual = std::max(hearing.setup().sync_hz, kDefaultRate) * in_seconds(kWindow);
  const auto allowed = static_cast<std::size_t>(4 * usual) + 8;
  hearing.checked(Promise::kHerd, starts.size());
  for (std::size_t i = allowed; i < starts.size(); ++i) {
    const Span span{starts[i - allowed], starts[i]};
    if (span.length() >= kWindow || hearing.timeline.hindered(Cause::kRogue, span)) continue;
    hearing.breach(Promise::kHerd, span.at, fmt::format("more than {} rounds began within 100 ms", allowed));
    return;
  }
}

void judge_round_spread(const Scenario& scenario, const Evidence& evidence, Verdict& verdict) {
  const std::vector<Span> faults = shared_faults(scenario, evidence);
  for (std::size_t i = 0; i < faults.size(); ++i) {
    const Span& fault = faults[i];
    const Nanos calm_from = i > 0 ? faults[i - 1].until + kWindow : 0ns;
    const Nanos calm_until = i + 1 < faults.size() ? faults[i + 1].at : scenario.length;
    const Span before{std::max(fault.at - kSpreadSpan, calm_from), fault.at};
    const Span after{fault.until + kWindow, std::min(fault.until + kWindow + kSpreadSpan, calm_until)};
    if (before.length() < kWindow || after.length() < kWindow) continue;
    const auto usual = crowding(evidence, before);
    const auto now = crowding(evidence, after);
    if (!usual || !now || *now <= 2 * std::max(*usual, 1.0)) continue;
    // Fewer rounds in bunches of the same size are more crowded by that measure, and no herd.
    if (*now * rounds_per_s(evidence, after) <= 2 * *usual * rounds_per_s(evidence, before)) continue;
    // Guests that add rounds fill the gaps between the others', so the second before may be the odd one.
    if (*now <= 2 * resting_crowding(evidence, fault.at)) continue;
    if (kept_their_places(scenario, evidence, before, after)) continue;
    verdict.breaches.push_back(
        {.promise = Promise::kHerd,
         .at = after.at,
         .what = fmt::format("the guests' rounds bunched up: crowding rose from {:.1f} to {:.1f}", *usual,
                             *now)});
  }
}

}  // namespace cotime::sim
