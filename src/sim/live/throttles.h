// Acts out, by SIGSTOP and SIGCONT, what a scheduler does only for the privileged: quotas, and real-time
// loads where that priority is not allowed. It makes the drawn gaps too.
#pragma once

#include <optional>
#include <vector>

#include "sim/live/machines.h"
#include "sim/scenario/gap_draws.h"

namespace cotime::sim {

class Throttles {
 public:
  Throttles(const Setting& setting, Machines& machines, Evidence& evidence);

  // Does what is due, and returns when it next has something to do.
  [[nodiscard]] Nanos act();

  // Lets everything run.
  void finish();

 private:
  // One event's hold on one machine.
  struct Throttle {
    std::size_t event = 0;
    Process process = Process::kHost;
    std::size_t guest = 0;
    std::optional<GapDraws> draws;  // Empty for a quota.
    std::optional<Span> span;       // The gap that is on or comes next, or the quota's period.
    Nanos paid{};                   // Of the machine's CPU time, what earlier periods have covered.
    Nanos due{};
    bool withholding = false;
  };

  void add(std::size_t index, Process process, const std::optional<Gaps>& gaps);
  void follow_gaps(Throttle& throttle, Nanos now);
  void follow_quota(Throttle& throttle, Nanos now);
  void withhold(Throttle& throttle, bool withholding);

  const Setting& setting_;
  Machines& machines_;
  Evidence& evidence_;
  std::vector<Throttle> throttles_;
};

}  // namespace cotime::sim
