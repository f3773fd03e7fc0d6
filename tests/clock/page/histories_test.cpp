// Drawn histories of lost files, outages, jumps, timescales and consent, under a busy handle, an idle one and
// new ones.
// --gtest_random_seed=N draws other histories.
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>

#include "clock/page/rig.h"
#include "servo/sync/epochs.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;

enum class Jumps : bool { kAllMarked, kAny };

enum class Alarms : bool { kNone, kDrawn };

class DrawnLosses {
 public:
  DrawnLosses(std::uint32_t seed, Jumps jumps, Alarms alarms)
      : random_(seed), jumps_(jumps), alarms_(alarms) {
    rig_.set(HostTime{5000s}, Rig::kTimescale);
    rig_.host_status().followed_timescale = rig_.timescale;
    rig_.advance(4ms);
    if (alarms == Alarms::kDrawn) {
      reference_ = random_() % 3 == 0 ? CLOCK_TAI : CLOCK_MONOTONIC_RAW;
      start_daemon();
      pass(1100ms);
      round();
    }
    busy_.clock = rig_.open();
    idle_.clock = rig_.open();
    // Applications read on while the agent is on its way to a publication.
    rig_.hook.action = [this](platform::Point point) {
      if (point != platform::Point::kPublishBegin || !changed_timescale_) return;
      pass(30us);
      read(busy_);
    };
  }

  void run() {
    for (int step = 0; step < 16; ++step) {
      act();
      read(busy_);
    }
    // With both programs back, each handle is SYNCED once the clock has paid for its jumps.
    if (!daemon_) start_daemon();
    if (!rig_.writer) start_agent();
    for (int second = 0; second < 60; ++second) {
      if (second == 3 && changed_timescale_) consent();
      round();
      pass(second < 5 || second > 55 ? 30ms : 2s);
      read(busy_);
      read(idle_);
    }
    EXPECT_EQ(busy_.last.status, COTIME_SYNCED) << told_;
    EXPECT_EQ(idle_.last.status, COTIME_SYNCED) << told_;
  }

 private:
  struct Application {
    Handle clock{nullptr, cotime_close};
    cotime_reading last{};
    int may_fall = 0;  // Once for each consent that it has yet to meet.
  };

  void act() {
    const auto told = [this](const char* what) { told_ += std::string(what) + ", "; };
    switch (random_() % (alarms_ == Alarms::kDrawn ? 21 : 17)) {
      case 0:
      case 1:
        round();
        pass(8ms);
        return told("round");
      case 2:
        pass(span());
        return told("wait");
      case 3:
      case 4:
        disrupt();
        return told("pause");
      case 5:
        rig_.writer ? rig_.writer.reset() : start_agent();
        return told(rig_.writer ? "agent starts" : "agent dies");
      case 6:
        daemon_ ? static_cast<void>(daemon_ = false) : start_daemon();
        return told(daemon_ ? "daemon starts" : "daemon dies");
      case 7:
        lose(rig_.page);
        return told("page lost");
      case 8:
        lose(beside(rig_.page, kCeilingSuffix));
        return told("ceiling lost");
      case 9:
        fs::resize_file(rig_.sources.region, 0);
        return told("region cut");
      case 10:
        if (jumps_ == Jumps::kAny) rig_.replace_region();
        return told("region replaced");
      case 11:
        return told(change_timescale());
      case 12:
        consent();
        return told("consent");
      case 13:
        if (rig_.writer) rig_.writer.reset();
        lose(rig_.page);
        start_agent();
        round();
        return told("page lost between agents");
      case 17:
      case 18:
        return told(alarm());
      case 19:
      case 20:
        return told(miss_an_alarm());
      default:
        read(idle_);
        if (open_result(rig_.page) == 0) compare(now(rig_.open()));
        return told("others read");
    }
  }

  void start_daemon() {
    daemon_ = true;
    if (alarms_ == Alarms::kNone) return;
    pass(0ns);
  }

