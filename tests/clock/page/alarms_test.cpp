// A marker that comes after alarms, steps of the reference, outages, drift or lost files. Whatever came
// before, the clock keeps order, and gains no lead that it did not have.
#include <gtest/gtest.h>

#include <functional>
#include <span>
#include <vector>

#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

// No handle is kept from one reading to the next, so only the ceiling can keep order.
struct Scene : Rig {
  explicit Scene(clockid_t reference) {
    host_status().serve(kTimescale, reference);
    host_status().followed_timescale = kTimescale;
    set(HostTime{5000s}, kTimescale);
    advance(2s);
    publish_host_time();
  }

  HostTime read() {
    const cotime_reading reading = now(open());
    const HostTime time = host_time(reading.time_ns);
    EXPECT_GE(time, std::exchange(last, time));
    return time;
  }

  void heed(Disruption expected = Disruption::kAlarm) {
    read();
    EXPECT_EQ(writer->check(), expected);
    run_free();
  }

  // A round in an outage.
  void coast() {
    const RawTime from = next_switch();
    publish(restarted(writer->current(), from, time_at(writer->current(), from)));
  }

  // The bound grows by 3.6 ms an hour, and the counter gains nine tenths of that.
  void drift(std::chrono::hours outage) {
    for (int hour = 0; hour < outage.count(); ++hour) {
      advance(1h);
      jump(3240us);
      if (writer) coast();
    }
  }

  void step_back(Nanos step) {
    read();
    freeze(-step);
    host_status().raise_alarm();
  }

  void lift_alarm() { host_status().lift_alarm({timescale, truth()}); }

  void lose_the_page() {
    writer.reset();
    std::filesystem::remove(page);
    start_agent();
    mend();
    run_free();
  }

  // The counter jumps under the marker that `raise` makes. The clock stands where it was, or at the
  // reference.
  void expect_sound_marker(Nanos leap, const std::function<void()>& raise) {
    const HostTime before = read();
    jump(leap);
    raise();
    EXPECT_LE(read(), std::max(before, truth()) + kQuantum + kSyncedLimit);
  }

  HostTime last{};
};

struct Past {
  const char* name;
  std::function<void(Scene&)> act;
};

std::ostream& operator<<(std::ostream& out, const Past& past) { return out << past.name; }

// The hook holds an alarm, the daemon's main thread lifts it, and a responder raises one more.
void sleep_hook(Scene& scene) {
  scene.host_status().hold_alarm();
  scene.heed();
  scene.advance(3s);
  scene.lift_alarm();
  scene.heed();
  scene.host_status().raise_alarm();
  scene.heed();
}

