#include "agent/housekeeping_pacer.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "common/base/kernel_clocks.h"
#include "common/platform/placement.h"
#include "common/platform/scheduling.h"
#include "common/rescue/pulse.h"

namespace cotime::guest {
namespace {

// A piece is up to twenty system calls, on cold caches.
constexpr Nanos kRoomForAPiece{300'000};
// The rescuer then has no cause to step in.
constexpr Nanos kLongestWaitForAGap = rescue::Pulse::kUsualSlack / 2;
// Beside a controller that never sleeps, so that no cycle of 1 kHz or more bears two pieces.
constexpr Nanos kBetweenInterruptions = std::chrono::milliseconds{1};

}  // namespace

Countdown::Countdown(Nanos length) : end_(read_clock(CLOCK_MONOTONIC) + length) {}

Nanos Countdown::left() const { return std::max(end_ - read_clock(CLOCK_MONOTONIC), Nanos::zero()); }

void HousekeepingPacer::begin_spell(const clock::CycleTable& table, RawTime now, bool urgent) {
  const std::scoped_lock lock{mutex_};
  began_monotonic_ = read_clock(CLOCK_MONOTONIC);
  began_ = now;
  urgent_ = urgent;
  slack_ = {table, now};
  outranks_controllers_ = platform::own_priority() > 1;
  for (const auto& [thread, cpus] : moved_) platform::keep_thread_on(thread, cpus);
  allowed_ = slack_.cycles().empty() ? std::vector<int>{} : platform::cores_of(0);
}

void HousekeepingPacer::wait_for_gap(bool within_spell) {
  std::unique_lock lock{mutex_};
  if (within_spell && urgent_) return;
  const Nanos passed = read_clock(CLOCK_MONOTONIC) - began_monotonic_;
  const RawTime now = began_ + passed;
  const Nanos reach = kLongestWaitForAGap - (within_spell ? passed : Nanos::zero());
  const auto start = slack_.start_for(::sched_getcpu(), now, kRoomForAPiece, reach);
  const bool interrupts = !start || (within_spell && outranks_controllers_);
  lock.unlock();
  platform::sleep_for(interrupts ? std::min(kBetweenInterruptions, reach) : *start - now);
}

void HousekeepingPacer::await_slack() { wait_for_gap(true); }

void HousekeepingPacer::leave_cycles() {
  std::unique_lock lock{mutex_};
  std::vector<int> free = allowed_;
  for (const clock::SleepPattern& cycle : slack_.cycles()) std::erase(free, cycle.cpu);
  if (free.empty() || free.size() == allowed_.size()) return;
  moved_[::gettid()] = allowed_;
  lock.unlock();  // The move ends only when the thread runs there.
  platform::keep_thread_on(0, free);
}

void HousekeepingPacer::do_disk_work(const std::function<void()>& work) {
  wait_for_gap(false);
  leave_cycles();
  const std::unique_ptr<HousekeepingPacer, void (*)(HousekeepingPacer*)> move{
      this, [](HousekeepingPacer* self) { self->end_move(); }};
  work();
  wait_for_gap(false);  // For the thread's own end, or its way back to sleep.
}

void HousekeepingPacer::end_move() {
  const std::scoped_lock lock{mutex_};
  if (moved_.empty()) return;
  if (const auto move = moved_.extract(::gettid())) platform::keep_thread_on(0, move.mapped());
}

}  // namespace cotime::guest
