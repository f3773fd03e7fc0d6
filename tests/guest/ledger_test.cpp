#include "guest/ledger.h"

#include <gtest/gtest.h>

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;
using clock::Course;
using clock::Rate;
using clock::Status;

// Its bound starts at 500 ns and grows by 1 ppm, so it says SYNCED for half a second.
Course course_at(Nanos start, Status ceiling = Status::kSynced) {
  const clock::Line line{RawTime{start}, HostTime{start}, {Rate::kOne}};
  return {.target = line, .slew = line, .bound = {500ns, {Rate::kOne / 1'000'000}}, .ceiling = ceiling};
}

TEST(Ledger, CountsALapseBetweenTwoRounds) {
  Ledger ledger(1, {}, course_at(0s));
  EXPECT_FALSE(ledger.count_round(course_at(0s), course_at(400ms), {}));
  EXPECT_EQ(ledger.report().dropouts, 0U);
  EXPECT_TRUE(ledger.count_round(course_at(400ms), course_at(950ms), {}));
  EXPECT_EQ(ledger.report().dropouts, 1U);
  EXPECT_NEAR(static_cast<double>(ledger.report().outside_synced.count()), 50e6, 3e6);
  EXPECT_GT(ledger.report().widest_recent_error, kSyncedLimit);
}

TEST(Ledger, DoesNotCountTheWayToTheFirstSynced) {
  Ledger ledger(1, {}, Course{});
  ledger.count_round({}, course_at(1s, Status::kHoldover), {});
  ledger.count_round(course_at(1s, Status::kHoldover), course_at(2s), {});
  EXPECT_EQ(ledger.report().dropouts, 0U);
  EXPECT_EQ(ledger.report().outside_synced, 0ns);
}

TEST(Ledger, GoesOnFromTheAgentBefore) {
  Ledger ledger(2, records::GuestReport{.agent_id = 1, .dropouts = 4}, course_at(0s));
  ledger.count_round(course_at(0s), course_at(2s, Status::kHoldover), {});
  EXPECT_EQ(ledger.report().dropouts, 5U);
  EXPECT_EQ(ledger.report().agent_id, 2U);
}

}  // namespace
}  // namespace cotime::guest
