#include "daemon/serve/main_thread_boost.h"

#include <sched.h>
#include <unistd.h>

namespace cotime::host {
namespace {

// The main thread sleeps for 250 ms at most.
constexpr Nanos kOverdueAfter = std::chrono::milliseconds{300};

// As long again passes before the next. The kernel's throttle, which may be all that a filled core leaves,
// serves only normal threads.
constexpr Nanos kLentFor = std::chrono::milliseconds{100};

}  // namespace

MainThreadBoost::MainThreadBoost(bool permitted, HostTime now)
    : permitted_(permitted), thread_(::gettid()), passed_(now) {}

// The responder that began the boost may be the very thread that the boost keeps from running.
void MainThreadBoost::note_pass(HostTime now) {
  if (::gettid() != thread_) return;
  passed_ = now;
  const HostTime lent_at = boosted_at_;
  if (lent_at != HostTime{} && std::chrono::abs(now - lent_at) >= kLentFor) set(0);
}

void MainThreadBoost::tend(HostTime now) {
  HostTime lent_at = boosted_at_;
  const Nanos age = std::chrono::abs(now - lent_at);
  if (!permitted_ || age < kLentFor) return;
  if (boosted_.exchange(false)) set(0);
  // A reference that cannot be read stands still, so a boost would never end.
  if (now < HostTime{}) return;
  if (age < 2 * kLentFor || std::chrono::abs(now - passed_.load()) < kOverdueAfter) return;
  if (!boosted_at_.compare_exchange_strong(lent_at, now)) return;
  boosted_ = true;
  set(1);
}

// What the thread starts does not inherit the boost.
void MainThreadBoost::set(int priority) const {
  const sched_param wanted{priority};
  ::sched_setscheduler(thread_, (priority > 0 ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, &wanted);
}

}  // namespace cotime::host
