#include "agent/silence_watch.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "agent/service.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

records::GuestReport unsampled_for(Nanos time) {
  records::GuestReport report;
  report.period = 8ms;
  report.since_last_sample = time;
  return report;
}

TEST(SilenceWatch, AGuestWhoseSamplesComeOnTimeDoesNotHurry) {
  SilenceWatch watch;
  EXPECT_GE(watch.poll(unsampled_for(8ms), host_time(1)), kIdlePeriod);
  EXPECT_GE(watch.poll(unsampled_for(8ms), host_time(1)), kIdlePeriod);
}

TEST(SilenceWatch, ADaemonThatIsOnlyBusyCostsOneMoreLookInEachIdlePeriod) {
  SilenceWatch watch;
  int polls = 0;
  for (Nanos now{}; now < 10 * kIdlePeriod; ++polls)
    now += std::min(kIdlePeriod, watch.poll(unsampled_for(80ms), HostTime{1s + now}));
  EXPECT_LE(polls, 20);
}

TEST(SilenceWatch, ADaemonWhoseTimeStandsIsLookedForAtAnEighthOfItsSilence) {
  SilenceWatch watch;
  for (Nanos silence = 80ms; silence < 5s; silence += silence / 8)
    ASSERT_EQ(watch.poll(unsampled_for(silence), HostTime{1s}), silence / 8);
}

TEST(SilenceWatch, ABusyDaemonThatThenDiesIsLookedForToo) {
  SilenceWatch watch;
  EXPECT_EQ(watch.poll(unsampled_for(80ms), HostTime{1s}), 10ms);
  EXPECT_GE(watch.poll(unsampled_for(90ms), HostTime{1010ms}), kIdlePeriod);
  EXPECT_EQ(watch.poll(unsampled_for(800ms), HostTime{1200ms}), 100ms);
  EXPECT_EQ(watch.poll(unsampled_for(880ms), HostTime{1200ms}), 110ms);
}

}  // namespace
}  // namespace cotime::guest
