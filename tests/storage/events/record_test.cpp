#include "storage/events/record.h"

#include <gmock/gmock.h>

#include <fstream>
#include <functional>
#include <random>
#include <thread>

#include "storage/events/verdict.h"
#include "storage/events/writer.h"
#include "support/fake_agent.h"
#include "support/scratch_folder.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;
using records::Cause;

// The guest is first SYNCED at second 100.
struct RecordedGuest {
  static constexpr std::uint64_t kTimescale = 9;

  RecordedGuest() {
    report.epoch = kTimescale;
    report.history.numbered(0).length = 100s;
    report.unconfirmed.fill(1);
  }

  [[nodiscard]] RecordedGuest twin() const { return *this; }

  [[nodiscard]] Moment moment(Nanos time) const {
    return {time + offset - paused, HostTime{time}, kTimescale, {boot_id, offset}};
  }

  // Just after an answered round.
  GuestSample sample(Nanos time) {
    report.time = report.paired_host = HostTime{time};
    return GuestSample::of(report, moment(time));
  }
  void look(Nanos time) { extend(record, sample(time)); }
  void look_with_no_round(Nanos time, Reason presumed = Reason::kNone) {
    extend(record, GuestSample::of(report, moment(time), presumed));
  }
  void drop_out(Nanos began, Nanos length, Cause cause = Cause::kMarker) {
    report.history.numbered(++report.dropouts) = {cause, HostTime{began}, length};
    ++report.outside_synced;
  }

  // Such as "good 100, marker 105": each stretch from second 100 on, with the second at which it begins.
  [[nodiscard]] std::string story(const Claims& more = {}) const {
    Claims claims = claims_of(record);
    claims.insert(claims.end(), more.begin(), more.end());
    std::string text;
    for (const auto& [period, verdict, cause] : judge(claims, {100s + kDatingError, 1000s})) {
      if (period.until - period.since <= kDatingError) continue;
      text.append(text.empty() ? "" : ", ").append(verdict == Verdict::kGood ? "good" : cause);
      text += " " + std::to_string(std::chrono::round<std::chrono::seconds>(period.since).count());
    }
    return text;
  }

  records::GuestReport report = synced_report();
  Nanos offset{};
  Nanos paused{};  // For so long, the machine's own clocks have stood still.
  std::uint64_t boot_id = 0;
  std::vector<Stretch> record;
};

class RecordTest : public testing::Test, protected RecordedGuest {
 protected:
  void SetUp() override {
    look(100500ms);
    look(101s);
  }
};

TEST_F(RecordTest, OneReportAccountsForAllTheTimeSinceTheLast) {
  drop_out(150s, 10s, Cause::kAgentDown);
  drop_out(170s, 5s);
  ++report.agent_id;
  look(200s);
  EXPECT_EQ(story(), "good 100, agent_down 150, good 160, marker 170, good 175, not_watched 200");
}

TEST_F(RecordTest, ADayThatAStandbyServedIsGoodThoughTheSystemClockWasSlewedBySeconds) {
  for (const Nanos slewed : {-3s, 3s}) {
    RecordedGuest guest = twin();
    guest.boot_id = 1;
    guest.look(102s);
    guest.drop_out(500s, 10s, Cause::kAgentDown);
    guest.paused = slewed;
    guest.look(24h);
    guest.look(24h + 1s);
    EXPECT_EQ(guest.story(),
              slewed > 0s ? "good 100, agent_down 497, good 510" : "good 100, agent_down 500, good 513");
    EXPECT_THAT(not_good(claims_of(guest.record), {514s, 24h + 1s - slewed - kDatingError}),
                testing::IsEmpty());
  }
}

TEST_F(RecordTest, AStepInALongAbsenceIsNotTakenForASlew) {
  boot_id = 1;
  look(102s);
  offset = 3s;
  look(24h);
  EXPECT_EQ(story(), "good 100, clock_stepped 102");
}

TEST_F(RecordTest, AGuestThatBootedInAnAbsenceIsGoodFromItsFirstSyncedUnlessTheClockStepped) {
  for (const Nanos step : {0s, 3s}) {
    RecordedGuest guest = twin();
    guest.boot_id = 1;
    guest.look(102s);
    ++guest.report.first_agent_id;
    guest.report.history.numbered(0).length = 150s;
    guest.offset = step;
    guest.look(200s);
    guest.look(210s);
    EXPECT_EQ(guest.story(), step == 0s ? "good 100, not_watched 102, good 150, not_watched 210"
                                        : "good 100, not_watched 102, good 203, not_watched 213");
  }
}

