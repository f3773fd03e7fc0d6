#include "sim/scenario/active_events.h"

#include <gmock/gmock.h>

#include "sim/scenario/random.h"
#include "sim/scenario/random_faults.h"
#include "sim/scenario/sample_scenario.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

std::vector<std::size_t> in_force_by_search(const Scenario& scenario, Nanos time) {
  std::vector<std::size_t> found;
  for (std::size_t i = 0; i < scenario.events.size(); ++i) {
    const auto holds = [&](const Span& span) { return span.contains(time); };
    if (std::ranges::any_of(scenario.events[i].occurrences(), holds)) found.push_back(i);
  }
  return found;
}

TEST(ActiveEvents, AgreesWithASearchOfEveryOccurrenceForwardsAndBack) {
  const Scenario scenario = with_random_faults(
      scenario_with("[[event]]\nkind = 'hang'\nprocess = 'host'\nevery = 0.5\nlasts = 0.5\nuntil = 9.2\n"
                    "[[event]]\nkind = 'neighbours'\nns = 1\nevery = 0.7\nlasts = 0.1\n"
                    "[[event]]\nkind = 'save'\nevery = 1\n"));
  ActiveEvents events(scenario, [](const Event&) { return true; });
  Random random(1, {kMachineStream});
  for (Nanos time = 0s; time < 21s; time += 50ms * (static_cast<int>(random.below(6)) - 2)) {
    std::vector<std::size_t> found;
    for (const auto& occurrence : events.at(time)) found.push_back(occurrence.event);
    ASSERT_EQ(found, in_force_by_search(scenario, time)) << time.count();
    ASSERT_TRUE(events.unchanged().contains(time));
  }
}

}  // namespace
}  // namespace cotime::sim
