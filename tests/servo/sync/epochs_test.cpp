// A reference that changes or is stepped, and counters far from it.
#include <set>

#include "servo/sync/fixture.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;
using clock::Status;
using std::chrono::days;
using std::chrono::years;

class Epochs : public SettledGuest {
 protected:
  void expect_synced_within(Nanos limit) {
    const Tally tally = rig.run(3);
    EXPECT_EQ(tally.broken(), 0);
    EXPECT_LE(tally.synced_after.value_or(kUnbounded), limit);
    EXPECT_FALSE(needs_consent());
  }

  // Until the next round, nothing inside the guest can know.
  void change_reference(Nanos jump, std::uint64_t timescale) {
    rig.world.jump_reference(jump);
    rig.timescale.id = timescale;
    EXPECT_EQ(rig.run(0.001).backwards, 0);
  }

  bool needs_consent() { return rig.synchronizer().diagnostics().needs_new_epoch == 1; }
};

TEST_F(Epochs, ATimescaleThatIsAheadIsSetAtItsStart) {
  for (const Nanos jump : std::initializer_list<Nanos>{1ms, 37s, days{70}, years{57}}) {
    change_reference(jump, rig.timescale.id + 1);
    EXPECT_EQ(rig.model().epoch, rig.timescale.id);
    EXPECT_LE(std::abs(rig.error()), 1000);
    expect_synced_within(250ms);
  }
}

TEST_F(Epochs, ATimescaleThatIsSlightlyBehindIsSlewedTo) {
  change_reference(-900ms, 2);
  EXPECT_EQ(rig.model().epoch, 2U);
  EXPECT_GT(rig.error(), 890'000'000);
  expect_synced_within(2100ms);
}

TEST_F(Epochs, ATimescaleThatIsFarBehindWaitsForConsent) {
  rig.synchronizer().start_new_epoch();  // Too early to count.
  rig.run(0.001);
  change_reference(-1h, 2);
  const Tally waiting = rig.run(5);
  EXPECT_EQ(waiting.broken(), 0);
  EXPECT_EQ(rig.reading().error, kUnbounded);
  EXPECT_EQ(rig.model().epoch, 1U);
  EXPECT_TRUE(needs_consent());

  rig.synchronizer().start_new_epoch();
  expect_synced_within(250ms);
  EXPECT_EQ(rig.model().epoch, 2U);
}

TEST_F(Epochs, ConsentWaitsForTheDaemon) {
  change_reference(-1h, 2);
  rig.restart_agent();
  rig.synchronizer().start_new_epoch();
  rig.run_without_daemon(1);
  expect_synced_within(250ms);
}

TEST_F(Epochs, OnlyAnExchangeShowsThatConsentIsNeedless) {
  rig.synchronizer().start_new_epoch();
  rig.run_without_daemon(1);
  EXPECT_TRUE(rig.synchronizer().has_consent());
  rig.run(0.1);
  EXPECT_FALSE(rig.synchronizer().has_consent());
}

TEST_F(Epochs, AStalledExchangeDoesNotShowIt) {
  const auto usual = rig.world.to_host;
  rig.world.to_host = [](World&, Path) { return 5e9; };
  rig.freeze(1, 3s, false);
  rig.synchronizer().disrupt();
  rig.synchronizer().start_new_epoch();
  rig.run(0.001);
  ASSERT_FALSE(rig.synchronizer().evidence().empty());
  rig.world.to_host = usual;
  const std::uint64_t epoch = rig.model().epoch;
  rig.run(1);
  EXPECT_NE(rig.model().epoch, epoch);
}

TEST_F(Epochs, ConsentMayBeGivenInAdvanceButOnlyForAnotherTimescale) {
  rig.assurances = {.may_change_epoch = true};
  change_reference(-1h, 2);
  expect_synced_within(250ms);
  change_reference(-1h, 2);
  EXPECT_TRUE(needs_consent());
}

TEST_F(Epochs, AReferenceSteppedWithinOneTimescaleNeverRepeatsAnId) {
  std::set<std::uint64_t> used{rig.model().epoch};
  for (const Nanos step : std::initializer_list<Nanos>{-37s, -years{57}, years{57}, -37s}) {
    change_reference(step, 1);
    EXPECT_EQ(needs_consent(), step < 0s);
    rig.synchronizer().start_new_epoch();
    expect_synced_within(250ms);
    const std::uint64_t epoch = rig.model().epoch;
    EXPECT_TRUE(used.insert(epoch).second);

    rig.restart_agent();
    EXPECT_EQ(rig.run(1).dropouts, 0);
    EXPECT_EQ(rig.model().epoch, epoch);
  }
}

