// Single exchanges, against vectors worked out on paper.
#include <gtest/gtest.h>

#include <limits>
#include <tuple>

#include "servo/sync/synchronizer.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using ptp::Discard;

// The reference is 1,000,000 ns ahead of the counter. The request leaves at 5,000 and the host turns it
// round in 100 ns.
constexpr std::int64_t kOffset = 1'000'000;

ptp::Sample exchange(std::int64_t to_host, std::int64_t to_guest, std::int64_t sent = 5000) {
  return {.t1 = host_time(kOffset + sent + to_host + 100),
          .t2 = raw_time(sent + to_host + 100 + to_guest),
          .t3 = raw_time(sent),
          .t4 = host_time(kOffset + sent + to_host)};
}

struct Outcome {
  double error;
  double bound;
};

Outcome first_setting(const ptp::Sample& sample, const Floors& floors = {}, const Calibration& stored = {}) {
  Synchronizer synchronizer({.floors = {.ring = floors}});
  synchronizer.adopt(stored);
  // The same exchange, twice before, measures the frequency. Those models are not published.
  for (const Nanos before : {20ms, 10ms}) {
    ptp::Sample earlier = sample;
    std::apply([before](auto&... stamp) { ((stamp -= before), ...); },
               std::tie(earlier.t1, earlier.t2, earlier.t3, earlier.t4));
    synchronizer.observe(earlier);
    static_cast<void>(synchronizer.steer({}, earlier.t2));
  }
  EXPECT_EQ(synchronizer.observe(sample), std::nullopt);
  const clock::Reading reading = reading_at(synchronizer.steer({}, sample.t2), sample.t2);
  return {static_cast<double>(ns(reading.time) - ns(sample.t2) - kOffset), real(reading.error)};
}

// A bound is half the unexplained round trip, plus at most this for rounding and 500 ppm over the exchange.
constexpr double kAllowance = 10;

void expect(const Outcome& outcome, double error, double bound) {
  EXPECT_NEAR(outcome.error, error, 2);
  EXPECT_GE(outcome.bound, bound);
  EXPECT_LE(outcome.bound, bound + kAllowance);
}

TEST(Arithmetic, AnEvenPathGivesTheOffset) { expect(first_setting(exchange(300, 300)), 0, 300); }

TEST(Arithmetic, UndeclaredDelayToTheHostSetsTheClockAheadByHalf) {
  expect(first_setting(exchange(4300, 300)), 2000, 2300);
}

TEST(Arithmetic, DeclaredAsymmetryOfMinusTwoMicroseconds) {
  expect(first_setting(exchange(4300, 300), {.to_host = 4us}), 0, 300);
}

TEST(Arithmetic, DeclaredAsymmetryOfPlusTwoMicroseconds) {
  expect(first_setting(exchange(300, 4300), {.to_guest = 4us}), 0, 300);
}

TEST(Arithmetic, ResidenceIsTakenOffEachDirection) {
  ptp::Sample sample = exchange(4300, 1300);
  sample.residence_to_host = 4us;
  sample.residence_to_guest = 1us;
  expect(first_setting(sample), 0, 300);
}

TEST(Arithmetic, StoredAsymmetryMovesTheEstimateAndWidensTheBound) {
  expect(first_setting(exchange(4300, 300), {}, {.asymmetry_ns = -2000}), 0, 4300);
  expect(first_setting(exchange(300, 4300), {}, {.asymmetry_ns = 2000}), 0, 4300);
}

TEST(Arithmetic, StoredAsymmetryThatTheRoundTripRefutesIsDropped) {
  expect(first_setting(exchange(300, 300), {}, {.asymmetry_ns = -2000}), 0, 300);
}

TEST(Arithmetic, ReportsEachPathsDelays) {
  Synchronizer synchronizer({.floors = {.ring = {.to_host = 200ns}}});
  synchronizer.observe(exchange(500, 300));
  std::ignore = synchronizer.steer({}, raw_time(9000));
  EXPECT_EQ(synchronizer.diagnostics().delays.ring.to_host, 500ns);
  EXPECT_EQ(synchronizer.diagnostics().delays.ring.to_guest, 300ns);
  EXPECT_EQ(synchronizer.diagnostics().delays.lane.to_host, 0ns);
}

TEST(Arithmetic, AHurriedExchangeNarrowsTheBoundAndLeavesTheEstimate) {
  Synchronizer synchronizer({});
  synchronizer.observe(exchange(300, 300));
  ptp::Sample hurried = exchange(100, 200, 6000);
  hurried.hurried = true;
  synchronizer.observe(hurried);
  const clock::Reading reading = reading_at(synchronizer.steer({}, hurried.t2), hurried.t2);
  expect({static_cast<double>(ns(reading.time) - ns(hurried.t2) - kOffset), real(reading.error)}, 0, 200);
}

TEST(Discards, ARoundTripBelowTheFloorsIsImpossible) {
  Synchronizer synchronizer({.floors = {.ring = {.to_host = 400ns, .to_guest = 300ns}}});
  EXPECT_EQ(synchronizer.observe(exchange(300, 300)), Discard::kImpossible);
  EXPECT_EQ(synchronizer.steer({}, raw_time(9000)).ceiling, clock::Status::kUnsynced);
}

TEST(Discards, AStalledExchangeSaysNothingNew) {
  Synchronizer synchronizer({});
  synchronizer.observe(exchange(300, 300));
  EXPECT_EQ(synchronizer.observe(exchange(2'000'000, 300, 6000)), Discard::kStalled);
}

TEST(Discards, ButItsQuickMessageStillCountsInTheProof) {
  Synchronizer synchronizer({});
  synchronizer.observe(exchange(300, 300));
  EXPECT_EQ(synchronizer.observe(exchange(2'000'000, 80, 6000)), Discard::kStalled);
  const Evidence& evidence = synchronizer.evidence();
  EXPECT_NEAR(evidence.latest().offset.low + real(evidence.origin()), kOffset - 80, 3);
}

TEST(Withdrawals, OneThatThePageDroppedIsRepeatedUntilItHasBeenPublished) {
  Synchronizer synchronizer({});
  const clock::ClockModel promised{.ceiling = clock::Status::kSynced};
  synchronizer.assure({.pauses_are_marked = false});
  EXPECT_EQ(synchronizer.steer(promised, raw_time(1000)).withdraws, 1);
  synchronizer.assure({});
  const clock::ClockModel repeated = synchronizer.steer(promised, raw_time(2000));
  EXPECT_EQ(repeated.withdraws, 1);
  EXPECT_EQ(synchronizer.steer(repeated, raw_time(3000)).withdraws, 0);
}

TEST(Discards, AnEarlierExchangeIsStale) {
  Synchronizer synchronizer({});
  synchronizer.observe(exchange(300, 300, 9000));
  EXPECT_EQ(synchronizer.observe(exchange(300, 300)), Discard::kStale);
  EXPECT_EQ(synchronizer.diagnostics().contradictions, 0U);
}

TEST(Discards, StampsAtTheEndsOfTheirRangeAreMalformed) {
  Synchronizer synchronizer({});
  ptp::Sample sample = exchange(300, 300);
  sample.t4 = host_time(std::numeric_limits<std::int64_t>::min());
  EXPECT_EQ(synchronizer.observe(sample), Discard::kMalformed);
  sample = exchange(300, 300);
  sample.residence_to_guest = Nanos::max();
  EXPECT_EQ(synchronizer.observe(sample), Discard::kMalformed);
}

}  // namespace
}  // namespace cotime::sync
