// Ways of waiting compete at firing two guests on one schedule.
//
// A guest is two threads, each on a core of its own, with a handle of its own on one clock. So all of the
// skew is the machine's and the wait's. Contenders take turns of 100 ms, each at a random phase against the
// kernel's tick.
#pragma once

#include <cotime.h>

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "application.h"

namespace cotime::bench {

// One guest's part in one turn. Only the thread that has a tick may fire.
struct Turn {
  cotime_clock* clock;
  cotime_cycle* cycle;
  std::int64_t period_ns;
  std::int64_t first_ns;  // The ticks before this one are not counted.
  std::vector<std::int64_t> lateness;
  std::int64_t fired_ns = 0;
  int faults = 0;  // Ticks that came twice, early or out of order.

  // A cold action, timed by a call that no wait has kept warm. False once the turn is over.
  bool fire(std::int64_t deadline_ns);

  // For a wait that takes a deadline. Like a cycle, it skips to the newest tick that is due.
  template <class Wait>
  void follow(Wait wait) {
    std::int64_t deadline = newest() + period_ns;
    for (wait(deadline); fire(deadline); wait(deadline)) deadline = std::max(deadline + period_ns, newest());
  }

  [[nodiscard]] std::int64_t now() const { return cotime_now(clock).time_ns; }

 private:
  [[nodiscard]] std::int64_t newest() const {
    const std::int64_t time = now();
    return time - ((time - first_ns) % period_ns + period_ns) % period_ns;
  }
};

struct Contender {
  std::string name;
  std::function<void(Turn&)> first;
  std::function<void(Turn&)> second;  // On the guest's other core; may be empty.
};

enum class Load {
  kQuiet,
  kStalls,  // Each core is taken for 2 to 8 ms at a time, 1% of the time.
  kBusy     // An endless loop of normal priority on each core.
};

struct Trial {
  std::string name;
  std::int64_t period_ns;
  bool real_time;
  Load load;
};

// Each four cores hold a pair of guests, and the pairs' figures are pooled. With only two or three,
// contenders of two threads are left out. Null if the trial needs a real-time priority that this process may
// not have.
[[nodiscard]] nlohmann::ordered_json compete(const Trial& trial, std::vector<Contender> contenders,
                                             std::span<const int> cores, double seconds);

}  // namespace cotime::bench
