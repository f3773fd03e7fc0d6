// The looks at a guest whose log has yet to be read, which its watch takes once there is one.
#pragma once

#include <deque>
#include <vector>

#include "monitor/incident_watch.h"

namespace cotime::monitor {

struct Look {
  decltype(&IncidentWatch::observe) way = nullptr;
  Condition condition;
  HostMoment now;

  [[nodiscard]] std::vector<Incident> show_to(IncidentWatch& watch) const {
    return (watch.*way)(condition, now);
  }
};

// Of looks that show nothing new, only the last in a row is held.
class HeldLooks {
 public:
  // Returns what it shows to a watch that knows no log.
  std::vector<Incident> add(const Look& look);
  [[nodiscard]] const std::deque<Look>& all() const { return looks_; }

 private:
  IncidentWatch trial_;
  std::deque<Look> looks_;
  bool last_was_news_ = true;
};

}  // namespace cotime::monitor
