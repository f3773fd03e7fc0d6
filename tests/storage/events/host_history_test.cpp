#include <gmock/gmock.h>

#include <fstream>

#include "storage/events/files.h"
#include "storage/events/guest_count.h"
#include "storage/events/history.h"
#include "storage/events/watch.h"
#include "support/scratch_folder.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;

class HostHistoryTest : public testing::Test {
 protected:
  void log(const Incident& incident, Nanos logged) const {
    nlohmann::json line = describe(incident);
    line["logged_utc_ns"] = logged.count();
    append_events(log_folder(logs.path(), "press"), {line.dump()}, 1 << 20);
  }

  // Release 0.6.0 gave no `tag`.
  void record(const char* guest, const Period& period, std::uint32_t tag = 0) const {
    std::filesystem::create_directory(log_folder(logs.path(), guest));
    const auto slot = transport::Snapshot<Stretch>::of({period, Stretch::Kind::kSynced, Reason::kNone, tag});
    std::ofstream(record_file(log_folder(logs.path(), guest)), std::ios::app)
        .write(reinterpret_cast<const char*>(&slot), sizeof slot);
  }

  // Another guest is there throughout, and the guest count has two from second 100 on.
  void keep_a_guest_count() const {
    record("lathe", {0s, 300s}, 1);
    extend_record(guest_count_file(logs.path()),
                  {count_sample({0s, 100s}, 1), count_sample({100s, 300s}, 2)});
  }

  [[nodiscard]] bool is_clear(const Period& period) const {
    const History history = ask(period);
    return history.events.empty() && history.unknown_guests.empty() &&
           std::ranges::all_of(history.claims,
                               [&](const auto& guest) { return not_good(guest.second, period).empty(); });
  }

  [[nodiscard]] History ask(const Period& period) const {
    return host_history(logs.path(), "", "", {period});
  }

  ScratchFolder logs{"/dev/shm"};
};

TEST_F(HostHistoryTest, AGuestThatLeftUnseenIsAskedAboutUntilItWasFoundGone) {
  log({{1, true, 1}, std::string(kGuestMissing), 100s}, 200s);
  EXPECT_TRUE(ask({150s, 160s}).claims.contains("press"));
  EXPECT_FALSE(ask({201s, 210s}).claims.contains("press"));
}

TEST_F(HostHistoryTest, LinesThatWereNotReadAreNotMissing) {
  for (std::uint64_t number = 1; number <= 30; ++number) {
    const Nanos began = number * 10s;
    log({{1, true, number}, "marker", began}, began);
    log({{1, true, number}, "marker", began, 5s}, began + 5s);
  }
  const History history = ask({62s, 1000s});
  ASSERT_EQ(history.events.size(), 25);
  EXPECT_FALSE(history.events[0].contains("missed"));
}

TEST_F(HostHistoryTest, ADropoutWithAStepInItIsListedOnBothSides) {
  log({{1, true, 1}, "utc_clock_broke", 500s, 10s, 0, {}, 390s}, 391s);
  for (const Nanos time : {385s, 500s}) EXPECT_EQ(ask({time, time}).events.size(), 1);
  EXPECT_THAT(ask({392s, 499s}).events, testing::IsEmpty());
}

TEST_F(HostHistoryTest, AGuestOfTheLastReleaseStaysUntilAllRecordsBreakOff) {
  record("press", {0s, 50s});
  record("lathe", {0s, 100s});
  record("lathe", {200s, 300s});
  log(not_on_the_host(300s).incident, 300s);
  EXPECT_TRUE(ask({60s, 70s}).claims.contains("press"));
  EXPECT_FALSE(ask({210s, 220s}).claims.contains("press"));
}

TEST_F(HostHistoryTest, ALineOfAClockThatWasSetBackDoesNotPutItsGuestOnTheHostEarlier) {
  keep_a_guest_count();
  record("press", {100s, 110s}, 1);
  log({{1, true, 1}, std::string(kGuestMissing), 110s}, 20s);
  EXPECT_FALSE(ask({50s, 60s}).claims.contains("press"));
  EXPECT_THAT(ask({50s, 60s}).unknown_guests, testing::IsEmpty());
  EXPECT_TRUE(is_clear({101s, 109s}));
}

