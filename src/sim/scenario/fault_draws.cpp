#include "sim/scenario/fault_draws.h"

#include <algorithm>

namespace cotime::sim {

FaultDraws::FaultDraws(const Scenario& scenario, std::size_t guest, std::uint64_t stream,
                       std::span<std::uint64_t> hits)
    : scenario_(&scenario),
      // Neighbours are the cause of their event; everyone suffers it.
      events_(
          scenario,
          [guest](const Event& event) {
            return event.as<Neighbours>() != nullptr ||
                   (event.guests[guest] && (event.as<Stall>() != nullptr || event.as<Delay>() != nullptr ||
                                            event.as<Messages>() != nullptr));
          }),
      hits_(hits),
      random_(scenario.seed, {kFaultStream, guest, stream}) {
  const auto reserve = [&]<class Kind>(std::vector<Active<Kind>>& list) {
    list.reserve(static_cast<std::size_t>(std::ranges::count_if(
        scenario.events, [](const Event& event) { return event.as<Kind>() != nullptr; })));
  };
  reserve(stalls_);
  reserve(delays_);
  reserve(messages_);
  reserve(neighbours_);
}

void FaultDraws::rebuild(Nanos now) {
  // A run takes a moment to stop, and a floor that was true must stay true until then.
  const auto& active = events_.at(std::clamp(now, Nanos{0}, scenario_->length - Nanos{1}));
  const Span& unchanged = events_.unchanged();
  unchanged_ = {std::min(now, unchanged.at),
                unchanged.until >= scenario_->length ? Nanos::max() : unchanged.until};
  const auto collect = [&]<class Kind>(std::vector<Active<Kind>>& list) {
    list.clear();
    for (const auto& [event, span] : active) {
      if (const auto* fault = scenario_->events[event].template as<Kind>())
        list.push_back({*fault, span, &hits_[event]});
    }
  };
  collect(stalls_);
  collect(delays_);
  collect(messages_);
  collect(neighbours_);
}

Nanos FaultDraws::draw_delay(Nanos now, Direction direction, Where where, Path path) {
  double total = 0;
  for (const auto& [delay, span, hits] : delays_) {
    if (delay.direction != direction || delay.where != where || !delay.paths[path]) continue;
    if (!random_.chance(delay.share)) continue;
    total += delay.ns.at(span, now) + (delay.jitter_ns > 0 ? random_.exponential(delay.jitter_ns) : 0);
    ++*hits;
  }
  return Nanos{static_cast<std::int64_t>(total)};
}

Fate FaultDraws::draw_fate() {
  Fate fate;
  for (const auto& [messages, span, hits] : messages_) {
    const Fate drawn{random_.chance(messages.lose), random_.chance(messages.duplicate),
                     random_.chance(messages.reorder)};
    if (drawn.lost || drawn.duplicated || drawn.reordered) ++*hits;
    fate = {fate.lost || drawn.lost, fate.duplicated || drawn.duplicated, fate.reordered || drawn.reordered};
  }
  return fate;
}

std::optional<DrawnStall> FaultDraws::stall(Nanos now, bool in_host) {
  refresh(now);
  std::optional<DrawnStall> drawn;
  for (const auto& [stall, span, hits] : stalls_) {
    if ((stall.scope == Process::kHost) != in_host || !random_.chance(stall.share)) continue;
    if (!drawn) drawn = {.scope = stall.scope, .place = random_.fraction()};
    drawn->scope = std::max(drawn->scope, stall.scope);
    drawn->length += Nanos{static_cast<std::int64_t>(random_.within(stall.ms) * 1e6)};
    ++*hits;
  }
  return drawn;
}

std::optional<DrawnStall> FaultDraws::stall_in_guest(Nanos now) { return stall(now, false); }
std::optional<DrawnStall> FaultDraws::stall_in_host(Nanos now) { return stall(now, true); }

Nanos FaultDraws::ring_backlog(Nanos now) {
  refresh(now);
  double total = 0;
  for (const auto& [neighbours, span, hits] : neighbours_) total += neighbours.ns.at(span, now);
  return Nanos{static_cast<std::int64_t>(total)};
}

}  // namespace cotime::sim
