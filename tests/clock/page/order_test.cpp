// What one handle may and may not go back for, and what handles can know of each other's readings.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstring>
#include <fstream>
#include <set>
#include <thread>

#include "clock/page/confinement.h"
#include "clock/page/epoch.h"
#include "clock/page/observer.h"
#include "clock/page/socket_permit.h"
#include "library/api/api.h"
#include "support/known_bug.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;

struct Order : testing::Test {
  Order() {
    rig.set(HostTime{5000s}, Rig::kTimescale);
    rig.advance(4ms);
    clock = rig.open();
    before = now(clock);
  }

  // The counter leaps with no marker, and the handle reads there.
  std::int64_t leap(Nanos span) {
    rig.jump(span);
    rig.run_free();
    return now(clock).time_ns;
  }

  // The counter leaps, and is put right under a dated marker before the agent looks. Only an observer reads
  // there.
  void leap_unseen() {
    clock = open_as_observer(rig);
    rig.jump(100s);
    now(clock);
    rig.mark();
    rig.jump(-100s);
    for (int round = 0; round < 2; ++round, rig.advance(30ms)) {
      static_cast<void>(rig.writer->check());
      rig.resync();
    }
    ASSERT_EQ(now(rig.open()).status, COTIME_SYNCED);
  }

  void expect_true_bound(const cotime_reading& reading) const {
    EXPECT_NE(reading.status, COTIME_UNSYNCED);
    EXPECT_LE(std::abs(reading.time_ns - ns(rig.truth())), reading.error_ns);
  }

  // Of a reading that has the right time. Any other counts as UNSYNCED.
  [[nodiscard]] int status_of(const Handle& handle) const {
    const cotime_reading reading = now(handle);
    return reading.time_ns == ns(rig.truth()) ? reading.status : COTIME_UNSYNCED;
  }

  void consent() { rig.set(rig.truth(), drawn_epoch(rig.writer->current().epoch, ++consents)); }

  void hand_over() {
    fs::remove(rig.page);
    rig.mend();
  }

  enum class ItsCeiling : bool { kLost, kKept };

  void lose_page_between_agents(ItsCeiling ceiling = ItsCeiling::kLost) {
    rig.writer.reset();
    fs::remove(rig.page);
    if (ceiling == ItsCeiling::kLost) fs::remove(beside(rig.page, kCeilingSuffix));
    rig.start_agent();
    rig.writer->current().ceiling == Status::kUnsynced ? rig.set(rig.truth(), Rig::kTimescale)
                                                       : rig.run_free();
    rig.advance(1s);
  }

  void lose_every_file_between_agents() {
    rig.writer.reset();
    rig.replace_region();
    lose_page_between_agents();
  }

  void expect_synced() {
    now(clock);             // One that follows is never SYNCED,
    rig.advance(kQuantum);  // and stands at the top of its quantum.
    EXPECT_EQ(now(clock).status, COTIME_SYNCED);
    EXPECT_EQ(now(clock).time_ns, ns(rig.truth()));
  }

  // As a VM finds its device after a restore: the new launch's region is marked, and nobody has claimed it.
  void restore_on(std::uint64_t timescale, HostTime date) {
    std::memset(static_cast<void*>(reinterpret_cast<std::byte*>(&rig.host_status()) - 64), 0,
                transport::kTranslationPageOffset - 64);
    rig.host_status().serve(timescale, records::HostStatus::kUnknownReference);
    transport::raise_marker(rig.host_status(), [&] { return records::Dated{timescale, date}; });
  }

  Rig rig;
  Handle clock{nullptr, cotime_close};
  cotime_reading before{};
  std::uint64_t consents = 0;
};

TEST_F(Order, AJumpBackThatNobodyMarksHoldsTheHandleAndTakesItsBound) {
  rig.advance(100ms);
  const cotime_reading last = now(clock);
  rig.jump(-50ms);
  const cotime_reading held = now(clock);
  EXPECT_EQ(held.time_ns, ns(top_of(host_time(last.time_ns))));
  EXPECT_TRUE(distrusted(held));
  EXPECT_GT(held.disruptions, last.disruptions);
  rig.advance(60ms);
  EXPECT_TRUE(distrusted(now(clock))) << "it is still 50 ms behind";
}

TEST_F(Order, AHandleThatIsAheadOfANewPageStandsInAPrivateEpochUntilItIsPassed) {
  const std::int64_t ahead = leap(5s);
  lose_every_file_between_agents();
  const cotime_reading held = now(clock);
  EXPECT_GE(held.time_ns, ahead);
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_TRUE(is_private(now(clock).epoch));
  rig.advance(5s);
  rig.resync();
  expect_synced();
  EXPECT_EQ(now(clock).epoch, now(rig.open()).epoch);
}

TEST_F(Order, ConsentReleasesSuchAHandleWhetherOrNotItHasFollowed) {
  const std::int64_t ahead = leap(24h);
  const Handle idle = rig.open();
  now(idle);
  lose_every_file_between_agents();
  ASSERT_GE(now(clock).time_ns, ahead);
  consent();
  expect_synced();
  now(idle);
  EXPECT_EQ(now(idle).time_ns, ns(rig.truth()));

  const std::int64_t again = leap(5s);
  lose_every_file_between_agents();
  EXPECT_GE(now(clock).time_ns, again) << "that consent is spent";
}

TEST_F(Order, TheBootIsNotedAtOnceThoughTheStateFolderDoesNotExistYet) {
  rig.writer.reset();
  fs::remove_all(rig.sources.state);
  rig.start_agent();
  rig.mend();
  const auto end = std::chrono::steady_clock::now() + 20s;
  for (; !fs::exists(rig.sources.state / "last-page"); std::this_thread::sleep_for(1ms))
    ASSERT_LT(std::chrono::steady_clock::now(), end);
}

