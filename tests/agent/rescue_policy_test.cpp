// The rescuer's decisions, on one scripted core that holds a timing thread and a real-time controller.
#include <gtest/gtest.h>

#include <functional>
#include <utility>
#include <vector>

#include "common/rescue/deadline.h"
#include "common/rescue/policy.h"
#include "support/known_bug.h"

namespace cotime::rescue {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStep = 10us;
constexpr Nanos kSwitch = 30us;  // The thread is charged for this much of each slice, and gets nothing done.

// The default periods, less a round, and the times by which the booker wants the next round to begin.
constexpr Nanos kOwnRest = 7700us;
constexpr Nanos kOwnPromise = 8600us;
constexpr Nanos kSharedRest = 124'900us;
constexpr Nanos kSharedPromise = 127'900us;

struct Span {
  Nanos from;
  Nanos until;
};

struct Script {
  Nanos margin;
  Nanos rest = 2ms;     // The timing thread's, between two rounds.
  Nanos round = 100us;  // The CPU time of one.
  Nanos promised = kSharedPromise;
  std::int64_t guests_per_core = 1;
  bool called = false;  // Root sends one command after another.
  std::function<bool(Nanos)> controller_runs = [](Nanos) { return true; };
  bool neighbours_fill_the_gaps = false;  // They leave the core only to a real-time thread.
  Span rescues_fill_the_core{};           // The neighbours', so that not even the highest boost gets it.
};

struct Round {
  Nanos ended;
  Nanos gap;    // Since the end of the last one that was served.
  bool lifted;  // It held the controller up.
};

class ScriptedCore final : public Scheduler {
 public:
  // Those that were served. A round that ran only in short slices was not.
  static std::vector<Round> rounds_of(const Script& script, Nanos length) {
    ScriptedCore core(script, length);
    Policy(core.pulses_, 99, core).run();
    return core.rounds_;
  }

  // Whether they were served or not.
  static Nanos longest_between_rounds(const Script& script, Nanos length) {
    ScriptedCore core(script, length);
    Policy(core.pulses_, 99, core).run();
    return std::max(core.longest_, length - core.booked_);
  }

  // For how long the threads that have no pulse were above the controller.
  static Nanos time_for_others(const Script& script, Nanos length) {
    ScriptedCore core(script, length);
    Policy(core.pulses_, 99, core).run();
    return core.others_;
  }

  static int waits_of(const Script& script, Nanos length) {
    ScriptedCore core(script, length);
    Policy(core.pulses_, 99, core).run();
    return core.waits_;
  }

  [[nodiscard]] Pulse::Time now() const override { return Pulse::Time{1h} + elapsed_; }
  [[nodiscard]] Nanos cpu_time_of(pid_t thread) const override { return thread == kTiming ? used_ : 0ns; }
  [[nodiscard]] Nanos cpu_time_of_others() const override { return used_; }
  [[nodiscard]] bool call_waits() const override { return false; }
  void lend(pid_t thread, int priority) override {
    if (thread == kTiming && priority > lent()) boosts_.push_back(priority);
  }
  void lend_to_all(int priority, pid_t except) override {
    if (except != kTiming) lend(kTiming, priority);
    lifts_others_ = priority > kController;
  }
  [[nodiscard]] std::size_t boosts() const override { return boosts_.size(); }
  void take_back_all_but(std::size_t oldest_boosts) override {
    boosts_.resize(oldest_boosts);
    lifts_others_ = false;
  }
  void wake(pid_t /*thread*/) override {}
  void sleep_for(Nanos time) override { static_cast<void>(wait_until(now() + time, false)); }
  [[nodiscard]] Event wait_until(Pulse::Time time, bool hears_calls) override {
    ++waits_;
    if (script_.called && hears_calls) return Event::kCall;
    for (step(); now() < time && elapsed_ < length_;) step();
    return elapsed_ < length_ ? Event::kNone : Event::kStop;
  }
  [[nodiscard]] bool await_alarm() override {
    while (!script_.called && now() < alarm_ && elapsed_ < length_) step();
    return elapsed_ < length_;
  }

 private:
  static constexpr pid_t kTiming = 1;
  static constexpr Nanos kQuickExchange = 50us;  // With the wait for the daemon.
  static constexpr int kController = 70;         // Its priority.

  ScriptedCore(const Script& script, Nanos length) : script_(script), length_(length) {
    pulses_.main.promise(kTiming + 1, now() + 1h, Pulse::kUsualSlack);
    book_round();
  }

  [[nodiscard]] int lent() const { return boosts_.empty() ? 0 : boosts_.back(); }

