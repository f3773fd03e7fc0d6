// The simulator sees a step only if two close readings happen to span it, so the pace is checked here too.
#include "servo/sync/steering.h"

#include <gtest/gtest.h>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;

TEST(CatchUp, OfAnySizeClosesNoMoreThanHalfOfItsGapIn100Microseconds) {
  const RawTime from = raw_time(1'000'000'000);
  const clock::Line standing{from, HostTime{100h}, {clock::Rate::kOne}};
  const clock::ClockModel current{.target = standing, .slew = standing};
  for (Nanos size = 100us; size < 24h; size *= 2) {
    for (const Nanos behind : {size, -size}) {
      clock::ClockModel model = current;
      model.target.time += behind;
      model = joined_quickly(model, current);
      const auto closed = [&](Nanos after) {
        return std::chrono::abs(time_at(model, from + after) - time_at(current, from + after));
      };
      EXPECT_EQ(closed(0ns), 0ns) << behind.count();
      EXPECT_GT(closed(100us), 0ns) << behind.count();
      EXPECT_LE(closed(100us), size / 2) << behind.count();
    }
  }
}

}  // namespace
}  // namespace cotime::sync