TEST_F(RecordTest, ASteadyGuestHasOneStretch) {
  for (Nanos time = 102s; time < 200s; time += 1s) look(time);
  EXPECT_EQ(record.size(), 1);
}

TEST_F(RecordTest, NothingIsGoodBeyondTheLastQuickExchange) {
  look_with_no_round(110s);
  report.round_trip = 10us;
  look(111s);
  EXPECT_EQ(story(), "good 100, not_watched 101");
}

TEST_F(RecordTest, AReportThatDoesNotGoOnFromTheLastSaysNothingOfTheTimeBetween) {
  using Report = records::GuestReport;
  const std::vector<std::function<void(Report&)>> breaks{
      [](Report& next) { ++next.first_agent_id; }, [](Report& next) { next.epoch += 1ULL << 32U; },
      [](Report& next) { ++next.disruptions; }, [](Report& next) { ++next.outside_synced; },
      [](Report& next) { next.wrong.count += 2; }};
  for (const auto& happen : breaks) {
    RecordedGuest guest = twin();
    happen(guest.report);
    guest.look(200s);
    guest.look(210s);
    EXPECT_EQ(guest.story(), "good 100, not_watched 101, good 200, not_watched 210");
  }
}

TEST_F(RecordTest, TheTimeBeforeADropoutThatBeginsAnEpochStaysGood) {
  report.epoch += 1ULL << 32U;
  drop_out(105s, kUnbounded, Cause::kAgentDown);
  look(106s);
  report.history.numbered(1).length = 2s;
  look(109s);
  EXPECT_EQ(story(), "good 100, agent_down 105, good 107, not_watched 109");
}

TEST_F(RecordTest, AReportThatCannotBeTrustedAddsNothingGood) {
  using Report = records::GuestReport;
  for (const auto word : {&Report::page_lost, &Report::contested, &Report::epoch}) {
    RecordedGuest guest = twin();
    ++(guest.report.*word);
    guest.look(200s);
    guest.look(205s);
    EXPECT_THAT(guest.story(), testing::Not(testing::HasSubstr(", good")));
    EXPECT_THAT(guest.story(), testing::StartsWith("good 100, not_watched 101"));
  }
}

TEST_F(RecordTest, DropoutsThatTheReportNoLongerHoldsLeaveTheirTimeUnknown) {
  for (int i = 1; i <= 5; ++i) drop_out(100s + i * 10s, 10s);
  look(200s);
  EXPECT_EQ(story(), "good 100, not_watched 101, marker 120, good 160, not_watched 200");
}

TEST_F(RecordTest, AReportThatDatesNoFirstSyncedIsGoodOnlyFromTheFirstLook) {
  record.clear();
  report.history = {};
  look(101s);
  look(110s);
  EXPECT_EQ(story(), "no_record 100, good 101, not_watched 110");
}

TEST_F(RecordTest, AWrongStretchTakesBackWhatWasGood) {
  look(120s);
  report.wrong = {1, HostTime{110s}, HostTime{125s}};
  look(130s);
  EXPECT_EQ(story(), "good 100, found_wrong 110, good 125, not_watched 130");
}

TEST_F(RecordTest, ADropoutThatGoesOnIsBadForAsLongAsItIsWatched) {
  for (const Nanos time : {131s, 140s, 300s, 305s}) look_with_no_round(time, Reason::kAgentSilent);
  EXPECT_EQ(
      story(),
      "good 100, not_watched 101, agent_silent 131, not_watched 140, agent_silent 300, not_watched 305");
}

TEST_F(RecordTest, TheHoldoverBeforeADropoutIsGoodOnceAnExchangeHasConfirmedIt) {
  look_with_no_round(131s, Reason::kAgentSilent);
  drop_out(130s, 10s, Cause::kAgentDown);
  look(141s);
  EXPECT_EQ(story(), "good 100, agent_down 130, good 140, not_watched 141");
}

