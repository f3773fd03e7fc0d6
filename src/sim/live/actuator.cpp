#include "sim/live/actuator.h"

#include <algorithm>
#include <system_error>
#include <thread>

#include "sim/live/readers.h"
#include "sim/live/vcpu.h"

namespace cotime::sim {
namespace {

// Against the middle of the narrowest of a few brackets, since any one may be preempted.
void measure_clock_error(cotime_clock* clock, const cotime_reading& woke, Firing& firing) {
  firing.doubt = kUnbounded;
  for (int i = 0; i < 4; ++i) {
    const HostTime before = true_now();
    const cotime_reading reading = cotime_now(clock);
    const Nanos doubt = (true_now() - before) / 2;
    if (doubt >= firing.doubt || reading.disruptions != woke.disruptions ||
        reading.error_ns > Firing::kMaxError.count())
      continue;
    firing.doubt = doubt;
    firing.clock_error = host_time(reading.time_ns) - (before + doubt);
  }
}

class Actuator {
 public:
  Actuator(const Setting& setting, std::size_t guest)
      : setting_(setting), guest_(guest), clock_(open_clock(setting, guest)) {
    const std::int64_t period = setting.scenario.guests[guest].firing_period().count();
    cotime_cycle* cycle = nullptr;
    if (const int failure = cotime_cycle_open(clock_.get(), period, ns(setting.shared.start) % period,
                                              Firing::kTolerance.count(), Firing::kMaxError.count(), &cycle))
      throw std::system_error(-failure, std::generic_category(), "cannot open a cycle");
    cycle_.reset(cycle);
  }

  void run(std::size_t thread) {
    confine_to({setting_.placement.actuator_cores(guest_).at(thread)});
    // As in a plant, if allowed. But not where that would escape the guest's share of the CPU, nor at a rate
    // that might leave a core no time for the rest of the simulation.
    if (!setting_.scenario.has_scheduling_groups() &&
        setting_.scenario.guests[guest_].firing_period() >= std::chrono::milliseconds{1})
      take_real_time_priority();
    const Vcpu vcpu(setting_, guest_, thread);
    while (setting_.shared.now() < setting_.scenario.length) {
      cotime_tick tick{};
      const int outcome = cotime_cycle_wait(cycle_.get(), &tick);
      if (outcome >= 0) fire(thread, static_cast<Firing::Outcome>(outcome), tick);
      cotime_cycle_done(cycle_.get());
    }
  }

 private:
  void fire(std::size_t thread, Firing::Outcome outcome, const cotime_tick& tick) {
    const Nanos returned = setting_.shared.now();
    // Until the clock can first be trusted, an axis is not moving.
    if (outcome != Firing::Outcome::kUntrusted) started_ = true;
    if (!started_) return;
    GuestSharedState& shared = setting_.shared.guest(guest_);
    Firing firing{.deadline = host_time(tick.deadline_ns) - setting_.shared.start,
                  .woke = host_time(tick.woke.time_ns) - setting_.shared.start,
                  .outcome = outcome,
                  .bound = std::min(Nanos{tick.woke.error_ns}, Firing::kMaxError),
                  .returned = returned,
                  .turn = shared.ticks_given++,
                  .overlapped = holders_++ > 0};
    measure_clock_error(clock_.get(), tick.woke, firing);
    shared.firings.at(thread).push(firing);
    --holders_;
  }

  const Setting& setting_;
  std::size_t guest_;
  OpenClock clock_;
  std::unique_ptr<cotime_cycle, decltype(&cotime_cycle_close)> cycle_{nullptr, cotime_cycle_close};
  std::atomic<bool> started_ = false;
  std::atomic<int> holders_ = 0;
};

}  // namespace

void fire_actuator(const Setting& setting, std::size_t guest) {
  Actuator actuator(setting, guest);
  std::vector<std::jthread> threads(setting.scenario.guests[guest].fire_threads);
  for (std::size_t thread = 0; thread < threads.size(); ++thread)
    threads[thread] = std::jthread([&actuator, thread] { actuator.run(thread); });
}

}  // namespace cotime::sim
