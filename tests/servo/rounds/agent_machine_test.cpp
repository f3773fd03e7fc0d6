// The agent's machine against a responder's polls, in a world that each test scripts.
#include "servo/rounds/agent_machine.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <functional>

#include "servo/rounds/polling.h"
#include "support/known_bug.h"

namespace cotime::rounds {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kSlowPeriod = 16 * kTick;

struct Tally {
  int rounds = 0;
  int sent = 0;
  int served = 0;  // Rounds.
  int polls = 0;
  Nanos spun{};
};

class World {
 public:
  explicit World(Nanos period = kTick, bool auto_rate = false)
      : agent_({.period = period, .auto_rate = auto_rate}, discards_) {}

  HostTime now = host_time(1'600'000 * kTick.count()) + 3ms;
  Nanos counter_ahead = -5h;
  bool marked = false;
  records::HostInfo host{.timescale = 1, .phase = phase_of(5)};
  sync::Assurances assurances;
  bool daemon_runs = true;
  Nanos daemon_latency = 20us;
  Nanos guest_latency = 20us;
  Nanos leg = 300ns;
  std::function<bool()> answers = [] { return true; };
  HostTime published{};
  Booking booking;

  // Runs whole rounds, each with the sleep before it, until `done`.
  Tally run_until(const std::function<bool(const Tally&)>& done) {
    tally_ = {};
    while (!done(tally_)) {
      for (Action action = perform(pending_);;) {
        if (const auto* sleep = std::get_if<Sleep>(&action)) {
          end_round(*sleep);
          break;
        }
        action = std::visit([this](const auto& asked) { return perform(asked); }, action);
      }
    }
    return tally_;
  }
  Tally run_rounds(int count) {
    return run_until([&](const Tally& tally) { return tally.rounds == count; });
  }
  Tally run_for(Nanos time) {
    return run_until([this, end = now + time](const Tally&) { return now >= end; });
  }
  Nanos margin() { return agent_.synchronizer().holdover_margin(); }
  // In a crowd, only a guest that has been paused enters with a young margin.
  void boot_and_pause() {
    run_for(3s);
    marked = true;
    run_rounds(1);
  }
  Nanos time_until_served() {
    const HostTime start = now;
    run_until([&](const Tally& tally) { return tally.served > 0 || now - start > 10s; });
    return now - start;
  }

 private:
  [[nodiscard]] RawTime counter() const { return raw_time(ns(now + counter_ahead)); }

  void pass(Nanos time) {
    const HostTime end = now + time;
    for (poll_ = std::max(poll_, now); daemon_runs && poll_ <= end;) poll();
    now = end;
  }

  void poll() {
    now = poll_;
    ++tally_.polls;
    if (next_multiple(now, kTick) != next_multiple(last_poll_, kTick)) published = now;
    last_poll_ = now;
    if (std::exchange(knocked_, false)) heard_ = now;
    const HostTime due = appointment_.follow([this] { return booking.next_round; }, heard_, now);
    const Schedule schedule{{&due, 1}, host.least_period / kPlace};
    poll_ = schedule.listens(now) ? now + 10us : schedule.next_poll(now) + daemon_latency;
  }

  void end_round(const Sleep& sleep) {
    pending_ = sleep;
    booking = sleep.booking;
    ++tally_.rounds;
    tally_.served += agent_.samples().empty() ? 0 : 1;
  }

  Action perform(const Sleep& sleep) {
    pass(sleep.time + guest_latency);
    const bool skims = !marked && agent_.may_skim(host, assurances, counter());
    return agent_.on(
        Woke{std::exchange(marked, false), host, assurances, {true, true}, published, counter(), skims});
  }

  Action perform(const Exchange& exchange) {
    ++tally_.sent;
    knocked_ = true;
    const Nanos wait = agent_.samples().empty() ? std::max(poll_ - now, 0ns) : 0ns;
    const bool answered = daemon_runs && wait < exchange.patience && answers();
    const RawTime sent = counter();
    const Nanos took = answered ? wait + 1us : exchange.patience;
    tally_.spun += took;
    pass(answered ? wait : took);
    if (!answered) return agent_.on(Exchanged{.took = took});
    const ptp::Sample sample{
        .path = exchange.path, .t1 = now + leg, .t2 = counter() + 2 * leg, .t3 = sent, .t4 = now + leg};
    pass(1us);
    return agent_.on(Exchanged{&sample, took});
  }

  Action perform(const Check& /*check*/) { return agent_.on(Checked{false, model_, counter()}); }