TEST_F(HostHistoryTest, AGuestsFirstLinesWereLostOnlyWhileTheRollHadIt) {
  keep_a_guest_count();
  log({{1, true, 3}, "marker", 200s, 1s}, 201s);
  EXPECT_TRUE(is_clear({50s, 60s}));
  for (const Period& period : {Period{50s, 160s}, Period{150s, 160s}}) {
    EXPECT_THAT(ask(period).unknown_guests, testing::SizeIs(1));
    EXPECT_EQ(ask(period).events.at(0).at("missed"), 2);
  }
}

TEST_F(HostHistoryTest, AStretchThatTheLastReleaseRewroteFillsNoGapInTheRoll) {
  record("lathe", {0s, 300s});
  extend_record(guest_count_file(logs.path()), {count_sample({50s, 100s}, 1), count_sample({150s, 300s}, 1)});
  EXPECT_TRUE(is_clear({10s, 100s}));
  EXPECT_FALSE(is_clear({110s, 120s}));
  EXPECT_TRUE(is_clear({150s, 290s}));
}

TEST_F(HostHistoryTest, WithNoRollTheyMayBeOfAnyTime) {
  record("lathe", {0s, 300s});
  log({{1, true, 3}, "marker", 200s, 1s}, 201s);
  EXPECT_TRUE(ask({50s, 60s}).claims.contains("press"));
}

TEST_F(HostHistoryTest, LostLinesAreOfNoTimeThatIsProvedGood) {
  keep_a_guest_count();
  record("press", {100s, 150s}, 1);
  log({{1, true, 3}, "marker", 200s, 1s}, 201s);
  EXPECT_TRUE(is_clear({110s, 150s}));
  EXPECT_EQ(ask({110s, 151s}).events.size(), 1);
}

TEST_F(HostHistoryTest, AGuestThatIsBackMayNeverHaveStopped) {
  const ScratchFolder regions{"/dev/shm"};
  static_cast<void>(regions.write("guest-press", ""));
  record("press", {0s, 50s});
  log({{1, true, 1}, std::string(kGuestStopped), 50s, 100s}, 150s);
  EXPECT_TRUE(host_history(logs.path(), regions.path(), "", {{60s, 70s}}).claims.contains("press"));
}

TEST_F(HostHistoryTest, ADropoutThatEndedUnseenIsBadOnlyWhileItWasSeen) {
  log({{1, true, 1}, "marker", 100s}, 101s);
  log({{1, true, 1}, "marker", 100s, {}, 0, {}, 200s}, 201s);
  const History history = ask({100s, 200s});
  const std::vector<Part> parts = judge(history.claims.at("press"), {100s, 200s});
  ASSERT_EQ(parts.size(), 2);
  EXPECT_EQ(parts[0].period, (Period{100s, 101s}));
  EXPECT_EQ(parts[0].verdict, Verdict::kBad);
  EXPECT_EQ(parts[1].verdict, Verdict::kUnknown);
}

TEST_F(HostHistoryTest, NoLineOfARevertCoversTimeThatIsProvedGood) {
  record("press", {0s, 150s}, 1);
  for (const std::optional<Nanos> length : {std::optional<Nanos>{}, std::optional<Nanos>{60s}}) {
    log({{1, true, 1}, "daemon_silent", 100s, length}, 160s);
    for (const Period& period : {Period{}, Period{0s, 200s}})
      EXPECT_EQ(ask(period).events.at(0).at("began_utc_ns"), Nanos{150s}.count());
  }
}

TEST_F(HostHistoryTest, AStopThatWasLoggedAsTooLongEndsWhereTheRecordHasTheGuestBack) {
  record("press", {0s, 50s}, 1);
  record("press", {60s, 300s}, 1);
  log({{1, true, 1}, std::string(kGuestStopped), 50s, 250s}, 300s);
  EXPECT_EQ(ask({}).events.at(0).at("length_ns"), Nanos{10s}.count());
  EXPECT_THAT(ask({100s, 200s}).events, testing::IsEmpty());
}

TEST_F(HostHistoryTest, AWrongStretchHadEndedWhenItWasLogged) {
  log({{1, false, 1}, std::string(kWrongCause), 100s, 1h}, 101s);
  EXPECT_EQ(ask({0s, 1000s}).events.at(0).at("length_ns"), Nanos{1s}.count());
  EXPECT_THAT(ask({102s, 1000s}).events, testing::IsEmpty());
}

}  // namespace
}  // namespace cotime::events