// The new epoch's first model is a bend, whose other leg has the old epoch.
TEST_F(Order, ACounterThatGoesBackJustAfterAMoveDoesNotBringTheOldEpochBack) {
  for (const bool reads_first : {true, false}) {
    const Handle observer = open_as_observer(rig);
    const std::uint64_t old_epoch = now(clock).epoch;
    rig.host_status().timescale = ++rig.timescale;
    static_cast<void>(rig.writer->check());
    rig.set(rig.truth() + 700s, rig.timescale);
    rig.advance(1ms);
    const cotime_reading moved = now(reads_first ? clock : observer);
    ASSERT_NE(moved.epoch, old_epoch);
    rig.mark();
    rig.jump(-5s);
    const cotime_reading held = now(clock);
    EXPECT_GE(held.time_ns, moved.time_ns);
    EXPECT_EQ(held.epoch, moved.epoch);
    static_cast<void>(rig.writer->check());
    rig.resync();
    rig.advance(1s);
  }
}

TEST_F(Order, AHandleThatOutlivesEveryTraceOfItsPageKeepsItsOrder) {
  const std::int64_t ahead = leap(5s);
  rig.writer.reset();
  rig.replace_region();
  fs::remove_all(rig.sources.state);
  lose_page_between_agents();
  for (int look = 0; look < 5; ++look, rig.advance(300ms)) EXPECT_GE(now(clock).time_ns, ahead);
  EXPECT_TRUE(is_private(now(clock).epoch));
  known_bug("first-epoch-is-used-again", now(rig.open()).epoch != before.epoch);
  expect_true_bound(now(rig.open()));
}

TEST_F(Order, ConsentSetsBackAHandleThatWasIdleThroughItAndThroughLosses) {
  for (const auto* steps : {"c", "hc", "ch", "hchh", "cl", "lc", "lhch"}) {
    SCOPED_TRACE(steps);
    leap(24h);
    for (const char step : std::string_view(steps)) {
      if (step == 'c') consent();
      if (step == 'h') hand_over();
      if (step == 'l') lose_page_between_agents();
    }
    rig.resync();
    rig.advance(1ms);
    expect_synced();
  }
}

TEST_F(Order, AConsentThatTheHandleHasSeenDoesNotSetItBackLater) {
  leap(24h);
  consent();
  expect_synced();
  hand_over();
  now(clock);
  const std::int64_t ahead = leap(5s);
  rig.jump(-5s);
  hand_over();
  EXPECT_GE(now(clock).time_ns, ahead);
  lose_every_file_between_agents();
  EXPECT_GE(now(clock).time_ns, ahead);
}

TEST_F(Order, ALivingAgentGoesOnAboveAMarkerThatACutHasErased) {
  rig.freeze(1s);
  rig.mark();
  const std::int64_t stood = now(clock).time_ns;
  fs::resize_file(rig.sources.region, 0);
  static_cast<void>(rig.writer->check());
  rig.replace_region();
  rig.mend();
  EXPECT_GE(now(rig.open()).time_ns, stood);
}

TEST_F(Order, ACutPutsTheClockNoFurtherAheadThanAMarkerWould) {
  fs::resize_file(rig.sources.region, 0);
  static_cast<void>(rig.writer->check());
  rig.advance(10ms);
  rig.replace_region();
  rig.mend();
  EXPECT_LT(now(rig.open()).time_ns, ns(rig.truth() + kQuantum + 1us));
}

TEST_F(Order, AJumpWhoseMarkerACutHasErasedDoesNotMisplaceTheNextMarker) {
  for (const Nanos jump : {-2s, 2s}) {
    rig.jump(jump);
    rig.mark();
    fs::resize_file(rig.sources.region, 0);
    rig.replace_region();
    rig.mend();
    rig.run_free();
    rig.advance(8ms);
    const std::int64_t last = now(rig.open()).time_ns;
    rig.mark();
    EXPECT_GE(now(rig.open()).time_ns, last);
    EXPECT_LT(now(rig.open()).time_ns, last + 1'000'000);
  }
}

TEST_F(Order, NoHandleReturnsToItsEpochWhileItsRegionIsBeingMadeWhole) {
  fs::resize_file(rig.sources.region, 0);
  ASSERT_NE(now(clock).epoch, before.epoch);
  fs::resize_file(rig.sources.region, transport::kRegionSize);
  rig.advance(30ms);
  now(clock);
  EXPECT_TRUE(is_private(now(clock).epoch));
}

TEST_F(Order, AHandleThatSleptThroughACutOfItsRegionLeavesTheSharedEpoch) {
  rig.writer.reset();
  fs::resize_file(rig.sources.region, 0);
  rig.repair_region();
  rig.mark();
  EXPECT_TRUE(is_private(now(clock).epoch));
}

TEST_F(Order, SoDoesOneWhoseSuccessorHasSeenAnotherTimescale) {
  rig.writer.reset();
  fs::remove(rig.page);
  rig.host_status().serve(++rig.timescale, records::HostStatus::kUnknownReference);
  rig.start_agent();
  EXPECT_NE(now(clock).epoch, before.epoch);
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Order, NoTwoHandlesDrawOnePrivateEpoch) {
  std::vector<Handle> handles;
  while (handles.size() < 600) handles.push_back(rig.open());
  fs::resize_file(rig.sources.region, 0);
  std::set<std::uint64_t> epochs;
  for (const Handle& each : handles) epochs.insert(now(each).epoch);
  EXPECT_EQ(epochs.size(), handles.size());
}