TEST_F(Epochs, AGuestThatReturnsToATimescaleNeverRepeatsAnId) {
  rig.assurances = {.may_change_epoch = true};
  std::set<std::uint64_t> used{rig.model().epoch};
  // More timescales than the ledger has room for, three times over.
  for (std::uint64_t move = 1; move <= 300; ++move) {
    change_reference(move % 2 == 0 ? 1h : -1h, move % 3 == 0 ? 1 : 2 + move % 100);
    EXPECT_TRUE(clock::names_timescale(rig.model().epoch, rig.timescale.id));
    ASSERT_TRUE(used.insert(rig.model().epoch).second) << move;
    if (move < 50 && move % 3 != 0) {
      EXPECT_EQ(rig.model().epoch, rig.timescale.id);
    }
    if (move % 5 == 0) rig.restart_agent();
  }
}

TEST(EpochLedger, GivesNoBareIdAfterAnEarlierPagesLedgerWasLost) {
  EpochLedger ledger;
  ledger.note(clock::drawn_epoch(7, 1), 7);
  EXPECT_NE(ledger.unused_on(9, host_time(1)), 9U);
  EXPECT_TRUE(names_timescale(ledger.unused_on(9, host_time(1)), 9));
}

// A revert brings back the ledger and the counter, but not the host's time.
TEST(EpochLedger, RepeatsNoIdAfterASnapshotsRevert) {
  EpochLedger snapshot;
  snapshot.note(7, 7);
  std::set<std::uint64_t> used{7};
  for (int revert = 0; revert < 1000; ++revert) {
    const std::uint64_t epoch = snapshot.unused_on(7, HostTime{revert * 1ms});
    ASSERT_TRUE(names_timescale(epoch, 7) && !clock::is_private(epoch));
    ASSERT_TRUE(used.insert(epoch).second);
  }
}

TEST_F(Epochs, ConsentOutlastsAPublicationThatIsDropped) {
  change_reference(-1h, 2);
  rig.synchronizer().start_new_epoch();
  rig.drops_publications = true;
  rig.run(0.02);
  rig.drops_publications = false;
  expect_synced_within(250ms);
  change_reference(-1h, 3);
  EXPECT_TRUE(needs_consent());
}

TEST_F(Epochs, AnotherHostGetsNoneOfTheOldOnesCalibration) {
  rig.world.to_host = [](World& world, Path) { return 4300 + world.exponential(100); };
  rig.run(2);
  ASSERT_NE(rig.synchronizer().diagnostics().calibration.asymmetry_ns, 0);
  change_reference(1h, 2);
  EXPECT_EQ(rig.synchronizer().diagnostics().calibration.asymmetry_ns, 0);
  rig.synchronizer().adopt({.asymmetry_ns = -1500});
  EXPECT_EQ(rig.synchronizer().diagnostics().calibration.asymmetry_ns, -1500);
}

TEST(Counters, MayHaveRunForCenturies) {
  for (const Nanos uptime : std::initializer_list<Nanos>{years{19}, years{250}}) {
    Rig rig(1);
    rig.world.jump_counter(uptime);
    const Tally tally = rig.run(1);
    EXPECT_EQ(tally.broken(), 0);
    EXPECT_LE(tally.synced_after.value_or(kUnbounded), 250ms);
  }
}

TEST(Counters, ThatNobodyVouchesForTrackTheReferenceWithNoBound) {
  Rig rig(1);
  rig.assurances = {.pauses_are_marked = false};
  rig.run(1);
  const Tally tally = rig.run(5);
  EXPECT_TRUE(tally.synced_errors.empty());
  EXPECT_EQ(rig.reading().status, Status::kHoldover);
  EXPECT_EQ(rig.reading().error, kUnbounded);
  EXPECT_LE(tally.worst(), 100);

  rig.assurances = {};
  EXPECT_LE(rig.run(1).synced_after.value_or(kUnbounded), 50ms);
  rig.assurances = {.pauses_are_marked = false};
  rig.run(0.001);
  EXPECT_EQ(rig.reading().error, kUnbounded);
}

}  // namespace
}  // namespace cotime::sync::rig
