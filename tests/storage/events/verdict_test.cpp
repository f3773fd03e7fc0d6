#include "storage/events/verdict.h"

#include <gmock/gmock.h>

#include <random>

#include "storage/events/guest_count.h"
#include "storage/events/incident.h"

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

TEST(GuestCount, ASecondPassFillsNoGapInTheFirst) {
  std::vector<Stretch> guest_count;
  for (const GuestSample& call :
       {count_sample({0s, 10s}, 1, 0s), count_sample({20s, 30s}, 1, 0s), count_sample({5s, 40s}, 1, -25s)})
    extend(guest_count, call);
  EXPECT_THAT(with_unknown_guests(guest_count, {{{0s, 50s}}}, {}, {0s, 40s}),
              ElementsAre(Period{10s + 1ns, 20s - 1ns}));
}

// The first pass may have gone on until second 30, and the second may have begun at second -15.
TEST(GuestCount, AGapThatSpansAStepBackIsUnknownByTheDatesOfBothPasses) {
  std::vector<Stretch> guest_count;
  for (const GuestSample& call : {count_sample({0s, 10s}, 1, 0s), count_sample({5s, 40s}, 1, -25s)})
    extend(guest_count, call);
  EXPECT_THAT(with_unknown_guests(guest_count, {{{0s, 50s}}}, {}, {0s, 40s}),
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

  // It counts the guests as the daemon does.
  void run_daemon() {
    extend(guest_count, count_sample_by_folder({changed, date()}, 0, booted));
    for (unsigned look = 2 + random() % 20; look > 0; --look) {
      if (random() % 8 == 0) step();
      pass_a_second();
      extend(guest_count, count_sample({date() - 1s - kDatingError, date()}, 0, booted));
      extend(guest_count, count_sample_by_folder({changed, date()}, 0, booted));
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
  std::vector<Stretch> guest_count;
  Periods visits;
  Periods shown;
  Nanos booted{};
  Nanos changed = 100s;  // The date of the folder of regions.
  Nanos uptime = 101s;
};

TEST(GuestCount, NoStepHidesAVisitInAnOutage) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    SteppedHost host(seed);
    host.run_daemon();
    for (int outage = 0; outage < 3; ++outage) {
      host.have_an_outage();
      host.run_daemon();
    }
    for (const Period& visit : host.visits)
      ASSERT_THAT(with_unknown_guests(host.guest_count, {}, {}, visit), ElementsAre(visit)) << seed;
  }
}

TEST(GuestCount, StepsUnderARunningDaemonLoseNoTime) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    SteppedHost host(seed);
    host.run_daemon();
    for (const Period& moment : host.shown)
      ASSERT_THAT(with_unknown_guests(host.guest_count, {}, {}, moment), IsEmpty()) << seed;
  }
}

TEST(GuestCount, AGapAtAStepIsFoundInARollThatHasNoUptimes) {
  const std::vector<Stretch> guest_count{
      {.period = {0s, 10s}, .kind = Stretch::Kind::kGuestCount},
      {.period = {5s, 40s}, .kind = Stretch::Kind::kGuestCount, .offset = -25s}};
  EXPECT_THAT(with_unknown_guests(guest_count, {}, {}, {6s, 40s}), ElementsAre(Period{10s + 1ns, 30s - 1ns}));
}

// Release 0.7.0 has copied an uptime of the last boot into its own entries.
TEST(GuestCount, AnInheritedUptimeNeitherMakesNorHidesAGap) {
  const auto guest_count_with = [](Nanos inherited, Nanos after_step) {
    const auto entry = [&](Period period, Nanos booted) {
      return Stretch{.period = period,
                     .kind = Stretch::Kind::kGuestCount,
                     .reached = HostTime{inherited},
                     .offset = booted};
    };
    return std::vector{entry({0s, 10s}, -inherited), entry({21s, 50s}, 20s), entry({after_step, 90s}, 15s)};
  };
  EXPECT_THAT(with_unknown_guests(guest_count_with(1000h, 45s), {}, {}, {21s, 90s}), IsEmpty());
  EXPECT_THAT(with_unknown_guests(guest_count_with(1s, 55s), {}, {}, {21s, 90s}),
              ElementsAre(Period{45s + 1ns, 60s - 1ns}));
}

TEST(GuestCount, AClockThatIsWrongAtABootPutsNoLaterTimeInDoubt) {
  for (const Nanos error : {Nanos{-1000h}, Nanos{1000h}}) {
    std::vector<Stretch> guest_count;
    for (const GuestSample& call :
         {count_sample({10s, 500s}, 0, 0s), count_sample({error + 610s, error + 620s}, 0, error + 600s),
          count_sample({620s, 2000h}, 0, 600s)})
      extend(guest_count, call);
    EXPECT_THAT(with_unknown_guests(guest_count, {}, {}, {10s, 2000h}),
                ElementsAre(Period{500s + 1ns, 620s - 1ns}));
  }
}

TEST(GuestCount, DatesThatWereSkippedAreNoGap) {
  std::vector<Stretch> guest_count;
  for (const GuestSample& call :
       {count_sample({0s, 10s}, 1, 0s), count_sample({30s, 35s}, 1, 20s), count_sample({10s, 40s}, 1, -5s)})
    extend(guest_count, call);
  EXPECT_THAT(with_unknown_guests(guest_count, {{{0s, 50s}}}, {}, {0s, 40s}), IsEmpty());
}

TEST(GuestCount, EveryGuestThatItCountsMustBeInTheLogs) {
  std::vector<Stretch> guest_count;
  for (const GuestSample& call : {count_sample({0s, 5s}, 1), count_sample({0s, 10s}, 1),
                                  count_sample({10s, 20s}, 2), count_sample({30s, 40s}, 1)})
    extend(guest_count, call);
  EXPECT_EQ(guest_count.size(), 3);
  const Periods steady{{0s, 50s}};
  const Period unseen{20s + 1ns, 30s - 1ns};
  EXPECT_THAT(with_unknown_guests(guest_count, {steady, {{12s, 20s}}}, {}, {0s, 40s}), ElementsAre(unseen));
  EXPECT_THAT(with_unknown_guests(guest_count, {steady}, {{-9s, 40s}}, {-9s, 40s}),
              ElementsAre(Period{10s, unseen.until}));
  EXPECT_THAT(with_unknown_guests(guest_count, {steady}, {}, {1s, 9s}), IsEmpty());
}

}  // namespace
}  // namespace cotime::events
