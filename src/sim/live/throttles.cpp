#include "sim/live/throttles.h"

#include <algorithm>
#include <utility>

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// The kernel hands out a quota in slices of this length.
constexpr Nanos kQuotaSlice = 5ms;
// The kernel would stop a group within about a slice. More than this comes from the simulator's own lateness,
// or is time that the machine's hypervisor stole, so the group does not pay for it.
constexpr Nanos kMostOverdrawn = 4 * kQuotaSlice;
// Signals cannot keep up with a shorter period.
constexpr Nanos kLeastPeriod = 20ms;

}  // namespace

Throttles::Throttles(const Setting& setting, Machines& machines, Evidence& evidence)
    : setting_(setting), machines_(machines), evidence_(evidence) {
  for (std::size_t index = 0; index < setting.scenario.events.size(); ++index) {
    const Event& event = setting.scenario.events[index];
    if (const auto* const gaps = event.as<Gaps>(); gaps != nullptr && event.takes_cpu())
      add(index, gaps->process, *gaps);
    if (const auto* const quota = event.as<Quota>()) add(index, quota->process, std::nullopt);
    const auto* const load = event.as<Load>();
    if (load == nullptr || !load->real_time || setting.placement.facts().real_time) continue;
    // The daemon can move away from one guest's loop, but not from a loop on every core.
    const double ms = 1000 * in_seconds(std::max(load->period, kLeastPeriod)) * load->busy;
    const Gaps gaps{.ms = {0.9 * ms, 1.1 * ms}, .share = load->busy};
    add(index, Process::kAgent, gaps);
    if (load->on_host) add(index, Process::kHost, gaps);
  }
}

void Throttles::add(std::size_t index, Process process, const std::optional<Gaps>& gaps) {
  const Event& event = setting_.scenario.events[index];
  const bool host = process == Process::kHost;
  for (std::size_t guest = 0; guest < (host ? 1 : machines_.guests.size()); ++guest) {
    if (!event.guests[guest]) continue;
    Throttle& throttle = throttles_.emplace_back(index, process, guest);
    if (!gaps) continue;
    throttle.draws.emplace(setting_.scenario, event, *gaps, host ? std::nullopt : std::optional{guest});
    throttle.span = throttle.draws->next();
  }
}

Nanos Throttles::act() {
  const Nanos now = setting_.shared.now();
  Nanos next = Nanos::max();
  for (Throttle& throttle : throttles_) {
    if (throttle.due <= now) throttle.draws ? follow_gaps(throttle, now) : follow_quota(throttle, now);
    next = std::min(next, throttle.due);
  }
  return next;
}

void Throttles::finish() {
  for (Throttle& throttle : throttles_) withhold(throttle, false);
}

// If this process is late itself, gaps may be lost, but no two run into one.
void Throttles::follow_gaps(Throttle& throttle, Nanos now) {
  const bool ends = throttle.withholding;
  while (throttle.span && (throttle.span->until <= now || (ends && throttle.span->at <= now)))
    throttle.span = throttle.draws.value().next();
  withhold(throttle, throttle.span && throttle.span->contains(now));
  throttle.due = Nanos::max();
  if (throttle.span) throttle.due = throttle.withholding ? throttle.span->until : throttle.span->at;
}

// As in the kernel, what a group overdraws comes out of its next period, and what it leaves is lost.
void Throttles::follow_quota(Throttle& throttle, Nanos now) {
  const Event& event = setting_.scenario.events[throttle.event];
  const auto occurrence = event.occurrence_from(now);
  if (!occurrence || !occurrence->contains(now)) {
    withhold(throttle, false);
    throttle.span.reset();
    throttle.due = occurrence ? occurrence->at : Nanos::max();
    return;
  }
  const Quota& quota = *event.as<Quota>();
  const auto allowed = std::chrono::round<Nanos>(quota.period * quota.share);
  const Nanos used = throttle.process == Process::kHost ? machines_.host.cpu_time()
                                                        : machines_.guests[throttle.guest].machine.cpu_time();
  if (!throttle.span || throttle.span->until <= now) {
    throttle.paid = throttle.span ? std::clamp(throttle.paid + allowed, used - kMostOverdrawn, used) : used;
    throttle.span = {now, std::min(now + quota.period, occurrence->until)};
  }
  withhold(throttle, used - throttle.paid >= allowed);
  throttle.due =
      throttle.withholding ? throttle.span->until : std::min(now + kQuotaSlice, throttle.span->until);
}

void Throttles::withhold(Throttle& throttle, bool withholding) {
  const bool before = std::exchange(throttle.withholding, withholding);
  // A stop is repeated. A loop that was only just starting would miss it, and keep its group over quota for
  // good.
  if (!before && !withholding) return;
  const int change = int{withholding} - int{before};
  if (change > 0) ++evidence_.hits[throttle.event];
  if (throttle.process == Process::kHost) {
    machines_.host.withhold_cpu(change);
  } else {
    machines_.guests[throttle.guest].machine.withhold_cpu(throttle.process, change);
  }
}

}  // namespace cotime::sim
