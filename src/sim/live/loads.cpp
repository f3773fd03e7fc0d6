#include "sim/live/loads.h"

#include <sched.h>
#include <sys/prctl.h>

#include <utility>

#include "sim/live/scheduling_group.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// Spins until it has run for `work`, or until `give_up`.
void spin(const SharedState& shared, Nanos work, Nanos give_up) {
  constexpr Nanos kPreempted = 20us;  // Between two polls of the clock.
  for (Nanos last = shared.now(); work > 0ns && last < give_up;) {
    const Nanos now = shared.now();
    if (const Nanos step = now - std::exchange(last, now); step < kPreempted) work -= step;
  }
}

// The loops of one core share a phase, so that real-time ones always leave it a gap.
void work_in_periods(const SharedState& shared, const Load& load, Nanos until) {
  constexpr int kPhases = 8;
  const auto part = [&](double share) { return std::chrono::round<Nanos>(load.period * share); };
  const Nanos phase = load.period * (3 * ::sched_getcpu() % kPhases) / kPhases;
  for (;;) {
    const Nanos now = shared.now();
    const Nanos next = now + load.period - (now + phase) % load.period;
    if (next >= until) return;
    std::this_thread::sleep_for(next - now);
    spin(shared, part(load.busy), std::min(until, next + part(Load::kMostOfPeriod)));
  }
}

void act_out(const Setting& setting, std::size_t index) {
  SharedState& shared = setting.shared;
  const Event& event = setting.scenario.events[index];
  const Load& load = *event.as<Load>();
  ::prctl(PR_SET_NAME, "cotime-load");
  ::prctl(PR_SET_TIMERSLACK, 1UL);
  if (load.real_time) take_real_time_priority();  // Where that fails, Throttles stands in.
  for (auto span = event.occurrence_from(shared.now()); span;
       span = event.occurrence_from(std::max(span->until, shared.now()))) {
    std::this_thread::sleep_for(span->at - shared.now());
    ++shared.shared_hits.at(index);
    if (load.busy < 1) {
      work_in_periods(shared, load, span->until);
    } else {
      spin(shared, Nanos::max(), span->until);
    }
  }
}

}  // namespace

std::vector<std::jthread> start_guest_loads(const Setting& setting, std::size_t guest) {
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < setting.scenario.events.size(); ++index) {
    const Event& event = setting.scenario.events[index];
    const auto* const load = event.as<Load>();
    if (load == nullptr || load->on_host || !event.guests[guest]) continue;
    for (std::size_t i = 0; i < load->threads; ++i)
      threads.emplace_back([&setting, index] { act_out(setting, index); });
  }
  return threads;
}

std::vector<Child> start_host_loads(const Setting& setting) {
  const std::vector<int>& cores = setting.placement.shared_cores();
  std::vector<Child> loads;
  for (std::size_t index = 0; index < setting.scenario.events.size(); ++index) {
    const auto* const load = setting.scenario.events[index].as<Load>();
    if (load == nullptr || !load->on_host) continue;
    for (std::size_t i = 0; i < load->threads * cores.size(); ++i) {
      loads.push_back(Child::fork("cotime-load", [&] {
        become_group({cores[i % cores.size()]});
        while (setting.shared.begun.rings() == 0) setting.shared.begun.wait(0, 1s);
        act_out(setting, index);
      }));
    }
  }
  return loads;
}

}  // namespace cotime::sim