TEST_F(RecordTest, WhatNoExchangeConfirmedBeforeADropoutGetsNoAllClear) {
  drop_out(130s, 10s, Cause::kAgentDown);
  drop_out(150s, 10s, Cause::kAgentDown);
  drop_out(170s, kUnbounded);
  report.unconfirmed = {1, 5001, 0, 2001};
  look(175s);
  EXPECT_EQ(story(),
            "good 100, unconfirmed 125, agent_down 130, unconfirmed 140, agent_down 150, good 160, "
            "unconfirmed 168, not_watched 170");
  const Claims claims = claims_of(record);
  EXPECT_EQ(judge(claims, {126s, 129s}).at(0).verdict, Verdict::kUnknown);
  EXPECT_THAT(unaccounted(claims, {101s, 124s}), testing::IsEmpty());
  EXPECT_THAT(unaccounted(claims, {126s, 129s}), testing::ElementsAre(Period{126s, 129s}));
}

TEST_F(RecordTest, AnOutageThatWasRiddenOutIsUnknownIfItsNextExchangeDidNotConfirmIt) {
  look(110s);
  report.sync.set_clock_notes({.doubted_until = HostTime{112s}});
  look(113s);
  look(120s);
  EXPECT_EQ(story(), "good 100, unconfirmed 110, good 112, not_watched 120");
}

TEST_F(RecordTest, AfterALostPageNothingIsGoodUntilEveryHandleHasFollowed) {
  for (const bool is_watched : {false, true}) {
    RecordedGuest guest = twin();
    guest.drop_out(105s, 1s, Cause::kLostPage);
    guest.report.all_followed = HostTime::max();
    for (Nanos time = 107s; is_watched && time < 120s; time += 1s) guest.look(time);
    guest.drop_out(120s, 1s);
    guest.report.all_followed = HostTime{130s};
    guest.look(140s);
    EXPECT_EQ(guest.story(),
              "good 100, lost_page 105, old_page 106, marker 120, old_page 121, good 130, not_watched 140");
    EXPECT_EQ(guest.record.size(), 6);
  }
}

TEST_F(RecordTest, ARevertToASnapshotLeavesThePastAsItWas) {
  look(200s);
  drop_out(110s, 100s);
  look(211s);
  EXPECT_EQ(story({{{110s, 210s}, Claim::Rank::kLogged, "marker"}}),
            "good 100, marker 200, good 210, not_watched 211");
}

TEST_F(RecordTest, TimeThatTheSystemClockSkipsIsNotGood) {
  offset = 500s;
  look(102s);
  look(110s);
  EXPECT_EQ(story(), "good 100, clock_stepped 101, not_watched 102, good 602, not_watched 610");
}

TEST_F(RecordTest, TimeThatComesTwiceIsGoodOnlyIfNeitherPassSpeaksAgainstIt) {
  drop_out(160s, 5s);
  look(200s);
  offset = -50s;
  look(201s);
  drop_out(230s, 5s);
  look(300s);
  EXPECT_EQ(story(),
            "good 100, clock_stepped 150, good 151, marker 160, good 165, marker 180, good 185, "
            "clock_stepped 200, good 201, not_watched 250");
}

TEST_F(RecordTest, ASecondPassIsNotGoodByTheProofOfTheFirst) {
  boot_id = 1;
  look(200s);
  offset = -50s;
  look(201s);
  look(210s);
  for (const Nanos time : {220s, 225s, 230s}) look_with_no_round(time, Reason::kAgentSilent);
  EXPECT_THAT(story(), testing::StartsWith("good 100, clock_stepped 150, good 151, clock_stepped 160, "
                                           "agent_silent 170, clock_stepped 180, not_watched 200"));
}

TEST_F(RecordTest, AFirstPassIsNotGoodByTheProofOfTheSecond) {
  boot_id = 1;
  for (const Nanos time : {190s, 195s, 200s}) look_with_no_round(time, Reason::kAgentSilent);
  ++boot_id;
  ++report.first_agent_id;
  offset = -150s;
  look(300s);
  look(400s);
  EXPECT_EQ(story(),
            "good 100, not_watched 101, clock_stepped 150, agent_silent 190, good 200, not_watched 250");
}