  // The sleep hook, with no suspend.
  const char* alarm() {
    if (!daemon_ || !region_is_whole()) return "no alarm";
    rig_.host_status().hold_alarm();
    const Nanos held = span();
    pass(held);
    has_seen_hold_ = held > 250ms;
    if (random_() % 2 == 0) round();
    if (!region_is_whole()) return "alarm held";
    rig_.host_status().lift_alarm({rig_.timescale, rig_.truth()});
    pass(8ms);
    return "alarm";
  }

  const char* miss_an_alarm() {
    rig_.writer.reset();
    alarm();
    daemon_ = false;
    pass(span());
    if (random_() % 2 == 0) start_daemon();
    start_agent();
    round();
    return "alarm between agents";
  }

  const char* change_timescale() {
    if (!region_is_whole()) rig_.replace_region();
    rig_.host_status().serve(++rig_.timescale, records::HostStatus::kUnknownReference);
    const auto kind = random_() % 3;
    rig_.freeze(kind == 0 ? span() : kind == 1 ? -span() / 4 : -200s);
    if (!daemon_) start_daemon();
    changed_timescale_ = true;
    pass(0ns);
    return kind == 0 ? "timescale ahead" : kind == 1 ? "timescale just behind" : "timescale far behind";
  }

  // As `cotime new-epoch` does.
  void consent() {
    if (!rig_.writer || !daemon_) return;
    round();
    if (needs_consent_) {
      round(true);
    } else if (!rig_.host_status().signal().held() && steered_to_ == rig_.timescale) {
      rig_.set(rig_.truth(), drawn_epoch(rig_.writer->current().epoch, random_()));
    }
    busy_.may_fall = 1;  // It reads after each act, so it never has two to meet.
    ++idle_.may_fall;
  }

  void disrupt() {
    if (!region_is_whole()) rig_.repair_region();
    const Nanos pause = span();
    rig_.freeze(pause);
    if (random_() % 2 == 0) rig_.jump(random_() % 2 == 0 ? span() : -span());
    const auto marker = jumps_ == Jumps::kAny ? random_() % 4 : random_() % 3;
    if (marker < 2) rig_.mark();
    if (marker == 2) rig_.mark_undated();
    pass(0ns);
  }

  void lose(const fs::path& file) {
    if (!fs::exists(file)) return;
    random_() % 2 == 0 ? static_cast<void>(fs::remove(file)) : fs::resize_file(file, 0);
  }

  void start_agent() {
    if (!region_is_whole()) rig_.replace_region();
    rig_.start_agent();
  }

  void round(bool consent = false) {
    if (!rig_.writer) return;
    if (!region_is_whole()) rig_.replace_region();
    rig_.mend();
    const ClockModel& model = rig_.writer->current();
    const bool set = model.ceiling != Status::kUnsynced;
    // The daemon answers under a hold until its next look.
    const bool served = daemon_ && !(rig_.host_status().signal().held() && has_seen_hold_);
    if (served) set ? steer(consent) : rig_.set(rig_.truth(), rig_.timescale);
    if (!served && set && model.bound.initial == kUnbounded) rig_.run_free();
    const ClockModel& published = rig_.writer->current();
    if (served && names_timescale(published.epoch, rig_.timescale)) steered_to_ = rig_.timescale;
    rig_.host_status().followed_timescale = rig_.timescale;
    if (rig_.writer->take_call_for_mending()) rig_.mend();
  }

