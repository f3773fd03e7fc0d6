#include "daemon/serve/responder_boost.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/kernel_clocks.h"
#include "common/platform/placement.h"
#include "common/platform/scheduling.h"
#include "servo/rounds/timetable.h"

namespace cotime::host {
namespace {

// The longest that a responder runs while a controller waits. It has room for a guest to get onto the
// caller's core, and for a few exchanges.
constexpr Nanos kLongestHold{25'000};

// What a controller loses besides, to an interrupt and two switches, on a host that is itself a VM.
constexpr Nanos kSwitches{20'000};

// The mean gap is a quarter longer than this least one, so a controller loses 5% at most.
constexpr Nanos kBetweenCalls = 16 * (kLongestHold + kSwitches);

// The others still meet the guests on the caller's core.
constexpr int kAnswersForOneScattered = 3;

// Each change of turns takes a core from some guest in the middle of its round.
constexpr Nanos kLongestTurn{500'000};

// So it takes a fifth of its core at most.
constexpr int kRestPerTurn = 4;

// So much earlier rest counts. It lets the responders see a group of guests through with no pause.
constexpr Nanos kRestInHand = rounds::kTick;

// Calls cut rests short, so they stop at this debt. It is above what one turn and one call can run up.
constexpr Nanos kOwedUntilDeaf = 2 * kRestPerTurn * kLongestTurn;

// The kernel may have stopped all real-time tasks, and the reference may step back.
constexpr Nanos kMostOwed = 2 * rounds::kTick;

constexpr int kLeastPriority = 1;

}  // namespace

void ResponderBoost::raise(HostTime now, Nanos time) {
  raised_at_ = now;
  raised_for_ = time;
  if (raised() || !platform::take_priority(kLeastPriority)) return;
  thread_ = ::gettid();
  state_ = State::kRaised;
}

void ResponderBoost::sleep_for(Nanos time) {
  if (time <= Nanos::zero()) return;
  const timespec timeout = to_timespec(time);
  ::syscall(SYS_futex, &called_, FUTEX_WAIT_PRIVATE, 0, &timeout);
}

void ResponderBoost::scatter_answer() {
  if (called_ == 0 || ++answers_ % kAnswersForOneScattered != 0) return;
  platform::sleep_for(rounds::spread_over(2 * kBetweenCalls, answers_ / kAnswersForOneScattered));
}

// Beside a controller of several kHz, even a brief turn needs many gaps, and so do the ways into and out of
// sleep. Normal tasks get no time from the first of those gaps to the last.
void ResponderBoost::pay_for_gaps(HostTime now, Nanos waited, std::int64_t waits) {
  constexpr std::int64_t kUsualWaits = 2;  // One ends at a call, and one at the gap after it.
  if (!raised() || waits <= kUsualWaits) return;
  rested_ = std::max(rested_, now) + kRestPerTurn * (waited / waits * (waits - kUsualWaits));
}

bool ResponderBoost::begin_turn(HostTime now, bool kept_waiting) {
  turn_began_ = gave_way_ = now;
  answers_call_ = called_.exchange(0) != 0;
  brief_ = answers_call_ || (kept_waiting && raised());
  if (kept_waiting && raised()) gap_began_ = now;
  // The gap may end at any moment, and leave the last turn unpaid.
  longest_ = std::clamp(std::chrono::abs(now - gap_began_) / kRestPerTurn, kLongestHold, kLongestTurn);
  if (rested_ > now) longest_ = kLongestHold;  // A call has cut its rest short.
  return answers_call_;
}

// The reference may step either way, which only ends a turn early.
bool ResponderBoost::goes_on(HostTime now) {
  if (!raised()) return true;
  if (std::chrono::abs(now - gave_way_) >= kLongestHold) give_way(now);
  return brief_ ? gave_way_ == turn_began_ : std::chrono::abs(now - turn_began_) < longest_;
}

HostTime ResponderBoost::turn_ends() const {
  return raised() && !brief_ ? turn_began_ + longest_ : HostTime{};
}

HostTime ResponderBoost::end_turn(HostTime now) {
  if (!raised()) return now;
  if (answers_call_) {
    // To give way twice would waste the call that ended the first wait.
    if (gave_way_ == turn_began_) give_way(now);
    owe_rest(turn_began_ + kLongestHold);
    return now;
  }
  if (std::chrono::abs(now - raised_at_) >= raised_for_ || platform::own_priority() == 0) fall();
  const Nanos turn = owe_rest(now);
  return std::max(rested_, now + turn);
}

// Gives what the turn has cost its core.
Nanos ResponderBoost::owe_rest(HostTime ended) {
  const Nanos turn = std::min(std::chrono::abs(ended - turn_began_), kLongestTurn) + kSwitches;
  const Nanos in_hand = std::min(std::chrono::abs(turn_began_ - gap_began_), kRestInHand);
  rested_ = std::clamp(rested_ + turn, ended - in_hand, ended + kMostOwed) + kRestPerTurn * turn;
  deaf_until_.store(rested_ - kOwedUntilDeaf, std::memory_order_relaxed);
  return turn;
}

// A call may have lifted it at any moment, and its priority may have been taken back.
void ResponderBoost::give_way(HostTime now) {
  gave_way_ = now;
  if (platform::own_priority() > kLeastPriority) platform::take_priority(kLeastPriority);
  if (called_ == 0) platform::give_way();  // To a controller that has the least priority too.
}

void ResponderBoost::fall() {
  if (State raised = State::kRaised; !state_.compare_exchange_strong(raised, State::kNormal)) return;
  called_ = 0;
  platform::take_priority(0);
  // The kernel forgets both while a thread is real-time.
  platform::prepare_timing_thread(-1);
  platform::ask_for_short_slice();
}

bool ResponderBoost::call(HostTime now, int priority) {
  if (State raised = State::kRaised; !state_.compare_exchange_strong(raised, State::kBeingCalled))
    return false;
  // With even gaps, a caller that has several cores could call from the same one every time.
  const Nanos gap = kBetweenCalls + rounds::spread_over(kBetweenCalls / 2, calls_);
  const bool rested =
      std::chrono::abs(now - last_call_) >= gap && now >= deaf_until_.load(std::memory_order_relaxed);
  if (rested) {
    last_call_ = now;
    ++calls_;
    called_ = 1;
    const sched_param lifted{priority};
    ::sched_setscheduler(thread_, SCHED_FIFO, &lifted);
    ::syscall(SYS_futex, &called_, FUTEX_WAKE_PRIVATE, 1);
  }
  state_ = State::kRaised;
  return rested;
}

}  // namespace cotime::host