TEST_F(RecordTest, TheFirstQuickExchangeAccountsForAllTheLooksThatMetASlowOne) {
  boot_id = 1;
  record.clear();
  report.round_trip = 10us;
  for (Nanos time = 101s; time < 108s; time += 1s) look(time);
  report.round_trip = {};
  look(108s);
  EXPECT_EQ(story(), "good 100, not_watched 108");
}

TEST_F(RecordTest, TimeThatAWrongClockSkipsWhenItIsSetRightCameOnlyOnce) {
  boot_id = 1;
  look(200s);
  offset = -24h;
  for (const Nanos time : {201s, 202s}) look(time);
  offset = {};
  for (const Nanos time : {203s, 204s}) look(time);
  EXPECT_EQ(judge(claims_of(record), {101s, 199s}).at(0).period.until, 199s);
  EXPECT_THAT(story(), testing::StartsWith("good 100"));
}

TEST_F(RecordTest, AStepAfterAGuestHasLeftPutsNoneOfItsTimeInDoubt) {
  const ScratchFolder folder;
  boot_id = 1;
  std::vector samples{sample(101s), sample(200s)};
  samples.back().has_left = true;
  extend_record(record_file(folder.path()), samples);
  offset = -50s;
  record = read_record(record_file(folder.path()), moment(900s));
  EXPECT_EQ(story(), "good 100, not_watched 200");
}

TEST_F(RecordTest, TheFirstPassBeganBeforeTheRecordDid) {
  boot_id = 1;
  look(110s);
  offset = -50s;
  for (const Nanos time : {111s, 112s, 200s}) look(time);
  EXPECT_EQ(judge(claims_of(record), {90s, 95s}).at(0).verdict, Verdict::kUnknown);
}

TEST_F(RecordTest, AReaderFindsAStepThatNoWriterSaw) {
  const ScratchFolder folder;
  boot_id = 1;
  extend_record(record_file(folder.path()), {sample(101s), sample(200s)});
  offset = -50s;
  record = read_record(record_file(folder.path()), moment(900s));
  EXPECT_THAT(story(), testing::StartsWith("good 100, clock_stepped 150"));
}

TEST_F(RecordTest, ASystemClockThatStoodStillPutsNoOtherTimeInDoubt) {
  boot_id = 1;
  look(200s);
  paused = 50s;
  look(251s);
  look(350s);
  EXPECT_EQ(story(), "good 100, clock_stepped 200, good 201, not_watched 300");
}

TEST_F(RecordTest, ANewEpochMayHaveLeftHandlesBehindThoughNoDropoutSaysSo) {
  report.epoch += 1ULL << 32U;
  drop_out(105s, 1s, Cause::kAgentDown);
  report.all_followed = HostTime{107s};
  look(109s);
  EXPECT_EQ(story(), "good 100, old_page 101, agent_down 105, old_page 106, good 107, not_watched 109");
}

TEST_F(RecordTest, ADiskThatIsLateFromTheBootCostsNoCalmTime) {
  const ScratchFolder folder;
  const auto file = record_file(folder.path());
  Writer writer({.record_file = [file](const auto& /*guest*/) { return std::filesystem::path{file}; }});
  writer.add_sample("", sample(100s - 1ms));
  for (Nanos time = 101s; time <= 300s; time += 1s) {
    if (time % 20s == 10s) drop_out(time - 1s, 1s);
    writer.add_sample("", sample(time));
  }
  writer.write();
  for (int wait = 0; wait < 6000 && read_record(file).size() < 2; ++wait) std::this_thread::sleep_for(10ms);
  const Claims claims = claims_of(read_record(file));
  for (const Part& part : judge(claims, {101s, 299s})) EXPECT_NE(part.verdict, Verdict::kUnknown);
}