  void book_round() {
    longest_ = std::max(longest_, elapsed_ - std::exchange(booked_, elapsed_));
    pulses_.crowd = room_for_a_crowd(script_.guests_per_core);
    const Deadline::Round round{.cut = !std::exchange(served_, false),
                                .sleep = script_.rest,
                                .period = script_.rest,
                                .promised = script_.promised,
                                .holdover_margin = script_.margin,
                                .crowd = pulses_.crowd};
    pulses_.timing.promise(kTiming, now() + script_.rest, deadline_.slack_after(round, RawTime{elapsed_}));
    alarm_ = Pulse::alarm_time(alarm_, pulses_.timing.due(), pulses_.timing.slack());
    left_ = script_.round;
    lifted_ = false;
  }

  void step() {
    const bool controlled = script_.controller_runs(elapsed_);
    const int needed = controlled ? kController + 1 : static_cast<int>(script_.neighbours_fill_the_gaps);
    const auto [from, until] = script_.rescues_fill_the_core;
    const bool runs =
        now() >= pulses_.timing.due() && lent() >= needed && (elapsed_ < from || elapsed_ >= until);
    elapsed_ += kStep;
    if (!runs && lifts_others_) others_ += kStep;
    slice_ = runs ? slice_ + kStep : 0ns;
    served_ = served_ || slice_ >= kSwitch + kQuickExchange;
    if (!runs) return;
    used_ += kStep;
    lifted_ |= controlled;
    if (slice_ > kSwitch) left_ -= kStep;
    if (left_ > 0ns) return;
    if (served_)
      rounds_.push_back({elapsed_, elapsed_ - (rounds_.empty() ? 0ns : rounds_.back().ended), lifted_});
    book_round();
  }

