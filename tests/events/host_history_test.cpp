#include <gmock/gmock.h>

#include <fstream>

#include "events/files.h"
#include "events/history.h"
#include "events/watch.h"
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
  const auto record = [&](const char* guest, const Period& period) {
    std::filesystem::create_directory(log_folder(logs.path(), guest));
    const auto slot = transport::Snapshot<Stretch>::of({period, Stretch::Kind::kSynced});
    std::ofstream(record_file(log_folder(logs.path(), guest)), std::ios::app)
        .write(reinterpret_cast<const char*>(&slot), sizeof slot);
  };
  record("press", {0s, 50s});
  record("lathe", {0s, 100s});
  record("lathe", {200s, 300s});
  log(not_on_the_host(300s).incident, 300s);
  EXPECT_TRUE(ask({60s, 70s}).claims.contains("press"));
  EXPECT_FALSE(ask({210s, 220s}).claims.contains("press"));
}

TEST_F(HostHistoryTest, AWrongStretchHadEndedWhenItWasLogged) {
  log({{1, false, 1}, std::string(kWrongCause), 100s, 1h}, 101s);
  EXPECT_EQ(ask({0s, 1000s}).events.at(0).at("length_ns"), Nanos{1s}.count());
  EXPECT_THAT(ask({102s, 1000s}).events, testing::IsEmpty());
}

}  // namespace
}  // namespace cotime::events
