#include "events/verdict.h"

#include <gmock/gmock.h>

#include <random>

#include "events/incident.h"
#include "events/roll.h"
#include "support/known_bug.h"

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

TEST(Roll, NorOneThatSpansTheStep) {
  std::vector<Stretch> roll;
  for (const Sighting& call : {roll_call({0s, 10s}, 1, 0s), roll_call({5s, 40s}, 1, -25s)})
    extend(roll, call);
  known_bug("second-pass-fills-a-gap-in-the-roll",
            !with_unknown_guests(roll, {{{0s, 50s}}}, {}, {12s, 18s}).empty());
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