  const Script& script_;
  Nanos length_;
  Pulses pulses_;
  Pulse::Time alarm_;  // Of the timing thread.
  Nanos elapsed_{};
  Nanos booked_{};  // When the last round ended.
  Nanos longest_{};
  Nanos used_{};
  Nanos others_{};
  int waits_ = 0;
  bool lifts_others_ = false;
  Nanos left_{};   // Of the present round.
  Nanos slice_{};  // How long the thread has had the core.
  bool lifted_ = false;
  bool served_ = true;
  Deadline deadline_;
  std::vector<int> boosts_;
  std::vector<Round> rounds_;
};

Nanos longest_gap(const Script& script, Nanos length) {
  const std::vector<Round> rounds = ScriptedCore::rounds_of(script, length);
  Nanos longest = length - (rounds.empty() ? 0ns : rounds.back().ended);
  for (const Round& round : rounds) longest = std::max(longest, round.gap);
  return longest;
}

std::function<bool(Nanos)> cycle_of(Nanos period, Nanos sleep, Nanos phase = {}) {
  return [=](Nanos time) { return (time + phase) % period >= sleep; };
}

// The controller stops yielding at each moment of a period in turn, and so within a round too.
TEST(RescuePolicy, ARoundComesWithinTheMarginWheneverAControllerStopsYielding) {
  for (const Nanos margin : {8ms, 14ms, 17ms, 20ms, 40ms, 400ms}) {
    for (Nanos begins = 50ms; begins < 53ms; begins += 5 * kStep) {
      const Script script{.margin = margin, .controller_runs = [=](Nanos time) { return time >= begins; }};
      EXPECT_LT(longest_gap(script, 500ms), margin) << margin.count() << ' ' << begins.count();
    }
  }
}

// Sleeps of about kSwitch give the thread CPU time and no progress. Longer ones let rounds end, but cut them.
void for_each_cycle(const std::function<void(const std::function<bool(Nanos)>&)>& check) {
  for (const Nanos period : {60us, 120us, 250us, 1000us, 4000us, 10'000us}) {
    for (const Nanos sleep :
         {0us, 20us, 30us, 40us, 50us, 70us, 100us, 120us, 150us, 500us, 1500us, 8000us}) {
      SCOPED_TRACE(testing::Message() << sleep.count() << " ns of " << period.count());
      if (sleep < period) check(cycle_of(period, sleep));
    }
  }
}

// A round that begins in time and is then cut shows a jump too, so only the served one after it may be later.
TEST(RescuePolicy, AnOwnOscillatorHasARoundEvery9MsBesideAnyCycle) {
  for_each_cycle([](const auto& cycle) {
    const Script script{
        .margin = 1600ms, .rest = kOwnRest, .promised = kOwnPromise, .controller_runs = cycle};
    EXPECT_LE(ScriptedCore::longest_between_rounds(script, 500ms), 9ms);
    EXPECT_LE(longest_gap(script, 500ms), 18ms);
  });
}

TEST(RescuePolicy, ASharedOscillatorHasARoundEvery130MsBesideAnyCycle) {
  for_each_cycle([](const auto& cycle) {
    const Script script{.margin = 30s, .rest = kSharedRest, .controller_runs = cycle};
    EXPECT_LE(ScriptedCore::longest_between_rounds(script, 1s), 130ms);
    EXPECT_LE(longest_gap(script, 1s), 260ms);
  });
}

// Such is the margin on a steered reference. With none, the guest is on its way back from a pause.
TEST(RescuePolicy, AShortMarginOrNoneGetsServedRoundsBesideAnyCycle) {
  for (const Nanos margin : {350ms, 0ms}) {
    for_each_cycle([margin](const auto& cycle) {
      EXPECT_LE(longest_gap({.margin = margin, .rest = kOwnRest, .controller_runs = cycle}, 500ms), 70ms);
    });
  }
}

void expect_no_lift(const Script& script) {
  const std::vector<Round> rounds = ScriptedCore::rounds_of(script, 400ms);
  EXPECT_FALSE(rounds.empty());
  EXPECT_EQ(std::ranges::count_if(rounds, &Round::lifted), 0);
}

TEST(RescuePolicy, InterruptsNoControllerThatLeavesRoomBeforeTheDeadline) {
  for (Nanos phase{}; phase < 10ms; phase += 270us) {
    SCOPED_TRACE(phase.count());
    expect_no_lift({.margin = 1600ms,
                    .rest = kOwnRest,
                    .promised = kOwnPromise,
                    .controller_runs = cycle_of(1ms, 500us, phase)});
    for (const bool crowded : {false, true}) {
      expect_no_lift({.margin = 400ms,
                      .controller_runs = cycle_of(10ms, 1500us, phase),
                      .neighbours_fill_the_gaps = crowded});
    }
  }
}

TEST(RescuePolicy, HoldsUpNoControllerThatSleepsInEachPeriod) {
  const Script script{
      .margin = 1600ms, .rest = kOwnRest, .promised = kOwnPromise, .controller_runs = cycle_of(250us, 60us)};
  const std::vector<Round> rounds = ScriptedCore::rounds_of(script, 1s);
  const auto lifted = std::ranges::count_if(rounds, &Round::lifted);
  EXPECT_LE(lifted, 150);  // The manual's figure.
  known_bug("agent-holds-up-controllers", lifted == 0);
}

// Rounds that are far apart could miss every gap of a controller that has begun to yield again.
TEST(RescuePolicy, WaitsForAGapBeforeEachTurnIfTheDeadlineAllows) {
  const std::vector<Round> seldom = ScriptedCore::rounds_of({.margin = 400ms, .rest = 100ms}, 600ms);
  EXPECT_GE(seldom.size(), 3U);
  for (const Round& round : seldom) EXPECT_GE(round.gap, 100ms + kWaitForAGap);
  const std::vector<Round> often = ScriptedCore::rounds_of({.margin = 400ms, .rest = 1ms}, 600ms);
  EXPECT_GE(std::ranges::count_if(often, [](const Round& round) { return round.gap >= kWaitForAGap; }), 2);
}

TEST(RescuePolicy, KeepsRoundsOnTimeOnceItHasFoundAControllerThatNeverYields) {
  const std::vector<Round> rounds = ScriptedCore::rounds_of({.margin = 400ms, .rest = 1ms}, 600ms);
  EXPECT_GE(rounds.size(), 100U);
  EXPECT_EQ(std::ranges::count_if(rounds, [](const Round& round) { return round.gap > 40ms; }), 1);
}

// A short wait would never meet the gap of a controller that has the rounds' own period.
TEST(RescuePolicy, StopsInterruptingAControllerThatHasOverrunOnce) {
  const Script script{.margin = 400ms, .rest = 7900us, .controller_runs = [](Nanos time) {
                        return time < 400ms || time % 8ms < 6ms;
                      }};
  const std::vector<Round> rounds = ScriptedCore::rounds_of(script, 2s);
  EXPECT_TRUE(rounds.front().lifted);
  for (const Round& round : rounds) EXPECT_FALSE(round.lifted && round.ended > 900ms) << round.ended.count();
}

TEST(RescuePolicy, GivesWayOnceOtherRescuesHaveFilledTheCore) {
  const Script script{.margin = 400ms,
                      .guests_per_core = 1000,
                      .controller_runs = [](Nanos) { return false; },
                      .neighbours_fill_the_gaps = true,
                      .rescues_fill_the_core = {400ms, 800ms}};
  std::vector<Round> rounds = ScriptedCore::rounds_of(script, 5s);
  std::erase_if(rounds, [](const Round& round) { return round.ended < 800ms || round.gap < 20ms; });
  EXPECT_GE(rounds.size(), 3U);
  for (const Round& round : rounds) EXPECT_GE(round.gap, 1s);
}

TEST(RescuePolicy, StopsGivingWayWhenATurnShowsAController) {
  const Script script{.margin = 400ms, .guests_per_core = 1000, .rescues_fill_the_core = {500ms, 800ms}};
  const std::vector<Round> rounds = ScriptedCore::rounds_of(script, 3s);
  EXPECT_GT(rounds.back().ended, 2900ms);
  const auto is_long = [](const Round& round) { return round.ended > 500ms && round.gap > 100ms; };
  EXPECT_EQ(std::ranges::count_if(rounds, is_long), 1);
}

TEST(RescuePolicy, AGuestThatIsAloneIsRescuedSoonAfterALongStallOfItsCore) {
  EXPECT_LT(longest_gap({.margin = 400ms, .rescues_fill_the_core = {200ms, 500ms}}, 2s), 360ms);
}

TEST(RescuePolicy, DoesNotGiveWayForOneTurnInWhichTheMachineStoodStill) {
  const Script script{.margin = 400ms, .guests_per_core = 1000, .rescues_fill_the_core = {600ms, 680ms}};
  EXPECT_LT(longest_gap(script, 2s), 400ms);
}

TEST(RescuePolicy, SleepsBetweenItsPollsDuringACommand) {
  const Script script{.margin = 1600ms,
                      .rest = kOwnRest,
                      .promised = kOwnPromise,
                      .called = true,
                      .controller_runs = [](Nanos) { return false; }};
  EXPECT_LT(ScriptedCore::waits_of(script, 1s), 300);
}

// Such a call does not alert the rescuer. It needs a new thread, and about a millisecond of CPU time.
TEST(RescuePolicy, ACallAtEverybodysSocketIsServedPromptlyBesideAControllerThatNeverYields) {
  const Script script{.margin = 30s, .rest = kSharedRest};
  EXPECT_GE(ScriptedCore::time_for_others(script, 2s), 1ms);
  known_bug("starved-agent-answers-no-command", ScriptedCore::time_for_others(script, 400ms) >= 1ms);
}

// The pushes are system calls of the timing thread.
TEST(PulsesAlarm, IsSeldomPushedAndNeverRingsForAThreadThatIsAFifthOfItsSlackLate) {
  constexpr Nanos kRest = 8ms;
  constexpr Nanos kSlack = 200ms;
  Pulse::Time alarm;
  int pushes = 0;
  for (Pulse::Time due{1h}; due < Pulse::Time{1h + 1s}; due += kRest) {
    const Pulse::Time time = Pulse::alarm_time(alarm, due, kSlack);
    pushes += std::exchange(alarm, time) != time ? 1 : 0;
    EXPECT_GT(alarm, due + kSlack / 5);
    EXPECT_LT(alarm, due + kSlack);
  }
  EXPECT_EQ(pushes, 10);
}

TEST(PulsesAlarm, ComesForwardWhenTheSlackShrinks) {
  const Pulse::Time due{1h};
  EXPECT_LT(Pulse::alarm_time(Pulse::alarm_time({}, due, 1s), due + 8ms, 40ms), due + 48ms);
}

// At that rate all the guests' rescues take a quarter of a core at most.
TEST(RescuersDeadline, LeavesEachGuestOfACoreAMillisecondAsFarAsTheMarginAllows) {
  const auto gap = [](Nanos margin, std::int64_t guests) {
    const Deadline::Round round{.sleep = 2ms,
                                .period = 2ms,
                                .promised = kOwnPromise,
                                .holdover_margin = margin,
                                .crowd = room_for_a_crowd(guests)};
    return round.sleep + Deadline{}.slack_after(round, {});
  };
  for (const std::int64_t guests : {24, 256, 1000}) {
    for (const Nanos margin : {0ms, 1600ms}) EXPECT_GE(gap(margin, guests), guests * 1ms);
  }
  EXPECT_EQ(gap(1600ms, 8), kOwnPromise);
  EXPECT_GE(gap(1600ms, 48), 200ms);
  EXPECT_GT(gap(20ms, 24), kWaitForAGap + 2ms);
  for (const Nanos margin : {8ms, 30ms, 40ms, 85ms, 400ms}) EXPECT_LT(gap(margin, 1024), margin);
}

}  // namespace
}  // namespace cotime::rescue
