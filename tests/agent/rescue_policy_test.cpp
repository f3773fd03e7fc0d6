// The rescuer's decisions, on one scripted core that holds a timing thread and a real-time controller.
#include <gtest/gtest.h>

#include <functional>
#include <utility>
#include <vector>

#include "common/rescue/policy.h"
#include "support/known_bug.h"

namespace cotime::rescue {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStep = 10us;

struct Span {
  Nanos from;
  Nanos until;
};

struct Script {
  Nanos margin;
  Nanos rest = 2ms;     // The timing thread's, between two rounds.
  Nanos round = 100us;  // The CPU time of one.
  std::function<bool(Nanos)> controller_runs = [](Nanos) { return true; };
  bool neighbours_fill_the_gaps = false;  // They leave the core only to a real-time thread.
  Span rescues_fill_the_core{};           // The neighbours', so that not even the highest boost gets it.
};

struct Round {
  Nanos ended;
  Nanos gap;    // Since the end of the one before.
  bool lifted;  // It held the controller up.
};

class ScriptedCore final : public Scheduler {
 public:
  static std::vector<Round> rounds_of(const Script& script, Nanos length) {
    ScriptedCore core(script, length);
    Policy(core.pulses_, 99, core).run();
    return core.rounds_;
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
  }
  [[nodiscard]] std::size_t boosts() const override { return boosts_.size(); }
  void take_back_all_but(std::size_t oldest_boosts) override { boosts_.resize(oldest_boosts); }
  void wake(pid_t /*thread*/) override {}
  void sleep_for(Nanos time) override { static_cast<void>(wait_until(now() + time, false)); }
  [[nodiscard]] Event wait_until(Pulse::Time time, bool /*hears_calls*/) override {
    for (step(); now() < time && elapsed_ < length_;) step();
    return elapsed_ < length_ ? Event::kNone : Event::kStop;
  }
  [[nodiscard]] bool await_alarm() override {
    while (now() < alarm_ && elapsed_ < length_) step();
    return elapsed_ < length_;
  }

 private:
  static constexpr pid_t kTiming = 1;
  static constexpr int kController = 70;  // Its priority.

  ScriptedCore(const Script& script, Nanos length) : script_(script), length_(length) {
    pulses_.main.promise(kTiming + 1, now() + 1h, Pulse::kUsualSlack);
    book_round();
  }

  [[nodiscard]] int lent() const { return boosts_.empty() ? 0 : boosts_.back(); }

  void book_round() {
    pulses_.timing.promise(kTiming, now() + script_.rest, slack_within(script_.margin, script_.rest));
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
    if (!runs) return;
    used_ += kStep;
    lifted_ |= controlled;
    left_ -= kStep;
    if (left_ > 0ns) return;
    rounds_.push_back({elapsed_, elapsed_ - (rounds_.empty() ? 0ns : rounds_.back().ended), lifted_});
    book_round();
  }

