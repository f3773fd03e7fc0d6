#include "storage/events/verdict.h"

#include <gmock/gmock.h>

#include <random>

#include "storage/events/incident.h"
#include "storage/events/roll.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;
using Rank = Claim::Rank;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(Verdicts, AWindowWithNoLineIsAccountedForJustIfItIsGood) {
  int clear = 0;
  for (unsigned seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    const auto any_period = [&](unsigned longest) {
      const Nanos since{random() % 100};
      return Period{since, since + Nanos{random() % longest}};
    };
    const Period window = any_period(10);
    Claims claims{{any_period(200), Rank::kSynced}};
    for (int i = 0; i < 6; ++i) {
      const Claim claim{any_period(30), static_cast<Rank>(random() % 10), "marker"};
      const bool is_line =
          claim.rank == Rank::kExplained || claim.rank == Rank::kLogged || claim.rank == Rank::kLoggedWrong;
      if (!is_line || !claim.period.overlaps(window)) claims.push_back(claim);
    }
    const bool is_good =
        std::ranges::max(judge(claims, window), {}, &Part::verdict).verdict == Verdict::kGood;
    ASSERT_EQ(unaccounted(claims, window).empty(), is_good) << seed;
    clear += is_good ? 1 : 0;
  }
  EXPECT_GT(clear, 500);
}

TEST(Verdicts, ALineTellsOfWhatItsDropoutLeftUnconfirmedButNotOfAnOldPage) {
  const Claims claims{{{0s, 10s}, Rank::kSynced},
                      {{10s, 11s}, Rank::kUnproved, "unconfirmed"},
                      {{11s, 12s}, Rank::kDropout, "lost_page"},
                      {{11s, 12s}, Rank::kLogged, "lost_page"},
                      {{12s, 20s}, Rank::kUnproved, "old_page"},
                      {{20s, 30s}, Rank::kSynced}};
  EXPECT_THAT(unaccounted(claims, {1s, 29s}), ElementsAre(Period{12s, 20s}));
  EXPECT_THAT(unaccounted(claims, {1s, 29s}, false), ElementsAre(Period{10s, 20s}));
}

TEST(Roll, ASecondPassFillsNoGapInTheFirst) {
  std::vector<Stretch> roll;
  for (const Sighting& call :
       {roll_call({0s, 10s}, 1, 0s), roll_call({20s, 30s}, 1, 0s), roll_call({5s, 40s}, 1, -25s)})
    extend(roll, call);
  EXPECT_THAT(with_unknown_guests(roll, {{{0s, 50s}}}, {}, {0s, 40s}),
              ElementsAre(Period{10s + 1ns, 20s - 1ns}));
}

// The first pass may have gone on until second 30, and the second may have begun at second -15.
TEST(Roll, AGapThatSpansAStepBackIsUnknownByTheDatesOfBothPasses) {
  std::vector<Stretch> roll;
  for (const Sighting& call : {roll_call({0s, 10s}, 1, 0s), roll_call({5s, 40s}, 1, -25s)})
    extend(roll, call);
  EXPECT_THAT(with_unknown_guests(roll, {{{0s, 50s}}}, {}, {0s, 40s}),
              ElementsAre(Period{0s, 5s - 1ns}, Period{10s + 1ns, 30s - 1ns}));
}

// A host with no guests, whose system clock is stepped at random.
struct SteppedHost {
  explicit SteppedHost(unsigned seed) : random(seed) {}

  [[nodiscard]] Nanos date() const { return booted + uptime; }
  void step() { booted += (static_cast<int>(random() % 41) - 20) * 1s + 700ms; }
  void pass_a_second() {
    uptime += 1s;
    shown.push_back({date(), date()});
  }

  // It calls the roll as the daemon does.
  void run_daemon() {
    extend(roll, roll_call_by_folder({changed, date()}, 0, booted));
    for (unsigned look = 2 + random() % 20; look > 0; --look) {
      if (random() % 8 == 0) step();
      pass_a_second();
      extend(roll, roll_call({date() - 1s - kDatingError, date()}, 0, booted));
      extend(roll, roll_call_by_folder({changed, date()}, 0, booted));
    }
  }

  // A visitor comes and leaves, and has no log.
  void have_an_outage() {
    const unsigned length = 2 + random() % 20;
    const unsigned step_at = random() % length;
    const unsigned visit_at = random() % length;
    for (unsigned second = 0; second <= length; ++second) {
      if (second == step_at) step();
      pass_a_second();
      if (second != visit_at) continue;
      visits.push_back(shown.back());
      changed = date() + 100ms;
    }
  }