// Returns when they were, by the system clock.
std::vector<Period> suffer_faults(RecordedGuest& guest, unsigned seed) {
  std::mt19937 random(seed);
  const auto up_to = [&](Nanos most) { return most / 1000 * static_cast<int>(random() % 1000); };
  const int slew = std::array{-12, -4000, 4000, 12}.at(seed % 4);  // One part in so many.
  std::vector<Period> dropouts;
  for (Nanos time = 101s; time < 200s; time += 1ms + up_to(2s)) {
    guest.offset = time / slew;
    if (guest.record.empty() || random() % 2 == 0) {
      guest.look(time);
      continue;
    }
    const Nanos began = std::exchange(time, time + 1us + up_to(random() % 2 == 0 ? 1ms : 1s));
    dropouts.push_back({began + began / slew, time + time / slew});
    records::GuestReport& told = guest.report;
    const auto kind = random() % 6;
    if (kind == 0 && std::abs(slew) > 12) {  // A first look takes the system clock as it stands.
      const std::uint64_t boot = told.first_agent_id + 1;
      told = RecordedGuest().report;
      told.first_agent_id = boot;
      told.history.numbered(0).length = time;
      continue;
    }
    const Nanos found = kind < 3 ? (began + time) / 2 : began;
    if (kind < 3) told.wrong = {told.wrong.count + 1, HostTime{began}, HostTime{found}};
    guest.drop_out(found, kUnbounded);
    guest.offset = found / slew;
    if (random() % 2 == 0) guest.look(found);
    told.history.numbered(told.dropouts).length = time - found;
  }
  return dropouts;
}

TEST_F(RecordTest, NoFaultIsGoodHoweverTheLooksFallAndTheSystemClockIsSlewed) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    RecordedGuest guest;
    const std::vector<Period> dropouts = suffer_faults(guest, seed);
    const Claims claims = claims_of(guest.record);
    for (const Period& dropout : dropouts) {
      for (const Part& part : judge(claims, dropout)) ASSERT_NE(part.verdict, Verdict::kGood) << seed;
    }
    ASSERT_THAT(guest.story(), testing::HasSubstr("good")) << seed;
  }
}

TEST_F(RecordTest, NoChangedByteOrCutMakesTheRecordSayMore) {
  const ScratchFolder folder;
  const auto file = record_file(folder.path());
  extend_record(file, {sample(101s), sample(120s)});
  std::string whole(std::filesystem::file_size(file), '\0');
  std::ifstream(file).read(whole.data(), std::ssize(whole));
  ++report.first_agent_id;
  for (std::size_t place = 0; place < whole.size(); ++place) {
    std::string changed = whole;
    changed[place] = static_cast<char>(changed[place] ^ 1);
    for (const std::string& bytes : {whole.substr(0, place), changed}) {
      std::ofstream(file) << bytes;
      extend_record(file, {sample(130s), sample(140s)});
      record = read_record(file);
      ASSERT_EQ(story(), "no_record 100, good 130, not_watched 140");
    }
  }
}

TEST_F(RecordTest, RotationKeepsTheNewestStretchesAndLosesNoneBetweenThem) {
  const ScratchFolder folder;
  const auto file = record_file(folder.path());
  for (Nanos time = 102s; time <= 6000s; time += 1s) {
    drop_out(time - 500ms, 1ms);
    extend_record(file, {sample(time)});
  }
  const Claims kept = claims_of(read_record(file));
  EXPECT_THAT(kept.size(), testing::AllOf(testing::Ge(4096), testing::Le(8200)));
  EXPECT_EQ(judge(kept, {200s, 300s}).at(0).cause, "no_record");
  for (const Part& part : judge(kept, {4000s, 5999s})) ASSERT_NE(part.verdict, Verdict::kUnknown);
}

TEST(RecordOfTwoBoots, AGuestThatCameBeforeTheLastLookShowsAClockThatIsBehind) {
  RecordedGuest guest;
  guest.boot_id = 1;
  guest.look(101s);
  guest.look(200s);
  extend(guest.record, {.utc = 300s, .boot = {.id = 2, .utc = 140s, .guest_came = 150s}});
  EXPECT_EQ(guest.story(), "good 100, clock_stepped 150, not_watched 200");
}

TEST(RecordOnDisk, HasTheLookBeforeTheLastStretch) {
  const ScratchFolder folder;
  const auto file = record_file(folder.path());
  RecordedGuest guest;
  guest.boot_id = 1;
  for (const Nanos time : {101s, 102s, 103s}) extend_record(file, {guest.sample(time)});
  std::array<transport::Snapshot<Stretch>, 2> slots;
  ASSERT_EQ(file_size(file), sizeof slots);
  std::ifstream(file).read(reinterpret_cast<char*>(&slots), sizeof slots);
  EXPECT_EQ(slots[1].value().value_or(Stretch{}).kind, Stretch::Kind::kSynced);
}

}  // namespace
}  // namespace cotime::events