const std::vector<Past> pasts{
    {"Nothing", [](Scene&) {}},
    {"TheSleepHook", sleep_hook},
    {"AlarmsWithAMarkerAfterEach",
     [](Scene& scene) {
       for (int raised = 0; raised < 4; ++raised) {
         scene.advance(350ms);
         scene.publish_host_time();
         scene.host_status().raise_alarm();
         scene.heed();
         scene.mark();
         scene.heed(Disruption::kMarker);
       }
       EXPECT_LT(scene.read() - scene.truth(), 2 * kQuantum);
     }},
    {"StepsBack",
     [](Scene& scene) {
       for (int raised = 0; raised < 3; ++raised) {
         scene.publish_host_time();
         scene.step_back(900ms);
         scene.heed();
         scene.advance(50ms);
       }
     }},
    {"StepsBackThatNoAgentSees",
     [](Scene& scene) {
       for (int raised = 0; raised < 9; ++raised) {
         scene.step_back(900ms);
         scene.advance(1100ms);
         scene.publish_host_time();
       }
     }},
    {"AStepBackAfterAMarker",
     [](Scene& scene) {
       scene.mark();
       scene.heed(Disruption::kMarker);
       scene.step_back(500ms);
       scene.heed();
       scene.resync();
     }},
    {"ASecondStepBackWithNoAlarmOfItsOwn",
     [](Scene& scene) {
       scene.step_back(1ms);
       scene.heed();
       scene.mark();
       scene.heed(Disruption::kMarker);
       scene.freeze(-500ms);
       scene.advance(1s);
       scene.run_free();
     }},
    {"AStalledExchangeAfterAStepBack",
     [](Scene& scene) {
       scene.step_back(500ms);
       scene.heed();
       const RawTime from = scene.next_switch();
       scene.publish({{from, scene.truth(), ppm(0)},
                      {from, time_at(scene.writer->current(), from), times(0.5)},
                      {300ms},
                      Status::kHoldover,
                      Rig::kTimescale});
     }},
    {"AnAlarmThatIsStillHeld",
     [](Scene& scene) {
       scene.host_status().hold_alarm();
       scene.heed();
       scene.advance(3s);
       scene.host_status().raise_alarm();
       scene.heed();
     }},
    {"AStepBackUnderAHeldAlarm",
     [](Scene& scene) {
       scene.host_status().hold_alarm();
       scene.heed();
       scene.freeze(-900ms);
       scene.host_status().date_alarm({scene.timescale, scene.truth()});
       scene.heed();
       scene.lift_alarm();
     }},
    {"AnAlarmThatIsSeenLateInAnOutage",
     [](Scene& scene) {
       scene.host_status().raise_alarm();
       scene.publish_host_time();
       scene.advance(1h);
       scene.heed();
     }},
    {"AReferenceThatStoodStill",
     [](Scene& scene) {
       scene.jump(3s);
       scene.host_status().raise_alarm();
       scene.publish_host_time();
       scene.heed();
     }},
    {"AnUndatedMarkerInAnOutage",
     [](Scene& scene) {
       scene.advance(5s);
       scene.coast();
       scene.mark_by_vmclock();
       scene.heed(Disruption::kMarker);
     }},
    {"ATimescaleThatIsTakenUnderAHeldAlarm",
     [](Scene& scene) {
       scene.host_status().serve(++scene.timescale, CLOCK_MONOTONIC_RAW);
       scene.host_status().hold_alarm();
       scene.heed();
       scene.set(HostTime{6000s}, scene.timescale);
       scene.advance(1s);
       scene.lift_alarm();
     }},
    {"AnOldRegionOfAnotherTimescale",
     [](Scene& scene) {
       const auto bytes = std::as_writable_bytes(std::span{&scene.host_status(), 1});
       const std::vector copy(bytes.begin(), bytes.end());
       scene.host_status().serve(Rig::kTimescale + 1, CLOCK_MONOTONIC_RAW);
       scene.advance(6s);
       scene.publish_host_time();
       scene.heed();
       scene.resync();
       std::ranges::copy(copy, bytes.begin());
       scene.heed();
     }},
    {"ALongDrift", [](Scene& scene) { scene.drift(1000h); }},
    {"ALongDriftWithNoAgent",
     [](Scene& scene) {
       scene.writer.reset();
       scene.drift(1000h);
     }},
    {"ALongDriftAndAHeldAlarm",
     [](Scene& scene) {
       scene.drift(200h);
       scene.host_status().hold_alarm();
       scene.heed();
       scene.advance(2s);
       scene.freeze(-950ms);
       scene.lift_alarm();
     }},
    {"APageLostInALongDrift",
     [](Scene& scene) {
       scene.writer.reset();
       scene.drift(100h);
       scene.read();
       scene.lose_the_page();
     }},
    {"APageLostAfterALeapUnderAnUndatedMarker",
     [](Scene& scene) {
       scene.read();
       scene.jump(3s);
       scene.mark_by_vmclock();
       scene.lose_the_page();
       EXPECT_LT(scene.read() - scene.truth(), 2 * kQuantum);
     }},
    {"ARegionThatWasReplacedAndMarkedInOnePause",
     [](Scene& scene) {
       scene.freeze(400ms);
       scene.mark();
       scene.heed(Disruption::kMarker);
       scene.replace_region();
       scene.mark();
       scene.advance(30ms);
       EXPECT_EQ(scene.follow_region(), Disruption::kMarker);
       EXPECT_LT(scene.read() - scene.truth(), 2 * kQuantum);
     }},
    {"ARegionThatWasCutShort",
     [](Scene& scene) {
       scene.read();
       std::filesystem::resize_file(scene.sources.region, 0);
       static_cast<void>(scene.writer->check());
       scene.replace_region();
       EXPECT_TRUE(scene.mend());
       EXPECT_LT(scene.read() - scene.truth(), 2 * kQuantum);
     }},
};

class AMarker : public testing::TestWithParam<Past> {};

INSTANTIATE_TEST_SUITE_P(After, AMarker, testing::ValuesIn(pasts), testing::PrintToStringParamName());

TEST_P(AMarker, KeepsOrderAndAddsNoLead) {
  for (const clockid_t reference : {CLOCK_MONOTONIC_RAW, CLOCK_TAI}) {
    for (const Nanos silence : {0ms, 3000ms}) {
      for (const Nanos leap : {-1h, 1h}) {
        for (const bool dated_first : {false, true}) {
          Scene scene(reference);
          GetParam().act(scene);
          scene.advance(silence);
          if (dated_first) scene.expect_sound_marker(leap, [&] { scene.mark(); });
          scene.expect_sound_marker(leap, [&] { scene.mark_undated(); });
          scene.expect_sound_marker(-leap, [&] { scene.host_status().raise_own_marker(); });
          scene.expect_sound_marker(leap, [&] { scene.mark_by_vmclock(); });
          scene.expect_sound_marker(leap, [&] { scene.mark(); });
        }
      }
    }
  }
}

}  // namespace
}  // namespace cotime::clock