TEST_F(Order, AVmThatIsRestoredWithNoAgentKeepsItsPage) {
  rig.writer.reset();
  restore_on(Rig::kTimescale + 1, HostTime{10s});
  ASSERT_EQ(open_result(rig.page), 0);
  rig.start_agent();
  EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
  ASSERT_EQ(rig.writer->current().epoch, before.epoch) << "or the first exchange would set the clock";
  EXPECT_GE(now(rig.open()).time_ns, before.time_ns);
  EXPECT_TRUE(distrusted(now(rig.open())));
}

TEST_F(Order, OneWhoseRegionIsAnotherFileTooIsNotSetOnAnotherTimescale) {
  rig.writer.reset();
  rig.replace_region();
  restore_on(Rig::kTimescale + 1, HostTime{10s});
  rig.start_agent();
  static_cast<void>(rig.writer->check());
  rig.mend();
  const cotime_reading first = now(rig.open());
  EXPECT_GE(first.time_ns, before.time_ns);
  EXPECT_TRUE(distrusted(first));
  EXPECT_TRUE(names_timescale(first.epoch, Rig::kTimescale)) << "so leaving it needs consent";
}

TEST_F(Order, ASlewToAnotherTimescaleThatIsPublishedLateDoesNotStepBack) {
  const RawTime from = rig.next_switch();
  const HostTime time = time_at(rig.writer->current(), from);
  rig.advance(4ms);
  const cotime_reading last = now(clock);
  constexpr std::uint64_t kOther = Rig::kTimescale + 1;
  rig.publish({.target = {from, time - 500ms, ppm(0)},
               .slew = {from, time, times(0.5)},
               .ceiling = Status::kHoldover,
               .epoch = kOther});
  const cotime_reading next = now(clock);
  EXPECT_EQ(next.epoch, kOther);
  EXPECT_GE(next.time_ns, last.time_ns);
}

TEST_F(Order, AStampKeepsItsBoundBetweenACutAndTheHandover) {
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED);
  fs::resize_file(rig.page, 0);
  const cotime_reading meanwhile = converted(clock, stamp);
  known_bug("stamps-lose-their-bound-before-a-handover", meanwhile.status == COTIME_SYNCED);
  EXPECT_TRUE(distrusted(meanwhile));
  EXPECT_EQ(meanwhile.time_ns, before.time_ns);
  rig.mend();
  EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED) << "the handover gives the bound back";
}

TEST_F(Order, SoDoesOneWhoseCeilingIsCut) {
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  fs::resize_file(beside(rig.page, kCeilingSuffix), 0);
  EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED);
  EXPECT_TRUE(distrusted(converted(clock, cotime_stamp_now(clock.get()))));
  rig.mend();
  EXPECT_EQ(converted(clock, stamp).status, COTIME_SYNCED);
}

TEST_F(Order, ButNotOnceAnAgentHasGoneOnWhereTheHandleCannotFollow) {
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  rig.writer.reset();
  fs::resize_file(beside(rig.page, kCeilingSuffix), 0);
  ASSERT_EQ(converted(clock, stamp).status, COTIME_SYNCED);
  lose_page_between_agents();
  fs::remove(rig.page);
  EXPECT_TRUE(distrusted(converted(clock, stamp)));
}

TEST_F(Order, NoReadWaitsForAnAgentThatDiesAsItPublishesASlewBack) {
  for (const platform::Point last : kPublishPoints) {
    rig.hook.action = [last](platform::Point point) {
      if (point == last) throw point;
    };
    EXPECT_THROW(rig.steer(-1h, times(0.5)), platform::Point);
    rig.hook.action = {};
    for (int read = 0; read < 4; ++read) {
      rig.advance(100s);
      if (read == 2) rig.start_agent();
      const cotime_reading reading = now(read % 2 == 0 ? rig.open() : open_as_observer(rig));
      EXPECT_GT(reading.time_ns, std::exchange(before, reading).time_ns);
      EXPECT_FALSE(distrusted(reading) || is_private(reading.epoch));
    }
  }
}

TEST_F(Order, ALostPageIsNoConsentToAnotherTimescale) {
  rig.writer.reset();
  fs::remove(rig.page);
  restore_on(Rig::kTimescale + 1, HostTime{10s});
  rig.start_agent();
  rig.mend();
  rig.run_free();
  rig.advance(1s);
  now(clock);
  EXPECT_GE(now(clock).time_ns, before.time_ns);
  EXPECT_GE(now(rig.open()).time_ns, before.time_ns);
  EXPECT_TRUE(names_timescale(now(rig.open()).epoch, Rig::kTimescale)) << "so leaving it needs consent";
}

TEST_F(Order, NorIsOneThatIsLostWithItsCeiling) {
  rig.writer.reset();
  restore_on(Rig::kTimescale + 1, HostTime{10s});
  rig.freeze(-4990s);
  fs::remove(rig.page);
  fs::remove(beside(rig.page, kCeilingSuffix));
  rig.start_agent();
  rig.set(rig.truth(), Rig::kTimescale + 1);
  rig.advance(1s);
  now(clock);
  EXPECT_GE(now(clock).time_ns, before.time_ns);
  consent();
  expect_synced();
}

