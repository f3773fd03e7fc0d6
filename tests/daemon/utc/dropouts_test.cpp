#include <gtest/gtest.h>

#include "daemon/utc/rig.h"
#include "daemon/utc/utc_dropouts.h"

namespace cotime::utc {
namespace {

TEST(UtcDropouts, EachLossThatAReaderSeesIsCountedOnceWithItsCause) {
  Rig rig(kDeclared + event("step_ns = 1000000\nat = 10"));
  host::UtcDropoutCounter counter;
  rig.on_publication = [&](const records::Translation& each) { static_cast<void>(counter.add(each, true)); };
  const auto expect = [&](Nanos by, std::uint64_t count, std::string_view cause, Nanos began, Nanos length) {
    rig.run_until(by);
    ASSERT_EQ(counter.dropouts().count, count);
    const host::UtcDropout& dropout = counter.dropouts().numbered(count);
    EXPECT_EQ(dropout.cause_name(), cause);
    EXPECT_LT(std::chrono::abs(dropout.began_utc - rig.truth.utc(began)), 10ms);
    EXPECT_LT(std::chrono::abs(dropout.length - length), 30ms);
    const Nanos from = dropout.began.time_since_epoch() - Rig::kUptime;
    EXPECT_EQ(rig.translate(from - 1ms).status, COTIME_SYNCED);
    EXPECT_EQ(rig.translate(from + dropout.length / 2).status, COTIME_HOLDOVER);
    EXPECT_EQ(rig.translate(from + dropout.length + 1ms).status, COTIME_SYNCED);
  };
  rig.run_until(5s);
  rig.now += 100ms;
  expect(6s, 1, "utc_daemon_stalled", 5s, 100ms);
  expect(30s, 2, "utc_clock_broke", 10s, 10s);
  rig.raise_alarm();
  rig.now += 1s;
  expect(40s, 3, "utc_reference", 30s, 1s);

  rig.now += 2s;
  rig.restart_daemon();
  counter = {};
  counter.inherit(rig.page->latest().value());
  expect(50s, 1, "utc_daemon_down", 40s, 2s);
}

TEST(UtcDropouts, NoneIsCountedWithNoLimitOrNoGuest) {
  for (const bool has_guests : {false, true}) {
    Rig rig(has_guests ? "" : kDeclared);
    host::UtcDropoutCounter counter;
    rig.on_publication = [&](const records::Translation& each) {
      EXPECT_FALSE(counter.add(each, has_guests));
    };
    rig.run_until(1s);
    rig.now += 1s;
    rig.run_until(3s);
    EXPECT_EQ(counter.dropouts().count, 0U);
  }
}

// It would never end, and nor would its alert.
TEST(UtcDropouts, NoneIsInheritedOnceTheLimitIsRemoved) {
  Rig before(kDeclared);
  before.run_until(1s);
  host::UtcDropoutCounter counter;
  counter.inherit(before.page->latest().value());
  Rig after("");
  after.run_until(2s);
  EXPECT_FALSE(counter.add(after.page->latest().value(), true));
  EXPECT_EQ(counter.dropouts().count, 0U);
}

}  // namespace
}  // namespace cotime::utc
