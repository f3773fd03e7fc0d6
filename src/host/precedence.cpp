#include "host/precedence.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "platform/placement.h"
#include "platform/scheduling.h"

namespace cotime::host {
namespace {

// The longest that a responder runs while a controller waits. It has room for a look and a few exchanges.
constexpr Nanos kLongestHold{15'000};

// What a controller loses besides, to the timer's interrupt and two switches, on a host that is
// itself a VM.
constexpr Nanos kSwitches{25'000};

// A responder sleeps this many times as long as it may have held a controller up, which so loses 5% at most.
constexpr int kRestPerHold = 19;

// Shorter than a quarter of the rest that follows it, so that even four responders on one core leave it
// some time.
constexpr Nanos kLongestTurn{180'000};

constexpr int kLeastPriority = 1;

}  // namespace

void Precedence::raise(HostTime now, Nanos time) {
  raised_at_ = now;
  raised_for_ = time;
}

void Precedence::begin_turn(HostTime now) { turn_began_ = gave_way_ = now; }

// The reference may step either way, which only ends a turn early.
bool Precedence::goes_on(HostTime now) {
  if (priority_ == 0) return true;
  if (std::chrono::abs(now - turn_began_) >= kLongestTurn) return false;
  if (std::chrono::abs(now - gave_way_) >= kLongestHold) {
    gave_way_ = now;
    take(kLeastPriority);
    ::sched_yield();  // To a controller that has the least priority too.
  }
  return true;
}

HostTime Precedence::end_turn(HostTime now) {
  const Nanos held = std::min(std::chrono::abs(now - turn_began_), kLongestHold) + kSwitches;
  const Nanos rest = priority_ == 0 ? Nanos::zero() : kRestPerHold * held;
  if (std::chrono::abs(now - raised_at_) >= raised_for_) raised_for_ = {};
  take(raised_for_ == Nanos::zero() ? 0 : highest_);
  return now + rest;
}

void Precedence::take(int priority) {
  if (priority == priority_) return;
  // A right that has been withdrawn must not leave the thread where it was.
  if (!platform::take_priority(priority)) {
    platform::take_priority(0);
    priority = 0;
  }
  if (std::exchange(priority_, priority) != 0 && priority == 0) {
    // The kernel forgets both while a thread is real-time.
    platform::prepare_timing_thread(-1);
    platform::ask_for_short_slice();
  }
}

}  // namespace cotime::host
