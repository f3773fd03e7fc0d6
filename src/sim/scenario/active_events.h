// Which of a scenario's events are in force, as time goes by. A step costs only the starts and ends that it
// passes, however many events there are.
#pragma once

#include <functional>
#include <vector>

#include "sim/scenario/scenario.h"

namespace cotime::sim {

// Does not allocate once constructed. The scenario must outlive it.
class ActiveEvents {
 public:
  struct Occurrence {
    std::size_t event = 0;
    Span span;
  };

  ActiveEvents(const Scenario& scenario, const std::function<bool(const Event&)>& select);

  // In the file's order. Going back past a start or an end begins again from second 0.
  [[nodiscard]] const std::vector<Occurrence>& at(Nanos time);

  // No selected event starts or ends inside this span around the last time asked for.
  [[nodiscard]] const Span& unchanged() const { return unchanged_; }

 private:
  struct Edge {
    Nanos at{};
    std::size_t event = 0;
  };

  void cross(std::size_t event, Nanos time);

  const Scenario* scenario_;
  std::vector<std::size_t> selected_;
  std::vector<Edge> edges_;  // A heap of each event's next.
  std::vector<Occurrence> active_;
  Span unchanged_{Nanos::max(), Nanos::max()};
};

}  // namespace cotime::sim
