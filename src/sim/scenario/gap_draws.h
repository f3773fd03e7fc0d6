// The spells in which an event keeps one machine from running. Live runs and virtual time both ask here.
#pragma once

#include <optional>

#include "sim/scenario/random.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

class GapDraws {
 public:
  // `event` gives the occurrences, and must outlive this. `guest` is empty for the daemon.
  GapDraws(const Scenario& scenario, const Event& event, const Gaps& gaps, std::optional<std::size_t> guest,
           std::size_t vcpu = 0);

  // In time order. Empty after the last.
  [[nodiscard]] std::optional<Span> next();

 private:
  [[nodiscard]] Nanos draw_length();

  const Event* event_;
  Gaps gaps_;
  Random random_;
  Nanos from_{};
};

// Virtual time has no scheduler. So there a load or a quota is gaps too. All of them, for a guest or the
// daemon.
[[nodiscard]] std::vector<Span> virtual_gaps(const Scenario& scenario, const Event& event,
                                             std::optional<std::size_t> guest);

}  // namespace cotime::sim