  // As the synchronizer does, with an exchange that has no error.
  void steer(bool consent) {
    using Move = sync::EpochChoice::Move;
    const ClockModel model = rig_.writer->current();
    const RawTime from = rig_.next_switch();
    const HostTime time = time_at(model, from);
    ledger_.note(model.epoch, rig_.timescale);
    const auto choice = sync::choose_epoch(model.epoch, ledger_.unused_on(rig_.timescale, rig_.truth()),
                                           real(time - rig_.truth()), {.now = consent});
    needs_consent_ = choice.needs_consent;
    if (choice.move == Move::kRunFree) return rig_.run_free();
    if (choice.move == Move::kSet) return rig_.set(rig_.truth(), choice.epoch);
    rig_.publish({{from, rig_.truth(), ppm(0)},
                  {from, time, times(time > rig_.truth() ? 0.5 : 2)},
                  {100ns, {Rate::kOne / 1'000'000}},
                  Status::kSynced,
                  choice.epoch});
  }

  void pass(Nanos time) {
    rig_.advance(time);
    if (!daemon_ || !region_is_whole()) return;
    if (alarms_ == Alarms::kDrawn) {
      rig_.host_status().reference = reference_;
    }
    if (!rig_.host_status().signal().held()) rig_.publish_host_time();
  }

  void read(Application& application) {
    const cotime_reading reading = now(application.clock);
    if (reading.time_ns < application.last.time_ns) {
      EXPECT_GT(application.may_fall--, 0) << told_;
      EXPECT_NE(reading.epoch, application.last.epoch) << told_;
    }
    if (reading.status == COTIME_SYNCED && rig_.writer && reading.epoch == rig_.writer->current().epoch)
      application.may_fall = 0;
    EXPECT_GE(reading.disruptions, application.last.disruptions) << told_;
    application.last = reading;
    compare(reading);
  }

  // Order among handles, and a true bound, need a marker for every jump.
  void compare(const cotime_reading& reading) {
    if (jumps_ != Jumps::kAllMarked || reading.status == COTIME_UNSYNCED) return;
    std::int64_t& highest = highest_[reading.epoch];
    EXPECT_GE(reading.time_ns, highest) << told_;
    highest = std::max(highest, reading.time_ns);
    EXPECT_LE(std::abs(reading.time_ns - ns(rig_.truth())), reading.error_ns) << told_;
  }

  [[nodiscard]] bool region_is_whole() const { return fs::file_size(rig_.sources.region) != 0; }

  // From 1 ms to 3 s.
  Nanos span() {
    return Nanos{std::llround(1e6 * std::pow(10.0, static_cast<double>(random_() % 350) / 100))};
  }

  Rig rig_;
  std::mt19937 random_;
  Jumps jumps_;
  Alarms alarms_;
  clockid_t reference_ = CLOCK_MONOTONIC_RAW;
  bool daemon_ = true;
  bool has_seen_hold_ = false;
  bool changed_timescale_ = false;
  bool needs_consent_ = false;
  std::uint64_t steered_to_ = Rig::kTimescale;
  sync::EpochLedger ledger_;
  Application busy_;
  Application idle_;
  std::map<std::uint64_t, std::int64_t> highest_;  // By epoch.
  std::string told_;
};

void draw(Jumps jumps, Alarms alarms = Alarms::kNone) {
  constexpr std::uint32_t kHistories = 250;
  const auto first = static_cast<std::uint32_t>(GTEST_FLAG_GET(random_seed)) * kHistories;
  for (std::uint32_t seed = first; seed < first + kHistories && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("history " + std::to_string(seed));
    DrawnLosses(seed, jumps, alarms).run();
  }
}

TEST(DrawnLosses, WithMarkersAllHandlesOfAnEpochAreInOrder) { draw(Jumps::kAllMarked); }

TEST(DrawnLosses, WithAnyJumpsNoHandleReadsBelowItsOwnLastReading) { draw(Jumps::kAny); }

TEST(DrawnLosses, WithAlarmsAndMarkersAllHandlesOfAnEpochAreInOrder) {
  draw(Jumps::kAllMarked, Alarms::kDrawn);
}

TEST(DrawnLosses, AnIdleHandleMayMeetTwoConsentsOnTwoPages) {
  DrawnLosses(500'431, Jumps::kAllMarked, Alarms::kDrawn).run();
}

}  // namespace
}  // namespace cotime::clock
