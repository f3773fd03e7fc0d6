// The promises of the clock page, in drawn histories. COTIME_HISTORIES=COUNT and COTIME_FIRST_HISTORY=SEED
// draw more of them, or others.
#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>
#include <string>

#include "clock/histories/guest.h"
#include "clock/page/cover.h"

namespace cotime::histories {
namespace {

constexpr std::int64_t kQuantum = clock::kQuantum.count();

std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : usual;
}

// The first promise that `tally` breaks, of those that hold under `plan`. Empty if there is none.
std::string broken_promise(const Plan& plan, const Tally& tally) {
  const auto without = [&](unsigned upsets) { return (plan.upsets & upsets) == 0; };
  const bool honest = without(kUnmarked);
  const bool trusted = honest && without(kScribbles);
  const bool prompt = plan.planted != Planted::kLateSwap;
  struct Promise {
    const char* name;
    bool applies;
    std::int64_t found;
    std::int64_t allowed;
  };
  for (const auto& [name, applies, found, allowed] : {
           Promise{"a false bound", honest, tally.false_bound, 0},
           {"a bound on lost files", true, tally.lost_bound, 0},
           {"a count that fell", true, tally.count_fell, 0},
           {"a thread went back", true, tally.thread_back, 0},
           {"a handle went back", true, tally.handle_back, without(kScribbles) ? 0 : kQuantum},
           {"a member below another", without(kScribbles), tally.members_back, 0},
           {"a member below an earlier page", trusted, tally.pages_back, 0},
           {"SYNCED below SYNCED", trusted && prompt, tally.synced_back, 0},
           {"below SYNCED", trusted && prompt && without(kUndated | kMoves | kLosses), tally.below_synced, 0},
           {"a step while SYNCED", trusted && prompt, tally.synced_step, without(kStolen) ? 3 : 53},
           {"a marker's lead", trusted && without(kMoves | kDrift), tally.lift, 67'000},
           // Several markers may come before the last is paid back.
           {"a lead", trusted && without(kMoves | kDrift), tally.lead, 16 * kQuantum},
           {"a lost bound", without(~(kOutages | kLate | kStolen)), tally.unbounded_reads, 0},
           {"a slow recovery", without(kDrift), tally.recovery, 100'000'000},
           {"no recovery", true, tally.recovery, 3'000'000'000},
       }) {
    if (applies && found > allowed) return std::string{name} + ", by " + std::to_string(found);
  }
  return {};
}

struct Kind {
  const char* name;
  unsigned upsets;
  Planted planted = Planted::kNone;
};

std::ostream& operator<<(std::ostream& out, const Kind& kind) { return out << kind.name; }
std::string name_of(const testing::TestParamInfo<Kind>& info) { return info.param.name; }

class Histories : public testing::TestWithParam<Kind> {
 protected:
  static void keep_every_promise(bool admitted) {
    const Plan plan{GetParam().upsets, admitted, GetParam().planted};
    const std::uint64_t first = setting("COTIME_FIRST_HISTORY", 0);
    Tally tally;
    for (std::uint64_t seed = first; seed < first + setting("COTIME_HISTORIES", 200); ++seed) {
      run_history(seed, plan, tally);
      ASSERT_EQ(broken_promise(plan, tally), "") << "in history " << seed;
    }
    EXPECT_GT(tally.synced_reads, tally.reads / 50);
    std::cout << tally.reads << " reads, " << tally.synced_reads << " SYNCED. The most, in ns: handle back "
              << tally.handle_back << ", members back " << tally.members_back << ", SYNCED back "
              << tally.synced_back << ", below SYNCED " << tally.below_synced << ", lead " << tally.lead
              << ", lift " << tally.lift << ", recovery " << tally.recovery << '\n';
  }
};

TEST_P(Histories, KeepEveryPromiseAmongMembersAndObservers) { keep_every_promise(true); }
TEST_P(Histories, KeepEveryPromiseAmongObserversAlone) { keep_every_promise(false); }

INSTANTIATE_TEST_SUITE_P(
    , Histories,
    testing::Values(
        Kind{"StallsAndKills", kOutages}, Kind{"LateBends", kLate}, Kind{"StolenTime", kLate | kStolen},
        Kind{"LateBendsThatNothingDrops", kLate | kAnnounced, Planted::kLateSwap},
        Kind{"Dated", kDated | kOutages}, Kind{"MarkedWhileRunning", kDated | kRunning | kOutages},
        Kind{"Reverts", kDated | kReverts | kOutages}, Kind{"Undated", kUndated | kOutages},
        Kind{"Alarms", kAlarms | kDated | kOutages}, Kind{"Announced", kAnnounced | kLate | kOutages},
        Kind{"Moves", kAnnounced | kMoves | kOutages}, Kind{"Drift", kAnnounced | kDrift | kOutages},
        Kind{"LostFiles", kLosses | kOutages}, Kind{"LostFilesAndJumps", kAnnounced | kLosses | kOutages},
        Kind{"Scribbles", kAnnounced | kScribbles | kOutages}, Kind{"Unmarked", kUnmarked},
        Kind{"UnmarkedAndAnnounced", kAnnounced | kUnmarked | kOutages}),
    name_of);

class PlantedFaults : public testing::TestWithParam<Kind> {};

TEST_P(PlantedFaults, AreCaught) {
  const Plan plan{GetParam().upsets, true, GetParam().planted};
  // By the promises that hold without the fault.
  const Plan promised{plan.upsets};
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Tally tally;
    run_history(seed, plan, tally);
    const bool only_members_count = plan.planted == Planted::kNoVeto;
    if (only_members_count ? tally.members_back == 0 : broken_promise(promised, tally).empty()) continue;
    std::cout << "history " << seed << ": " << broken_promise(promised, tally) << '\n';
    return;
  }
  FAIL();
}

INSTANTIATE_TEST_SUITE_P(, PlantedFaults,
                         testing::Values(Kind{"NoRaise", kUndated | kOutages, Planted::kNoRaise},
                                         Kind{"NoHold", kAnnounced | kOutages, Planted::kNoHold},
                                         Kind{"NoMark", kUndated | kOutages, Planted::kNoMark},
                                         Kind{"NoLastTime", kUnmarked, Planted::kNoLastTime},
                                         Kind{"SignalFirst", kDated, Planted::kSignalFirst},
                                         Kind{"NoSecondLook", kLate | kAnnounced, Planted::kNoSecondLook},
                                         Kind{"NoDate", kDated | kOutages, Planted::kNoDate},
                                         Kind{"BlindRestart", kAnnounced, Planted::kBlindRestart},
                                         Kind{"NoVeto", kLate, Planted::kNoVeto},
                                         Kind{"LateSwap", kLate, Planted::kLateSwap}),
                         name_of);

}  // namespace
}  // namespace cotime::histories
