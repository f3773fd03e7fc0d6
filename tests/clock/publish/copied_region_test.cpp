// An old copy of the region that looks just like a new host whose daemon is down.
#include <gtest/gtest.h>

#include <span>
#include <vector>

#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

enum class Copy : std::uint8_t { kPlain, kNeverUsedByAnAgent, kMarkedAfterItsTime };

Nanos lead_at_a_marker_in(Copy kind) {
  Rig rig;
  records::HostStatus& status = rig.host_status();
  const auto bytes = std::as_writable_bytes(std::span{&status, 1});
  rig.set();
  rig.publish_host_time();
  if (kind != Copy::kNeverUsedByAnAgent) status.followed_timescale = rig.timescale;
  if (kind == Copy::kMarkedAfterItsTime) {
    rig.advance(10ms);
    rig.mark();
    EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
    rig.run_free();
  }
  const std::vector copy(bytes.begin(), bytes.end());
  status.serve(Rig::kTimescale + 1, CLOCK_MONOTONIC_RAW);
  rig.advance(6s);
  rig.publish_host_time();
  EXPECT_EQ(rig.writer->check(), Disruption::kAlarm);
  rig.resync();
  status.followed_timescale = Rig::kTimescale + 1;
  std::ranges::copy(copy, bytes.begin());
  EXPECT_NE(rig.writer->check(), Disruption::kNone);
  rig.run_free();
  rig.mark();
  return host_time(now(rig.open()).time_ns) - rig.truth();
}

TEST(CopiedRegion, LeavesNoLeadAtTheNextMarker) {
  for (const Copy kind : {Copy::kPlain, Copy::kNeverUsedByAnAgent, Copy::kMarkedAfterItsTime})
    EXPECT_LT(lead_at_a_marker_in(kind), 2 * kQuantum);
}

}  // namespace
}  // namespace cotime::clock