  Action perform(const Publish& publish) {
    model_ = *publish.model;
    return agent_.on(Published{published, counter()});
  }

  Action perform(const Keep& /*keep*/) { return agent_.on(Published{published, counter()}); }

  ptp::DiscardCounts discards_{};
  AgentMachine agent_;
  Appointment appointment_;
  HostTime poll_{};
  HostTime last_poll_{};
  HostTime heard_{};
  bool knocked_ = false;
  Sleep pending_;
  clock::ClockModel model_;
  Tally tally_;
};

TEST(AgentMachine, AtEveryRateARoundCostsOneWakeUpAndLittleOfTheDaemonsTime) {
  for (const Nanos period : {kTick / 8, kTick, Nanos{10ms}, kSlowPeriod}) {
    World world(period);
    world.run_for(5s);
    const HostTime start = world.now;
    const Tally tally = world.run_rounds(100);
    EXPECT_EQ(tally.served, 100);
    EXPECT_LE(tally.sent, 100 * Burst::kExchanges);
    EXPECT_LT(tally.spun / 100, 20us);
    EXPECT_LE(tally.polls / 100, 15 + period / kTick);
    EXPECT_LT(abs(world.now - start - 100 * period), 10us);
    EXPECT_EQ(world.booking.next_round.time_since_epoch() % period, world.host.phase);
  }
}

TEST(AgentMachine, AGuestBacksOffUntilADaemonHasAnnouncedItself) {
  World world;
  world.host = {};
  EXPECT_LE(world.run_for(1s).rounds, 1s / kRest + 4);
  world.host = {.timescale = 1, .phase = phase_of(5)};
  EXPECT_LE(world.time_until_served(), kRest + 2 * kTick);
}

TEST(AgentMachine, AGuestThatDoesNotKnowTheTimeIsServedInItsSecondRound) {
  EXPECT_TRUE(rc::check([] {
    World world;
    world.now += Nanos{*rc::gen::inRange<std::int64_t>(0, kTick.count())};
    RC_ASSERT(world.run_rounds(2).served > 0);
    world.counter_ahead += Nanos{*rc::gen::inRange<std::int64_t>(-30'000'000'000, 30'000'000'000)};
    world.marked = true;
    world.run_for(1ns);
    RC_ASSERT(world.run_rounds(2).served > 0);
  }));
}

TEST(AgentMachine, ALoneGuestThatResumesInAQuietCrowdIsServedInItsSecondRound) {
  EXPECT_TRUE(rc::check([] {
    World world;
    world.host.least_period = least_period(*rc::gen::inRange(1, 2000));
    world.daemon_latency = 100us;
    world.run_for(1s);
    world.counter_ahead += Nanos{*rc::gen::inRange<std::int64_t>(-30'000'000'000, 30'000'000'000)};
    world.guest_latency = Nanos{*rc::gen::inRange<std::int64_t>(0, kTick.count())};
    world.marked = true;
    world.run_for(1ns);
    RC_ASSERT(world.run_rounds(2).served > 0);
  }));
}

TEST(AgentMachine, FindsTheDaemonAgainAfterAJumpThatNobodyMarked) {
  for (const Nanos jump : {Nanos{-2s}, Nanos{-5ms}, Nanos{5ms}, Nanos{20ms}, Nanos{2s}}) {
    World world;
    world.run_for(1s);
    world.counter_ahead += jump;
    world.run_rounds(5);
    EXPECT_EQ(world.run_rounds(10).served, 10) << jump.count();
  }
}

TEST(AgentMachine, IsServedHoweverLateItsCoreComesBack) {
  for (const Nanos late : {Nanos{200us}, Nanos{3ms}, Nanos{17ms}, Nanos{100ms}, Nanos{300ms}}) {
    World world;
    world.run_for(1s);
    world.guest_latency = late;
    EXPECT_GE(world.run_rounds(100).served, late < 20ms ? 100 : 25) << late.count();
  }
}

TEST(AgentMachine, IsServedByADaemonThatWakesLate) {
  for (const Nanos late : {Nanos{500us}, Nanos{3ms}}) {
    World world;
    world.run_for(1s);
    world.daemon_latency = late;
    for (int round = 0; round < 100; ++round) EXPECT_LT(world.time_until_served(), 8 * kTick) << late.count();
  }
}

TEST(AgentMachine, NeitherSpinsNorHurriesForADeadDaemon) {
  World world;
  world.run_for(1s);
  world.daemon_runs = false;
  world.run_rounds(2);
  const Tally tally = world.run_for(10s);
  EXPECT_EQ(tally.sent, 0);
  EXPECT_LE(tally.rounds, 10s / kTick + 1);
  world.daemon_runs = true;
  EXPECT_LT(world.time_until_served(), 3 * kTick);
}

TEST(AgentMachine, GuestsThatGoUnansweredAskLessOftenAndSpinOnAboutOneCoreInAll) {
  for (const std::size_t guests : {24, 64, 256}) {
    World world;
    world.host.least_period = least_period(guests);
    world.run_for(1s);
    world.answers = [] { return false; };
    const Tally tally = world.run_for(10s);
    EXPECT_LT(tally.rounds, 10s / kTick / 3) << guests;
    EXPECT_LT(tally.spun * guests, 30s) << guests;
  }
}

TEST(AgentMachine, ACrowdOfAnySizeThatWaitsToEnterSpinsOnTheCoresThatItIsGiven) {
  for (const std::int64_t guests : {512, 1024, 1900}) {
    for (const std::int64_t cores : {1, 2, 8}) {
      World world;
      world.host.least_period = least_period(static_cast<std::size_t>(guests));
      world.host.cores_to_spin_on = static_cast<std::uint64_t>(cores);
      world.answers = [] { return false; };
      const Nanos spun = world.run_for(10s).spun * guests;
      EXPECT_LT(spun, cores * 10s) << guests << " on " << cores;
      EXPECT_GT(spun, cores * 3s) << guests << " on " << cores;
    }
  }
}

TEST(AgentMachine, ASlowGuestMakesUpAMissedRoundAtOnce) {
  World world(kSlowPeriod);
  world.run_for(5s);
  world.answers = [] { return false; };
  world.run_rounds(1);
  world.answers = [] { return true; };
  EXPECT_LT(world.time_until_served(), 2 * kTick);
}

TEST(AgentMachine, AFastGuestMakesUpAMissedRoundWithoutWaitingForTheDaemonsTick) {
  constexpr Nanos kPeriod = kTick / 4;
  for (int rounds = 500; rounds < 504; ++rounds) {  // Each place in the tick.
    World world(kPeriod);
    world.run_rounds(rounds);
    world.answers = [] { return false; };
    world.run_rounds(1);
    world.answers = [] { return true; };
    EXPECT_LT(world.time_until_served(), 2 * kPeriod) << rounds;
  }
}

TEST(AgentMachine, AGuestInACrowdTriesManyTimesBeforeItsMarginRunsOut) {
  World world;
  world.assurances.pauses_are_marked = true;
  world.host.least_period = least_period(256);
  world.boot_and_pause();
  world.run_until([&](const Tally& tally) { return world.margin() > 400ms || tally.rounds > 1000; });
  ASSERT_GT(world.margin(), 400ms);
  world.answers = [] { return false; };
  EXPECT_GT(world.run_for(400ms).rounds, 15);
}

// Linux's usual tick gives slices of 4 ms, and a cycle of two is nearly the default period.
TEST(AgentMachine, DoesNotKeepMissingADaemonThatTakesTurnsOnItsCore) {
  for (const Nanos slice : {Nanos{1ms}, Nanos{3ms}, kTick / 2, Nanos{4ms}, Nanos{10ms}}) {
    World world;
    world.run_for(1s);
    world.answers = [&] { return world.now.time_since_epoch() / slice % 2 == 0; };
    Nanos longest{};
    for (int round = 0; round < 200; ++round) longest = std::max(longest, world.time_until_served());
    EXPECT_LT(longest, 50ms) << slice.count();
    EXPECT_LE(world.run_for(1s).rounds, 1s / kTick + 2) << slice.count();
  }
}

TEST(AgentMachine, AGuestThatHasEnteredMakesRoomInACrowdAndCanStillRideOutAnOutage) {
  for (const std::int64_t guests : {128, 256}) {
    World world(kTick, true);
    world.counter_ahead = 5h;
    world.host.least_period = least_period(static_cast<std::size_t>(guests));
    world.boot_and_pause();
    world.run_for(1s);
    const HostTime began = world.now;
    for (int round = 0; round < 100; ++round) {
      world.run_rounds(1);
      EXPECT_GT(world.margin(), 400ms + 2 * (world.booking.next_round - world.now)) << guests;
    }
    EXPECT_LT(100 * guests, (world.now - began) / 100us) << guests;
  }
}

TEST(AgentMachine, InTheLargestCrowdAGuestMakesRoomAsFarAsItsMarginAllows) {
  constexpr int kGuests = 1024;
  for (const bool shared : {false, true}) {
    World world(kTick, true);
    world.counter_ahead = 5h;
    world.assurances.shared_oscillator = shared;
    world.leg = 100ns;
    world.host.least_period = least_period(kGuests);
    world.run_for(2s);
    const HostTime began = world.now;
    for (int round = 0; round < 10; ++round) {
      world.run_rounds(1);
      EXPECT_GT(world.margin(), 400ms + 2 * (world.booking.next_round - world.now)) << shared;
    }
    EXPECT_GT((world.now - began) / 10, kGuests * (shared ? 100us : 50us)) << shared;
  }
}

TEST(AgentMachine, AGuestWithAYoungMarginMakesNoRoom) {
  World world(kTick, true);
  world.counter_ahead = 5h;
  world.host.least_period = least_period(480);
  world.boot_and_pause();
  world.run_until([&](const Tally& tally) { return world.margin() > 550ms || tally.rounds > 1000; });
  ASSERT_GT(world.margin(), 550ms);
  EXPECT_LT(world.booking.next_round - world.now, 10ms);
}

TEST(AgentMachine, AGuestKeepsItsRateIfThatIsSetOrThereIsNoCrowd) {
  for (const auto& [guests, auto_rate] : {std::pair{256U, false}, {64U, true}}) {
    World world(kTick, auto_rate);
    world.counter_ahead = 5h;
    world.host.least_period = least_period(guests);
    EXPECT_GT(world.run_for(2s).served, 2s / kTick - 4) << guests;
  }
}

Nanos longest_unchecked(std::size_t guests, std::uint64_t demand, std::size_t cores) {
  World world(kTick, true);
  world.counter_ahead = 5h;
  world.host.least_period = least_period(guests);
  world.host.demand = demand;
  world.host.cores_to_spin_on = cores_to_spin_on(cores, true);
  world.run_for(5s);
  EXPECT_GT(world.margin(), 0ns);
  Nanos longest{};
  for (int round = 0; round < 100; ++round) longest = std::max(longest, world.time_until_served());
  return longest;
}

TEST(AgentMachine, AnOwnOscillatorIsCheckedEvery9MsInACrowdThatSeldomAsks) {
  for (const std::size_t guests : {350, 1024}) EXPECT_LE(longest_unchecked(guests, guests / 16, 4), 9ms);
}

TEST(AgentMachine, AndInACrowdOfItsKindThatHasTheCores) { EXPECT_LE(longest_unchecked(350, 350, 16), 9ms); }

TEST(AgentMachine, AnOwnOscillatorIsCheckedEvery9MsInAnyCrowd) {
  known_bug("own-oscillator-is-wrong-for-longer", longest_unchecked(350, 350, 2) <= 9ms);
  // It is then checked no less often than a shared oscillator is.
  for (const std::size_t guests : {350, 1024, 4096})
    EXPECT_LE(longest_unchecked(guests, guests, 2), 130ms) << guests;
}

// At the usual rate, the rounds of so many fill the host's four cores.
int rounds_a_second_among_480(double steering_limit_ppm) {
  constexpr std::size_t kGuests = 480;
  World world(kTick, true);
  world.counter_ahead = 5h;
  world.leg = 125ns;
  world.host.least_period = least_period(kGuests);
  world.host.demand = kGuests;
  world.host.cores_to_spin_on = cores_to_spin_on(4, true);
  world.host.steering_limit_ppm = steering_limit_ppm;
  world.run_for(5s);
  EXPECT_GT(world.margin(), 300ms);
  return world.run_for(1s).rounds;
}

TEST(AgentMachine, ACrowdMakesFewerRoundsOnASteeredReferenceToo) {
  constexpr int kUsual = 1s / kTick;
  EXPECT_LE(rounds_a_second_among_480(0), kUsual / 2 + 1);
  EXPECT_LE(rounds_a_second_among_480(1), kUsual / 2 + 1);
}

TEST(AgentMachine, ADaemonThatLivesAndSeldomAnswersDoesNotStartThe3SecondsAgain) {
  World world;
  const HostTime began = world.now;
  world.answers = [&] { return (world.now - began) % 1100ms < 10ms; };
  world.run_for(2900ms);
  EXPECT_GT(world.margin(), 0ns);
}

TEST(AgentMachine, APauseIsNotTakenForABusyHostThoughTheFirstRoundAfterItGoesUnanswered) {
  World world;
  world.run_for(3s);
  world.answers = [] { return false; };
  const Nanos usual = std::exchange(world.guest_latency, 30s);
  world.run_rounds(1);
  ASSERT_EQ(world.margin(), 0ns);
  world.answers = [] { return true; };
  world.guest_latency = usual;
  world.run_for(500ms);
  EXPECT_GT(world.margin(), 0ns);
}

TEST(AgentMachine, ObeysTheRateLimit) {
  World world(kTick / 4);
  world.host.least_period = kTick * 3 / 2;
  EXPECT_LE(world.run_for(1s).rounds, 1s / (2 * kTick) + 2);
}

TEST(AgentMachine, TellsTheDaemonSinceWhenItHasGoneUnserved) {
  World world;
  world.run_for(1s);
  world.answers = [] { return false; };
  world.run_rounds(1);
  const HostTime first = world.now;
  world.run_rounds(6);
  EXPECT_LT(abs(world.booking.unserved_since - first), 1us);
  world.answers = [] { return true; };
  world.run_rounds(1);
  EXPECT_EQ(world.booking.unserved_since, HostTime{});
}

TEST(AgentMachine, ANewGuestInADenseCrowdEntersWithAMarginForEachNeighboursTurn) {
  World world;
  world.assurances.pauses_are_marked = world.assurances.shared_oscillator = true;
  world.leg = 100ns;
  world.host.least_period = least_period(1024);
  world.host.cores_to_spin_on = cores_to_spin_on(8, true);
  const auto enter = [&] {
    world.run_rounds(1);
    world.run_until([&](const Tally& tally) { return world.margin() > 0ns || tally.rounds > 1000; });
    return world.margin();
  };
  EXPECT_GE(enter(), 900ms);
  world.run_for(1s);
  world.marked = true;
  const Nanos after_a_pause = enter();
  EXPECT_GT(after_a_pause, 0ns);
  EXPECT_LT(after_a_pause, 900ms);
}

// Agents have waited this long for a core just after entering, while 128 others on it were starting.
TEST(AgentMachine, SoDoesOneWhoseMarginGrowsSlowly) {
  constexpr Nanos kWait = 770ms;
  World world;
  world.assurances.pauses_are_marked = true;
  world.host.least_period = least_period(1024);
  world.host.cores_to_spin_on = cores_to_spin_on(8, true);
  world.run_until([&](const Tally& tally) { return world.margin() > 0ns || tally.rounds > 1000; });
  EXPECT_GT(world.margin(), kWait);
}

TEST(AgentMachine, OneThatCanNeverHaveThatMarginStillEntersInTime) {
  World world;
  world.counter_ahead = 5h;
  world.leg = 700ns;
  world.host.least_period = least_period(1024);
  world.run_for(2500ms);
  EXPECT_GT(world.margin(), 0ns);
  EXPECT_LT(world.margin(), 1s);
}

TEST(AgentMachine, ARoundEndsSoonWhateverTheRegionHolds) {
  EXPECT_TRUE(rc::check([] {
    World world;
    world.run_rounds(3);
    world.daemon_runs = false;
    const auto any =
        rc::gen::oneOf(rc::gen::arbitrary<std::int64_t>(), rc::gen::element(INT64_MIN, INT64_MAX),
                       rc::gen::inRange(ns(world.now - kTick), ns(world.now + 4 * kTick)));
    for (int round = 0; round < 10; ++round) {
      world.published = host_time(*any);
      const HostTime start = world.now;
      world.run_rounds(1);
      RC_ASSERT(world.now - start < 6 * kTick);
    }
  }));
}

TEST(RoughTime, IsNotMovedByAnExchangeThatStalledInEitherDirection) {
  RoughTime rough;
  const auto hear = [&](std::int64_t sent, std::int64_t served, std::int64_t received) {
    rough.heard(
        {.t1 = host_time(served), .t2 = raw_time(received), .t3 = raw_time(sent), .t4 = host_time(served)});
    return static_cast<double>(ns(rough.at(raw_time(0))));
  };
  EXPECT_NEAR(hear(0, 1'000'000'500, 1000), 1e9, 500);
  EXPECT_NEAR(hear(2000, 1'000'002'500, 5'000'000), 1e9, 500);
  EXPECT_NEAR(hear(6'000'000, 1'009'000'500, 9'001'000), 1e9, 500);
  EXPECT_NEAR(hear(10'000'000, 910'000'500, 10'001'000), 9e8, 500);
}

}  // namespace
}  // namespace cotime::rounds