  const Script& script_;
  Nanos length_;
  Pulses pulses_;
  Pulse::Time alarm_;  // Of the timing thread.
  Nanos elapsed_{};
  Nanos used_{};
  Nanos left_{};  // Of the present round.
  bool lifted_ = false;
  std::vector<int> boosts_;
  std::vector<Round> rounds_;
};

// The controller stops yielding at each moment of a period in turn, and so within a round too.
Nanos longest_gap(Nanos margin) {
  Nanos longest{};
  for (Nanos begins = 50ms; begins < 53ms; begins += 5 * kStep) {
    const Script script{.margin = margin, .controller_runs = [begins](Nanos time) { return time >= begins; }};
    const std::vector<Round> rounds = ScriptedCore::rounds_of(script, 500ms);
    for (const Round& round : rounds) longest = std::max(longest, round.gap);
    longest = std::max(longest, 500ms - rounds.back().ended);
  }
  return longest;
}

TEST(RescuePolicy, ARoundComesWithinTheMarginWheneverAControllerStopsYielding) {
  for (const Nanos margin : {14ms, 17ms, 20ms, 40ms, 400ms})
    EXPECT_LT(longest_gap(margin), margin) << margin.count();
}

TEST(RescuePolicy, ARoundComesWithinAMarginOf8Ms) {
  const Nanos gap = longest_gap(8ms);
  EXPECT_LT(gap, 14ms);  // The manual's limit.
  known_bug("shortest-margins-wait-for-a-gap", gap < 8ms);
}

TEST(RescuePolicy, NoMarginInterruptsAControllerOf100HzThatTakes85Percent) {
  for (const Nanos margin : {5ms, 17ms, 20ms, 30ms, 400ms}) {
    for (Nanos phase{}; phase < 10ms; phase += 250us) {
      for (const bool crowded : {false, true}) {
        const Script script{.margin = margin,
                            .controller_runs = [phase](Nanos time) { return (time + phase) % 10ms < 8500us; },
                            .neighbours_fill_the_gaps = crowded};
        const std::vector<Round> rounds = ScriptedCore::rounds_of(script, 200ms);
        EXPECT_FALSE(rounds.empty());
        EXPECT_EQ(std::ranges::count_if(rounds, &Round::lifted), 0) << margin.count() << ' ' << phase.count();
      }
    }
  }
}

TEST(RescuePolicy, WaitsForAControllersGapHoweverShortTheMargin) {
  for (const Nanos margin : {30ms, 20ms, 5ms})
    EXPECT_GE(ScriptedCore::rounds_of({.margin = margin, .rest = 1ms}, 100ms).at(0).gap, kWaitForAGap);
}

// Rounds that are far apart could miss every gap of a controller that has begun to yield again.
TEST(RescuePolicy, WaitsForAGapAgainAfterARest) {
  const std::vector<Round> rounds = ScriptedCore::rounds_of({.margin = 400ms, .rest = 100ms}, 600ms);
  EXPECT_GE(rounds.size(), 3U);
  for (const Round& round : rounds) EXPECT_GE(round.gap, 100ms + kWaitForAGap);
}

TEST(RescuePolicy, WaitsForAGapAgainFromTimeToTime) {
  const std::vector<Round> rounds = ScriptedCore::rounds_of({.margin = 400ms, .rest = 1ms}, 600ms);
  EXPECT_GE(std::ranges::count_if(rounds, [](const Round& round) { return round.gap >= kWaitForAGap; }), 2);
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
                      .controller_runs = [](Nanos) { return false; },
                      .neighbours_fill_the_gaps = true,
                      .rescues_fill_the_core = {200ms, 500ms}};
  std::vector<Round> rounds = ScriptedCore::rounds_of(script, 5s);
  std::erase_if(rounds, [](const Round& round) { return round.ended < 500ms || round.gap < 20ms; });
  EXPECT_GE(rounds.size(), 3U);
  for (const Round& round : rounds) EXPECT_GE(round.gap, 1s);
}

TEST(RescuePolicy, StopsGivingWayWhenATurnShowsAController) {
  const std::vector<Round> rounds =
      ScriptedCore::rounds_of({.margin = 400ms, .rescues_fill_the_core = {200ms, 500ms}}, 3s);
  EXPECT_GT(rounds.back().ended, 2900ms);
  EXPECT_EQ(std::ranges::count_if(rounds, [](const Round& round) { return round.gap > 100ms; }), 1);
}

TEST(RescuePolicy, DoesNotGiveWayForOneTurnInWhichTheMachineStoodStill) {
  const Script script{.margin = 400ms, .rescues_fill_the_core = {200ms, 280ms}};
  for (const Round& round : ScriptedCore::rounds_of(script, 2s)) EXPECT_LT(round.gap, 200ms);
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

TEST(RescuersSlack, GrowsInACrowdAsFarAsTheMarginAllows) {
  for (const Nanos margin : {8ms, 20ms}) EXPECT_GE(slack_within(margin, 2ms, 24), kWaitForAGap);
  for (const Nanos margin : {30ms, 40ms, 85ms, 400ms})
    EXPECT_LT(2ms + slack_within(margin, 2ms, 1024) + kWaitForAGap, margin);
}

}  // namespace
}  // namespace cotime::rescue
