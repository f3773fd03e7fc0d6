#include "sim/scenario/active_events.h"

#include <algorithm>

namespace cotime::sim {

ActiveEvents::ActiveEvents(const Scenario& scenario, const std::function<bool(const Event&)>& select)
    : scenario_(&scenario) {
  for (std::size_t i = 0; i < scenario.events.size(); ++i) {
    if (select(scenario.events[i])) selected_.push_back(i);
  }
  edges_.reserve(selected_.size());
  active_.reserve(selected_.size());
}

const std::vector<ActiveEvents::Occurrence>& ActiveEvents::at(Nanos time) {
  if (time < unchanged_.at) {
    edges_.clear();
    active_.clear();
    unchanged_.at = Nanos::min();
    for (const std::size_t event : selected_) edges_.push_back({Nanos::min(), event});
  }
  while (!edges_.empty() && edges_.front().at <= time) {
    std::ranges::pop_heap(edges_, std::greater{}, &Edge::at);
    const std::size_t event = edges_.back().event;
    edges_.pop_back();
    cross(event, time);
  }
  unchanged_.until = edges_.empty() ? Nanos::max() : edges_.front().at;
  return active_;
}

void ActiveEvents::cross(std::size_t event, Nanos time) {
  unchanged_.at = time;
  auto place = std::ranges::lower_bound(active_, event, {}, &Occurrence::event);
  if (place != active_.end() && place->event == event) place = active_.erase(place);
  const auto span = scenario_->events[event].occurrence_from(time);
  if (!span) return;
  if (span->contains(time)) active_.insert(place, {event, *span});
  edges_.push_back({span->contains(time) ? span->until : std::max(span->at, time + Nanos{1}), event});
  std::ranges::push_heap(edges_, std::greater{}, &Edge::at);
}

}  // namespace cotime::sim