  std::mt19937 random;
  std::vector<Stretch> roll;
  Periods visits;
  Periods shown;
  Nanos booted{};
  Nanos changed = 100s;  // The date of the folder of regions.
  Nanos uptime = 101s;
};

TEST(Roll, NoStepHidesAVisitInAnOutage) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    SteppedHost host(seed);
    host.run_daemon();
    for (int outage = 0; outage < 3; ++outage) {
      host.have_an_outage();
      host.run_daemon();
    }
    for (const Period& visit : host.visits)
      ASSERT_THAT(with_unknown_guests(host.roll, {}, {}, visit), ElementsAre(visit)) << seed;
  }
}

TEST(Roll, StepsUnderARunningDaemonLoseNoTime) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    SteppedHost host(seed);
    host.run_daemon();
    for (const Period& moment : host.shown)
      ASSERT_THAT(with_unknown_guests(host.roll, {}, {}, moment), IsEmpty()) << seed;
  }
}

TEST(Roll, AGapAtAStepIsFoundInARollThatHasNoUptimes) {
  const std::vector<Stretch> roll{{.period = {0s, 10s}, .kind = Stretch::Kind::kRoll},
                                  {.period = {5s, 40s}, .kind = Stretch::Kind::kRoll, .offset = -25s}};
  EXPECT_THAT(with_unknown_guests(roll, {}, {}, {6s, 40s}), ElementsAre(Period{10s + 1ns, 30s - 1ns}));
}

// Release 0.7.0 has copied an uptime of the last boot into its own entries.
TEST(Roll, AnInheritedUptimeNeitherMakesNorHidesAGap) {
  const auto roll_with = [](Nanos inherited, Nanos after_step) {
    const auto entry = [&](Period period, Nanos booted) {
      return Stretch{
          .period = period, .kind = Stretch::Kind::kRoll, .reached = HostTime{inherited}, .offset = booted};
    };
    return std::vector{entry({0s, 10s}, -inherited), entry({21s, 50s}, 20s), entry({after_step, 90s}, 15s)};
  };
  EXPECT_THAT(with_unknown_guests(roll_with(1000h, 45s), {}, {}, {21s, 90s}), IsEmpty());
  EXPECT_THAT(with_unknown_guests(roll_with(1s, 55s), {}, {}, {21s, 90s}),
              ElementsAre(Period{45s + 1ns, 60s - 1ns}));
}

TEST(Roll, AClockThatIsWrongAtABootPutsNoLaterTimeInDoubt) {
  for (const Nanos error : {Nanos{-1000h}, Nanos{1000h}}) {
    std::vector<Stretch> roll;
    for (const Sighting& call :
         {roll_call({10s, 500s}, 0, 0s), roll_call({error + 610s, error + 620s}, 0, error + 600s),
          roll_call({620s, 2000h}, 0, 600s)})
      extend(roll, call);
    EXPECT_THAT(with_unknown_guests(roll, {}, {}, {10s, 2000h}), ElementsAre(Period{500s + 1ns, 620s - 1ns}));
  }
}

TEST(Roll, DatesThatWereSkippedAreNoGap) {
  std::vector<Stretch> roll;
  for (const Sighting& call :
       {roll_call({0s, 10s}, 1, 0s), roll_call({30s, 35s}, 1, 20s), roll_call({10s, 40s}, 1, -5s)})
    extend(roll, call);
  EXPECT_THAT(with_unknown_guests(roll, {{{0s, 50s}}}, {}, {0s, 40s}), IsEmpty());
}

TEST(Roll, EveryGuestThatItCountsMustBeInTheLogs) {
  std::vector<Stretch> roll;
  for (const Sighting& call :
       {roll_call({0s, 5s}, 1), roll_call({0s, 10s}, 1), roll_call({10s, 20s}, 2), roll_call({30s, 40s}, 1)})
    extend(roll, call);
  EXPECT_EQ(roll.size(), 3);
  const Periods steady{{0s, 50s}};
  const Period unseen{20s + 1ns, 30s - 1ns};
  EXPECT_THAT(with_unknown_guests(roll, {steady, {{12s, 20s}}}, {}, {0s, 40s}), ElementsAre(unseen));
  EXPECT_THAT(with_unknown_guests(roll, {steady}, {{-9s, 40s}}, {-9s, 40s}),
              ElementsAre(Period{10s, unseen.until}));
  EXPECT_THAT(with_unknown_guests(roll, {steady}, {}, {1s, 9s}), IsEmpty());
}

}  // namespace
}  // namespace cotime::events