TEST_F(Order, AClockGoesOnFromTheCeilingOfALostPageThoughAnotherAgentDiesBeforeItIsSet) {
  const std::int64_t ahead = leap(5s);
  rig.writer.reset();
  fs::remove(rig.page);
  rig.start_agent();
  lose_page_between_agents(ItsCeiling::kKept);
  EXPECT_GE(now(rig.open()).time_ns, ahead + 1'000'000'000);
  EXPECT_TRUE(distrusted(now(rig.open())));
  rig.resync();
  rig.advance(11s);
  rig.resync();
  expect_synced();
}

TEST_F(Order, TheCeilingAloneKeepsTheFirstEpochFromBeingUsedAgain) {
  rig.writer.reset();
  rig.replace_region();
  fs::remove_all(rig.sources.state);
  lose_page_between_agents(ItsCeiling::kKept);
  EXPECT_NE(now(rig.open()).epoch, before.epoch);
}

TEST_F(Order, OldCopiesOfBothFilesDoNotBringAConsentBack) {
  const fs::path ceiling = beside(rig.page, kCeilingSuffix);
  consent();
  for (const fs::path& file : {rig.page, ceiling}) fs::copy_file(file, file.string() + ".old");
  consent();
  rig.steer(1s, times(2));
  rig.advance(2s);
  const std::int64_t last = now(clock).time_ns;
  rig.writer.reset();
  for (const fs::path& file : {rig.page, ceiling})
    fs::copy_file(file.string() + ".old", file, fs::copy_options::overwrite_existing);
  EXPECT_GE(now(clock).time_ns, last);
}

TEST_F(Order, ASlewToAnotherTimescaleDoesNotStepBack) {
  const RawTime from = rig.next_switch();
  const HostTime time = time_at(rig.writer->current(), from);
  rig.advance(30us);
  const cotime_reading last = now(clock);
  rig.publish({{from, time - 200ms, ppm(0)},
               {from, time, times(0.5)},
               {100ns},
               Status::kHoldover,
               Rig::kTimescale + 1});
  EXPECT_GE(now(rig.open()).time_ns, last.time_ns);
  ASSERT_NE(now(clock).epoch, last.epoch);
  EXPECT_GE(now(clock).time_ns, last.time_ns);
}

TEST_F(Order, ConsentReleasesAHandleFromALeapThatTheAgentNeverSaw) {
  leap_unseen();
  consent();
  const cotime_reading released = now(clock);
  EXPECT_EQ(released.status, COTIME_SYNCED);
  EXPECT_EQ(released.time_ns, ns(rig.truth()));
  EXPECT_NE(released.epoch, before.epoch);
  rig.resync();
  EXPECT_EQ(now(rig.open()).epoch, released.epoch) << "one consent begins one epoch";
}

TEST_F(Order, TheEpochChangesWithThatStepBackWhicheverCallComesFirst) {
  leap_unseen();
  const cotime_reading held = now(clock);
  consent();
  cotime_synced_until(clock.get());
  const cotime_reading next = now(clock);
  ASSERT_LT(next.time_ns, held.time_ns);
  EXPECT_NE(next.epoch, held.epoch);
}

TEST_F(Order, AnOldStampKeepsItsEpoch) {
  const cotime_stamp stamp = cotime_stamp_now(clock.get());
  rig.freeze(-100s);
  consent();
  for (int round = 0; round < 3000; ++round) rig.resync();
  EXPECT_EQ(converted(clock, stamp).time_ns, before.time_ns);
  EXPECT_EQ(converted(clock, stamp).epoch, before.epoch);
  EXPECT_NE(now(clock).epoch, before.epoch);
}

TEST_F(Order, ANewHandleIsNotBelowAnOldOneAfterALossWithNoAgent) {
  leap(5s);
  for (const ItsCeiling ceiling : {ItsCeiling::kLost, ItsCeiling::kKept, ItsCeiling::kLost}) {
    rig.writer.reset();
    rig.advance(10s);
    const std::int64_t last = now(open_as_observer(rig)).time_ns;
    lose_page_between_agents(ceiling);
    EXPECT_GE(now(rig.open()).time_ns, last + 1'000'000'000);
  }
}

TEST_F(Order, NorDoesSuchALossBringBackAMarkedLeap) {
  rig.writer.reset();
  rig.advance(300ms);
  rig.mark();
  rig.jump(1h);
  lose_page_between_agents();
  const Nanos lead = host_time(now(rig.open()).time_ns) - rig.truth();
  EXPECT_LE(std::chrono::abs(lead), 67us);
}

TEST_F(Order, ANewHandleIsNotBelowAnOldOneThoughTheRegionIsLostToo) {
  const std::int64_t ahead = leap(5s);
  lose_every_file_between_agents();
  const cotime_reading fresh = now(rig.open());
  known_bug("handles-disagree-after-a-loss", fresh.time_ns >= ahead);
  expect_true_bound(fresh);
  EXPECT_NE(fresh.epoch, before.epoch);
  EXPECT_GE(now(clock).time_ns, ahead);
  EXPECT_NE(now(clock).epoch, fresh.epoch);
}

TEST_F(Order, ACutRegionPutsNobodyBelowAnObserver) {
  rig.sources.reference = [&](const auto&) { return records::Dated{rig.timescale, rig.truth()}; };
  for (const bool agent_lives : {true, false}) {
    rig.start_agent();
    rig.advance(100ms);
    const cotime_reading last = now(open_as_observer(rig));
    ASSERT_EQ(last.status, COTIME_SYNCED);
    rig.mark();
    rig.jump(1h);
    fs::resize_file(rig.sources.region, 0);
    rig.replace_region();
    agent_lives ? static_cast<void>(rig.writer->mend(rig.sources.region)) : rig.start_agent();
    EXPECT_GE(now(rig.open()).time_ns, last.time_ns);
    EXPECT_LE(now(rig.open()).time_ns, ns(rig.truth() + 67us));
    rig.advance(1ms);
    static_cast<void>(rig.writer->check());
    rig.resync();
  }
}

TEST_F(Order, AHandleThatLookedForTheNewPageTooSoonIsNotBelowOneThatHasFollowed) {
  const Handle other = rig.open();
  hand_over();
  // As between the agent's ending the old page and its naming the new one.
  fs::rename(rig.page, rig.folder / "unnamed");
  ASSERT_TRUE(is_private(now(clock).epoch));
  fs::rename(rig.folder / "unnamed", rig.page);
  rig.advance(90us);
  const cotime_reading followed = now(other);
  ASSERT_FALSE(is_private(followed.epoch));
  EXPECT_GE(now(clock).time_ns, followed.time_ns);
}

TEST_F(Order, NorIsItBelowTheOthersWhileItCannotFollow) {
  hand_over();
  const Handle other = rig.open();
  fs::rename(rig.page, rig.folder / "unnamed");
  rig.advance(10ms);
  const cotime_reading followed = now(other);
  ASSERT_EQ(followed.status, COTIME_SYNCED);
  const cotime_reading stranded = now(clock);
  ASSERT_TRUE(is_private(stranded.epoch) && distrusted(stranded));
  known_bug("stranded-handle-stands", stranded.time_ns >= followed.time_ns);
  EXPECT_GE(stranded.time_ns, before.time_ns);
  fs::rename(rig.folder / "unnamed", rig.page);
  EXPECT_GE(now(clock).time_ns, followed.time_ns) << "it stands only until it can follow";
}

// To that handle, the leap is the same as ten seconds in which the agent is down.
TEST_F(Order, NorDoesItTakeALeapWhoseMarkerItCannotSee) {
  rig.replace_region();
  rig.mend();
  fs::rename(rig.page, rig.folder / "unnamed");
  rig.mark();
  rig.jump(10s);
  EXPECT_LE(now(clock).time_ns, ns(rig.truth() + 67us));
  fs::rename(rig.folder / "unnamed", rig.page);
  for (int round = 0; round < 2; ++round, rig.advance(30ms)) {
    static_cast<void>(rig.writer->check());
    rig.resync();
    now(clock);
  }
  expect_synced();
}

TEST_F(Order, NorHasItClimbedAboveTheNewClockMeanwhile) {
  rig.mark();
  hand_over();
  fs::rename(rig.page, rig.folder / "unnamed");
  rig.freeze(10ms);
  rig.publish_host_time();
  const std::int64_t climbed = now(clock).time_ns;
  EXPECT_GT(climbed, ns(rig.truth() - 4 * kQuantum));
  fs::rename(rig.folder / "unnamed", rig.page);
  EXPECT_GE(now(rig.open()).time_ns, climbed);
}

TEST_F(Order, AHandleIsNotSyncedOnFilesThatNobodyCanMark) {
  for (const bool ceiling_is_left : {true, false}) {
    rig.writer.reset();
    fs::remove(rig.page);
    if (!ceiling_is_left) fs::remove(beside(rig.page, kCeilingSuffix));
    rig.replace_region();
    rig.start_agent();
    rig.freeze(1s);
    rig.mark();
    if (!ceiling_is_left) {
      known_bug("synced-on-lost-files", now(clock).status != COTIME_SYNCED);
      rig.advance(750ms);
      EXPECT_TRUE(distrusted(now(clock))) << "it lasts for 0.75 s at most";
      return;
    }
    EXPECT_TRUE(distrusted(now(clock)));
    rig.mend();
    for (int round = 0; round < 2; ++round, rig.advance(1ms)) rig.resync();
    expect_synced();
  }
}

TEST_F(Order, ALossCountsAsADisruptionWhateverIsLeftOfThePage) {
  rig.mark();
  static_cast<void>(rig.writer->check());
  rig.resync();
  const std::uint32_t count = now(clock).disruptions;
  fs::resize_file(rig.page, 0);
  EXPECT_EQ(now(clock).disruptions, count + 1);
  rig.mend();
  EXPECT_EQ(now(clock).disruptions, count + 2) << "it has left its private epoch";
}

TEST_F(Order, ItFindsThatOutOnceAgentAndDaemonHaveBeenSilentForHalfASecond) {
  rig.writer.reset();
  rig.advance(600ms);
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  fs::remove(rig.page);
  rig.replace_region();
  rig.advance(250ms);
  ASSERT_LT(rig.truth() - HostTime{5000s}, 890ms) << "or the bound would have lapsed anyway";
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Order, SoDoesOneThatHasNotReadSinceTheDaemonLastSpoke) {
  const Handle other = rig.open();
  rig.writer.reset();
  rig.advance(50ms);
  rig.publish_host_time();
  fs::remove(rig.sources.region);
  rig.advance(499ms);
  EXPECT_EQ(now(other).status, COTIME_SYNCED);
  rig.advance(251ms);
  ASSERT_LT(rig.truth() - HostTime{5000s}, 890ms) << "or the bound would have lapsed anyway";
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Order, AHandleThatHidesItsRegionStaysSyncedInADoubleOutage) {
  rig.writer.reset();
  rig.advance(600ms);
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  rig.advance(250ms);
  constexpr int kNoNamespace = 9;
  const int status =
      in_child([&] { return cover(rig.sources.region.parent_path(), "") ? status_of(clock) : kNoNamespace; });
  if (status == kNoNamespace) GTEST_SKIP() << "this system allows no user namespace";
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  known_bug("bound-folder-passes-for-a-loss", status == COTIME_SYNCED);
  EXPECT_EQ(status, COTIME_HOLDOVER) << "it loses its bound, and runs on";
}

TEST_F(Order, SoDoesOneThatBindsAnEmptyFolderOverIt) {
  rig.writer.reset();
  rig.advance(600ms);
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  rig.advance(250ms);
  const fs::path regions = rig.sources.region.parent_path();
  const fs::path empty = regions / "empty";
  fs::create_directory(empty);
  constexpr int kNoNamespace = 9;
  const int status = in_child([&] {
    const bool bound =
        get_own_mounts() && ::mount(empty.c_str(), regions.c_str(), nullptr, MS_BIND, nullptr) == 0;
    return bound ? status_of(clock) : kNoNamespace;
  });
  if (status == kNoNamespace) GTEST_SKIP() << "this system allows no user namespace";
  ASSERT_EQ(now(clock).status, COTIME_SYNCED);
  known_bug("bound-folder-passes-for-a-loss", status == COTIME_SYNCED);
  EXPECT_EQ(status, COTIME_HOLDOVER) << "it loses its bound, and runs on";
}

TEST_F(Order, SoDoesOneThatHadItsNamespaceBeforeItOpened) {
  rig.writer.reset();
  rig.advance(600ms);
  const fs::path regions = rig.sources.region.parent_path();
  const int status = in_child([&]() -> int {
    if (!get_own_mounts()) return kCannotIsolate;
    const Handle handle = rig.open();
    if (now(handle).status != COTIME_SYNCED || ::mount("none", regions.c_str(), "tmpfs", 0, "") != 0)
      return COTIME_UNSYNCED;
    rig.advance(250ms);
    return status_of(handle);
  });
  if (status == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  known_bug("bound-folder-passes-for-a-loss", status == COTIME_SYNCED);
  EXPECT_EQ(status, COTIME_HOLDOVER) << "it loses its bound, and runs on";
}

// The child's namespace is the whole machine here: its agent and its handle start in it.
TEST_F(Order, ARegionThatIsMountedOverOrUnmountedForEverybodyIsLost) {
  const fs::path folder = rig.folder / "regions";
  fs::create_directory(folder);
  rig.writer.reset();
  const auto status_after = [&](const std::function<int()>& change, bool without_proc = false) {
    return in_child([&]() -> int {
      if (!cover(folder, "")) return kCannotIsolate;
      Rig inner;
      inner.sources.region = folder / "region";
      inner.replace_region();
      inner.start_agent();
      inner.set();
      inner.writer.reset();
      if (without_proc && ::mount("none", "/proc/self/task", "tmpfs", 0, "") != 0) return 8;
      const Handle handle = inner.open();
      inner.advance(600ms);
      if (now(handle).status != COTIME_SYNCED || change() != 0) return 9;
      inner.advance(250ms);
      return now(handle).status;
    });
  };
  const int untouched = status_after([] { return 0; });
  if (untouched == kCannotIsolate) GTEST_SKIP() << "this system allows no user namespace";
  EXPECT_EQ(untouched, COTIME_SYNCED);
  EXPECT_EQ(status_after([] { return ::unshare(CLONE_NEWNS); }), COTIME_SYNCED);
  EXPECT_EQ(status_after([] { return 0; }, true), COTIME_SYNCED);
  const auto mount = [&] { return ::mount("none", folder.c_str(), "tmpfs", 0, ""); };
  EXPECT_EQ(status_after(mount), COTIME_HOLDOVER);
  EXPECT_EQ(status_after(mount, true), COTIME_HOLDOVER);
  EXPECT_EQ(status_after([&] { return mount() != 0 ? -1 : ::unshare(CLONE_NEWNS); }), COTIME_HOLDOVER);
  EXPECT_EQ(status_after([&] { return ::umount2(folder.c_str(), MNT_DETACH); }), COTIME_HOLDOVER);
}

struct HiddenRegion : Order {
  HiddenRegion() {
    fs::create_directory(folder);
    rig.sources.region = folder / "region";
    rig.replace_region();
    rig.start_agent();
    rig.set();
  }

  // In a double outage, of a program that opens the clock after `confine`.
  void expect_synced_until(const std::function<void()>& loss, const std::function<bool()>& confine) {
    const Helper<cotime_reading> application([&] { return confine() && (clock = rig.open(), true); },
                                             [&](char) { return now(clock); });
    if (!application.ready()) GTEST_SKIP() << "this system allows no user namespace";
    rig.writer.reset();
    rig.advance(600ms);
    EXPECT_EQ(application.ask().status, COTIME_SYNCED);
    loss();
    rig.advance(250ms);
    EXPECT_TRUE(distrusted(application.ask()));
  }

  const fs::path folder = rig.folder / "regions";
};

TEST_F(HiddenRegion, IsLostWhenItIsDeleted) {
  expect_synced_until([&] { fs::remove(rig.sources.region); }, [&] { return cover(folder, ""); });
}

TEST_F(HiddenRegion, SoIsOneThatIsBoundIntoTheSandboxByItself) {
  const fs::path region = rig.sources.region;
  const fs::path inner = rig.folder / "inner";
  fs::create_directory(inner);
  std::ofstream(inner / "region").flush();
  expect_synced_until(
      [&] { fs::remove(region); },
      [&] {
        return get_own_mounts() &&
               ::mount(region.c_str(), (inner / "region").c_str(), nullptr, MS_BIND, nullptr) == 0 &&
               ::mount(inner.c_str(), folder.c_str(), nullptr, MS_BIND | MS_REC, nullptr) == 0;
      });
}

TEST_F(Order, AFolderThatIsDeletedWholeIsLostAndNotHidden) {
  rig.writer.reset();
  fs::remove_all(rig.sources.region.parent_path());
  rig.advance(600ms);
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Order, ThatIsADisruptionThatEndsIfTheAgentWasOnlyHeldUp) {
  fs::rename(rig.sources.region, rig.folder / "away");
  rig.advance(600ms);
  for (const cotime_reading& each : {now(clock), now(clock)}) {
    EXPECT_TRUE(distrusted(each));
    EXPECT_GT(each.disruptions, before.disruptions);
    EXPECT_TRUE(is_private(each.epoch));
  }
  rig.resync();
  EXPECT_TRUE(distrusted(now(clock))) << "the agent must find the region gone before it publishes";
  EXPECT_TRUE(rig.writer->take_call_for_mending());
  fs::rename(rig.folder / "away", rig.sources.region);
  rig.resync();
  EXPECT_EQ(now(clock).status, COTIME_SYNCED);
  EXPECT_EQ(now(clock).epoch, before.epoch);
}

TEST_F(Order, AnAgentThatIsHeldUpWithinAPublicationDoesNotEndIt) {
  rig.hook.action = [&](platform::Point point) {
    if (point != platform::Point::kPublishWritten) return;
    fs::remove(rig.sources.region);
    rig.advance(600ms);
    EXPECT_TRUE(distrusted(now(clock)));
  };
  rig.resync();
  EXPECT_TRUE(distrusted(now(clock)));
}

TEST_F(Order, AHandleThatFindsItsRegionGoneRunsOnWithNoBoundInAnyStatus) {
  const Handle late = open_as_observer(rig);
  rig.writer.reset();
  fs::remove(rig.sources.region);
  rig.advance(600ms);
  ASSERT_TRUE(distrusted(now(clock)));
  rig.advance(5s);
  for (const cotime_reading& each : {now(clock), now(late)}) {
    EXPECT_TRUE(distrusted(each));
    EXPECT_EQ(each.time_ns, ns(rig.truth()));
  }
}

TEST_F(Order, NoMemberReadsBelowAnObserverAfterAMarkerWithNoDate) {
  if (!SocketPermit::has_no_filter()) GTEST_SKIP() << "a handle under a seccomp filter has no trail";
  for (int kind = 0; kind < 6; ++kind) {
    rig.advance(100ms);
    const cotime_reading observed = now(open_as_observer(rig));
    ASSERT_EQ(observed.status, COTIME_SYNCED);
    if (kind >= 2) rig.writer.reset();
    kind % 2 == 0 ? rig.mark_by_vmclock() : rig.mark_undated();
    rig.jump(kind * 100ms);
    if (kind >= 4) rig.start_agent();
    EXPECT_GE(now(clock).time_ns, observed.time_ns) << kind;
    EXPECT_LE(now(clock).time_ns, ns(rig.truth() + kQuantum)) << kind;
    rig.start_agent();
    for (int round = 0; round < 2; ++round, rig.advance(1ms)) {
      static_cast<void>(rig.writer->check());
      rig.resync();
    }
  }
}

TEST_F(Order, NorAfterADateThatAStepOfTheReferenceHasSpoilt) {
  if (!SocketPermit::has_no_filter()) GTEST_SKIP() << "a handle under a seccomp filter has no trail";
  rig.host_status().reference = CLOCK_TAI;
  rig.advance(100ms);
  const cotime_reading observed = now(open_as_observer(rig));
  ASSERT_EQ(observed.status, COTIME_SYNCED);
  rig.freeze(-500ms);
  rig.host_status().raise_alarm();
  rig.publish_host_time();
  rig.mark();
  EXPECT_GE(now(clock).time_ns, observed.time_ns);
}

TEST_F(Order, NoMemberReadsBelowAnObserverIfTheCounterGoesBackUnderAMarkerWithNoDate) {
  rig.advance(100ms);
  const cotime_reading observed = now(open_as_observer(rig));
  ASSERT_EQ(observed.status, COTIME_SYNCED);
  rig.mark_by_vmclock();
  rig.jump(-50ms);
  ASSERT_TRUE(distrusted(now(clock)));
  known_bug("member-reads-below-an-observer", now(clock).time_ns >= observed.time_ns);
  EXPECT_GE(now(clock).time_ns, before.time_ns) << "it is below no member's reading";
}

TEST_F(Order, NoMemberReadsBelowAnObserverIfTheTrailsHaveGoneWithTheirLastHolder) {
  rig.advance(100ms);
  const cotime_reading observed = now(open_as_observer(rig));
  ASSERT_EQ(observed.status, COTIME_SYNCED);
  clock.reset();
  rig.writer.reset();
  rig.mark_by_vmclock();
  rig.start_agent();
  const cotime_reading later = now(rig.open());
  known_bug("member-reads-below-an-observer", later.time_ns >= observed.time_ns);
  EXPECT_TRUE(distrusted(later));
  EXPECT_GE(later.time_ns, before.time_ns) << "it is below no member's reading";
}

TEST_F(Order, AFalseTrailCountsOnlyAsFarAsALeapAndTheMargin) {
  const platform::Mapping file(rig.page, platform::Access::kRead);
  const Trails trails(file.as<Page>().trails.read().value(), platform::Access::kRead);
  ASSERT_TRUE(trails.own());
  trails.own()->word = Cover::of(rig.truth() + 1h, file.as<Page>().head).word;
  const std::int64_t margin = cotime_synced_until(clock.get());
  EXPECT_EQ(now(clock).time_ns, ns(rig.truth()));
  EXPECT_EQ(now(open_as_observer(rig)).time_ns, ns(rig.truth()));
  rig.mark_by_vmclock();
  EXPECT_LE(now(clock).time_ns, ns(rig.truth() + kQuantum));
  rig.mark();
  rig.jump(1h);
  EXPECT_LE(now(clock).time_ns, ns(rig.truth() + 67us));
  rig.mark_undated();
  EXPECT_LE(now(clock).time_ns, margin + kQuantum.count());
}

// It is written only after the marker, so no look at the trails before that could have shown it false.
TEST_F(Order, NorDoesItMakeALeapCountThatNobodyRead) {
  const platform::Mapping file(rig.page, platform::Access::kRead);
  const Trails trails(file.as<Page>().trails.read().value(), platform::Access::kRead);
  ASSERT_TRUE(trails.own());
  rig.mark_by_vmclock();
  rig.jump(500ms);
  trails.own()->word = Cover::of(rig.truth() + 500ms, file.as<Page>().head).word;
  known_bug("undated-leap-takes-twice-its-length", now(clock).time_ns <= ns(rig.truth() + 67us));
  EXPECT_TRUE(distrusted(now(clock)));
  EXPECT_LE(now(clock).time_ns, ns(rig.truth() + 500ms + 67us)) << "the lead is the leap at most";
}

TEST_F(Order, AJumpBackWithinAQuantumPutsNoMemberBelowAnotherAndNoThreadBelowItsHandle) {
  rig.advance(top_of(rig.truth()) - rig.truth());
  const Handle observer = open_as_observer(rig);
  const cotime_reading last = now(clock);
  ASSERT_EQ(now(observer).time_ns, last.time_ns);
  rig.jump(-20us);
  std::jthread([&] {
    for (const cotime_reading& each : {now(rig.open()), now(observer)}) {
      EXPECT_GE(each.time_ns, last.time_ns);
      EXPECT_EQ(each.status, COTIME_HOLDOVER);
    }
  }).join();
}

// Only that word's page is cut here, so the loss comes at the very instruction that loads it.
TEST_F(Order, AQuickReadGivesWayIfTheMembersLastTimeIsLostAsItIsLoaded) {
  const Files& files = clock->reader.files();
  const fs::path path = rig.folder.path() / "latest";
  std::ofstream(path) << std::string(4096, '\0');
  const platform::Mapping file(path, platform::Access::kWrite);
  std::atomic<bool> lost = false;
  ASSERT_TRUE(platform::guard_against_loss(&file.as<Latest>(), file.size(), lost));
  const auto reads_quickly = [&] {
    Issued given{};
    return files.handle.read_quickly(
        files.page, const_cast<Ceiling&>(files.ceiling_file.word), file.as<Latest>(), files.own_host_status(),
        files.vmclock, lost, true, files.notes.shared.counter, [](RawTime) { return true; }, given);
  };
  EXPECT_TRUE(reads_quickly());
  fs::resize_file(path, 0);
  EXPECT_FALSE(reads_quickly());
  platform::stop_guarding(&file.as<Latest>());
}

TEST_F(Order, NobodyReadsBelowAnObserverAfterAJumpBackWithNoMarker) {
  rig.advance(5ms);
  const cotime_reading observed = now(open_as_observer(rig));
  ASSERT_EQ(observed.status, COTIME_SYNCED);
  rig.jump(-1ms);
  known_bug("jump-back-without-a-date", now(clock).time_ns >= observed.time_ns);
  EXPECT_GE(now(clock).time_ns, observed.time_ns - Nanos{1ms}.count()) << "it is lower by the jump at most";
}

TEST_F(Order, NoMemberCanSetTheOthersClockAhead) {
  const platform::Mapping file(beside(rig.page, kCeilingSuffix), platform::Access::kWrite);
  file.as<Ceiling>() += std::uint64_t{1} << 40U;
  const cotime_reading reading = now(clock);
  ASSERT_LE(std::abs(reading.time_ns - ns(rig.truth())), reading.error_ns);
  known_bug("member-can-move-the-clock", reading.time_ns <= ns(rig.truth() + 1s));
  EXPECT_TRUE(distrusted(reading));
  static_cast<void>(rig.writer->check());
  consent();
  expect_synced();
}

TEST_F(Order, StampsAreInOrderAcrossAJumpThatNobodyMarks) {
  rig.advance(100ms);
  const cotime_stamp first = cotime_stamp_now(clock.get());
  rig.jump(-50ms);
  const cotime_stamp second = cotime_stamp_now(clock.get());
  EXPECT_GE(converted(clock, second).time_ns, converted(clock, first).time_ns);
}

TEST_F(Order, StampsAreInOrderAcrossAStallOfTheAgent) {
  std::vector<cotime_stamp> stamps;
  Rig running(Ticking::kRunning);
  running.set();
  const Handle handle = running.open();
  running.hook.action = [&](platform::Point point) {
    if (point == platform::Point::kPublishFlipped) running.advance(1ms);
    stamps.push_back(cotime_stamp_now(handle.get()));
  };
  running.steer(-1s, times(0.5));
  running.hook.action = [&](platform::Point) { stamps.push_back(cotime_stamp_now(handle.get())); };
  for (std::size_t i = 0; i < 100; ++i) running.steer();
  EXPECT_TRUE(std::ranges::is_sorted(
      stamps, {}, [&](const cotime_stamp& stamp) { return converted(handle, stamp).time_ns; }));
}

TEST_F(Order, OneThatTheHostsTimeRevealsLiftsAStamp) {
  rig.advance(100ms);
  rig.publish_host_time();
  const cotime_stamp first = cotime_stamp_now(clock.get());
  rig.jump(-50ms);
  const cotime_reading second = converted(clock, cotime_stamp_now(clock.get()));
  EXPECT_GE(second.time_ns, converted(clock, first).time_ns - converted(clock, first).error_ns);
  EXPECT_TRUE(distrusted(second));
}

}  // namespace
}  // namespace cotime::clock
