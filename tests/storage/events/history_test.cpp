#include "storage/events/history.h"

#include <gmock/gmock.h>

#include "storage/events/files.h"
#include "storage/events/status_changes.h"
#include "support/fake_agent.h"
#include "support/scratch_folder.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;

// An agent's log and record, from a first SYNCED at second 100. The system clock reads as the reference.
class GuestHistoryTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kTimescale = 9;

  void SetUp() override {
    report.epoch = kTimescale;
    report.history.numbered(0).length = 100s;
    round(101s);
  }

  void round(Nanos time) {
    report.time = report.paired_host = HostTime{time};
    for (nlohmann::json& event : changes.observe(report)) {
      event.update({{"logged_utc_ns", (time + lag).count()}, {"age_ns", (125ms + lag).count()}});
      if (keeps_lines) append_events(state.path(), {event.dump()}, 1 << 20);
    }
    extend_record(record_file(state.path()), {GuestSample::of(report, {time, HostTime{time}, kTimescale})});
  }
  void leave(Nanos time) {
    report.status = static_cast<std::int64_t>(monitor::State::kHoldover);
    report.history.numbered(++report.dropouts) = {records::Cause::kDaemonSilent, HostTime{time}};
    round(time);
  }
  void come_back(Nanos time) {
    report.status = static_cast<std::int64_t>(monitor::State::kSynced);
    records::Dropout& dropout = report.history.numbered(report.dropouts);
    dropout.length = HostTime{time} - dropout.began;
    round(time);
    round(time + 1s);
  }

  [[nodiscard]] std::vector<Period> gaps(const Period& window) const {
    return unaccounted(guest_history(state.path(), "", {window}).claims.at(""), window);
  }

  ScratchFolder state;
  records::GuestReport report = synced_report();
  StatusChanges changes;
  bool keeps_lines = true;
  Nanos lag{};
};

TEST_F(GuestHistoryTest, TheGapsAreWhatTheRecordDoesNotReach) {
  round(110s);
  const Period synced = read_record(record_file(state.path())).at(0).period;
  EXPECT_THAT(gaps({90s, 120s}),
              testing::ElementsAre(Period{90s, synced.since - 1ns}, Period{synced.until + 1ns, 120s}));
}

TEST_F(GuestHistoryTest, ADropoutThatGoesOnIsNoGapWhileItIsWatched) {
  leave(105s);
  round(108s);
  EXPECT_THAT(gaps({105s, 120s}), testing::ElementsAre(Period{108s + 1ns, 120s}));
}

TEST_F(GuestHistoryTest, ALookJustBeforeADropoutEndsLeavesNoGap) {
  leave(105s);
  round(120s - 10ms);
  come_back(120s);
  EXPECT_THAT(gaps({101s, 120s + 500ms}), testing::IsEmpty());
}

TEST_F(GuestHistoryTest, ALogThatEndsInOneDropoutDoesNotSpeakForTheNext) {
  leave(105s);
  keeps_lines = false;
  come_back(106s);
  leave(110s);
  come_back(112s);
  EXPECT_THAT(gaps({110s, 112s}), testing::ElementsAre(Period{110s, 112s}));
}

TEST_F(GuestHistoryTest, LostLinesAreOfNoTimeThatIsProvedGood) {
  round(109s);
  keeps_lines = false;
  leave(110s);
  come_back(112s);
  keeps_lines = true;
  leave(120s);
  EXPECT_THAT(guest_history(state.path(), "", {{103s, 108s}}).events, testing::IsEmpty());
  EXPECT_EQ(guest_history(state.path(), "", {{103s, 111s}}).events.at(0).at("lost"), 2);
}

TEST_F(GuestHistoryTest, ADropoutIsNotListedForTheWaitOfItsLastLine) {
  leave(110s);
  lag = 900ms;
  come_back(112s);
  EXPECT_EQ(guest_history(state.path(), "", {{112s, 113s}}).events.size(), 2);
  EXPECT_THAT(guest_history(state.path(), "", {{112010ms, 113s}}).events, testing::IsEmpty());
}

TEST_F(GuestHistoryTest, ADropoutWhoseEndIsLostWithABootDoesNotLastUntilTheNext) {
  leave(110s);
  keeps_lines = false;
  const std::uint64_t boot = report.first_agent_id;
  report = synced_report();
  report.first_agent_id = boot + 1;
  changes = StatusChanges{};
  round(150s);
  keeps_lines = true;
  leave(160s);
  const Claims claims = guest_history(state.path(), "", {{120s, 140s}}).claims.at("");
  EXPECT_THAT(judge(claims, {120s, 140s}), testing::Each(testing::Field(&Part::verdict, Verdict::kUnknown)));
}

TEST_F(GuestHistoryTest, ALineThatAHeldClockDatesLateIsListedForAllOfItsDropout) {
  const nlohmann::json line{{"to", "HOLDOVER"}, {"cause", "marker"}, {"began_ns", 5},
                            {"time_ns", 5},     {"age_ns", 0},       {"logged_utc_ns", Nanos{115s}.count()}};
  append_events(state.path(), {line.dump()}, 1 << 20);
  keeps_lines = false;
  leave(105s);
  come_back(116s);
  EXPECT_EQ(guest_history(state.path(), "", {{107s, 110s}}).events.size(), 1);
}

TEST_F(GuestHistoryTest, ALineIsListedThoughTheClockIsSetBackBeforeTheNext) {
  leave(105s);
  const nlohmann::json line{{"to", "SYNCED"}, {"age_ns", 0}, {"logged_utc_ns", Nanos{50s}.count()}};
  append_events(state.path(), {line.dump()}, 1 << 20);
  EXPECT_EQ(guest_history(state.path(), "", {{105s, 105s}}).events.size(), 1);
}

TEST_F(GuestHistoryTest, LinesThatGiveNoAgeAreDatedByThePromptest) {
  const auto log = [&](Nanos time, Nanos logged, nlohmann::json line) {
    line.update({{"time_ns", time.count()}, {"logged_utc_ns", logged.count()}, {"epoch", 1}});
    append_events(state.path(), {line.dump()}, 1 << 20);
  };
  log(10s, 510s + 1ms, {{"to", "HOLDOVER"}, {"cause", "marker"}, {"began_ns", Nanos{9900ms}.count()}});
  log(10s + 50ms, 510s + 900ms,
      {{"to", "SYNCED"}, {"cause", "bound_proved"}, {"length_ns", Nanos{150ms}.count()}});
  const Claims claims = guest_history(state.path(), "", {{500s, 520s}}).claims.at("");
  EXPECT_EQ(judge(claims, {509s, 509s + 800ms}).size(), 1);
  EXPECT_EQ(judge(claims, {509s + 800ms, 510s}).at(0).verdict, Verdict::kUnknown);
  const Part dropout = judge(claims, {509s + 910ms, 520s}).at(0);
  EXPECT_EQ(dropout.verdict, Verdict::kBad);
  EXPECT_LT(std::chrono::abs(dropout.period.until - (510s + 50ms)), 5ms);
}

}  // namespace
}  // namespace cotime::events
