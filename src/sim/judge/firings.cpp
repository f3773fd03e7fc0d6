// Actuators: never early, never twice, in order, and a missed deadline is reported, by the clock and in
// truth.
//
//   true lateness = (woke - deadline) - clock_error = scheduler delay - clock error
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using Outcome = Firing::Outcome;

Nanos delay_of(const Firing& firing) { return firing.woke - firing.deadline; }

// A wait that spanned a pause says nothing about the scheduler.
bool is_measurable(const CheckContext& context, const Firing& firing) {
  return firing.outcome != Outcome::kUntrusted && firing.doubt != kUnbounded &&
         (firing.outcome == Outcome::kOnTime ||
          !context.timeline.hindered(Cause::kPause, {firing.deadline, firing.woke}));
}

std::string_view fault_in(const Firing& firing, Nanos last_deadline) {
  if (delay_of(firing) < Nanos{0}) return "fired early";
  if (firing.deadline == last_deadline) return "fired twice for one deadline";
  if (firing.deadline < last_deadline) return "fired out of order";
  if (firing.overlapped) return "fired while another thread held a tick";
  if ((firing.outcome == Outcome::kOnTime) != (delay_of(firing) <= Firing::kTolerance))
    return "was told wrongly whether it was late";
  if (firing.returned < firing.deadline - firing.bound) return "fired before the deadline had truly come";
  if (abs(firing.clock_error) - Firing::kMaxError > firing.doubt)
    return "was told to trust a clock that was off by more than it allowed";
  return {};
}

// For each deadline, when each guest that was owed the tick truly fired. kUnbounded if it missed it.
using Volleys = std::map<Nanos, std::vector<Nanos>>;

// Ticks are owed from one trusted firing to the next, unless the guest was paused or off in between.
void add_owed_ticks(const CheckContext& context, Volleys& volleys) {
  const Nanos period = context.setup().firing_period();
  const SpanSet stopped = context.timeline.of({Cause::kBoot, Cause::kRogue, Cause::kPause});
  const std::vector<Firing>& firings = context.evidence().firings;
  for (std::size_t i = 1; i < firings.size(); ++i) {
    const Firing& last = firings[i - 1];
    const Firing& firing = firings[i];
    if (last.outcome == Outcome::kUntrusted || firing.outcome == Outcome::kUntrusted ||
        stopped.touches({last.returned, firing.returned}))
      continue;
    const Nanos until = std::min(firing.deadline, context.scenario.length);
    for (Nanos missed = std::max(last.deadline, Nanos{0}) + period; missed < until; missed += period)
      volleys[missed].push_back(kUnbounded);
    volleys[firing.deadline].push_back(firing.returned);
  }
}

struct Extent {
  Nanos least = Nanos::max();
  Nanos most = Nanos::min();

  void add(Nanos value) { *this = {std::min(least, value), std::max(most, value)}; }
  [[nodiscard]] Nanos width() const { return most - least; }
};

}  // namespace

void judge_firings(const CheckContext& context) {
  Histogram delay;
  Histogram lateness;
  Nanos last_deadline = Nanos::min();
  std::map<std::string_view, std::pair<Nanos, std::uint64_t>> faults;
  for (const Firing& firing : context.evidence().firings) {
    ++context.findings().firings.at(static_cast<std::size_t>(firing.outcome));
    if (firing.outcome == Outcome::kUntrusted) continue;
    context.checked(Promise::kFiring);
    const std::string_view fault = fault_in(firing, last_deadline);
    if (!fault.empty() && !context.timeline.hindered(Cause::kRogue, {firing.deadline, firing.woke}))
      ++faults.try_emplace(fault, firing.deadline, 0).first->second.second;
    last_deadline = firing.deadline;
    if (!is_measurable(context, firing)) continue;
    delay.add(delay_of(firing));
    lateness.add(delay_of(firing) - firing.clock_error);
  }
  for (const auto& [fault, first_and_count] : faults)
    context.breach(Promise::kFiring, first_and_count.first, fmt::format("an actuator {}", fault),
                   first_and_count.second);
  context.findings().scheduler_delay = delay.quantiles();
  context.findings().lateness = lateness.quantiles();
}

FiringPairs firing_pairs_of(const std::vector<CheckContext>& contexts, std::size_t threads) {
  std::map<Nanos, Volleys> by_period;
  for (const CheckContext& context : contexts) {
    if (context.setup().fires_per_s > 0 && context.setup().fire_threads == threads)
      add_owed_ticks(context, by_period[context.setup().firing_period()]);
  }
  FiringPairs pairs;
  for (auto& [period, volleys] : by_period) {
    for (auto& [deadline, times] : volleys) {
      std::ranges::sort(times);
      for (auto time = times.begin(); time != times.end(); ++time) {
        const auto earlier = static_cast<std::uint64_t>(time - times.begin());
        pairs.ticks += earlier;
        pairs.apart +=
            *time == kUnbounded
                ? earlier
                : static_cast<std::uint64_t>(
                      std::lower_bound(times.begin(), time, *time - FiringPairs::kApart) - times.begin());
      }
    }
  }
  return pairs;
}

std::vector<Skew> skews_of(const std::vector<CheckContext>& contexts) {
  struct Volley {
    std::size_t guests = 0;
    Extent total;
    Extent clock;
    Extent scheduler;
  };
  std::map<Nanos, Volley> volleys;
  for (const CheckContext& context : contexts) {
    for (const Firing& firing : context.evidence().firings) {
      if (!is_measurable(context, firing)) continue;
      Volley& volley = volleys[firing.deadline];
      ++volley.guests;
      volley.total.add(delay_of(firing) - firing.clock_error);
      volley.clock.add(firing.clock_error);
      volley.scheduler.add(delay_of(firing));
    }
  }
  std::vector<Skew> skews;
  for (const auto& [deadline, volley] : volleys) {
    if (volley.guests > 1)
      skews.push_back({deadline, volley.total.width(), volley.clock.width(), volley.scheduler.width()});
  }
  return skews;
}

}  // namespace cotime::sim
