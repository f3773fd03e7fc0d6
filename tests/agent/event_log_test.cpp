// The agent's event log in a crowd that boots.
#include "agent/event_log.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/control/control.h"
#include "protocol/regions/regions.h"
#include "servo/rounds/timetable.h"
#include "storage/events/files.h"
#include "storage/events/record.h"
#include "support/scratch_folder.h"

namespace cotime::guest {
namespace {

class LogInACrowd : public testing::Test {
 protected:
  using Steady = std::chrono::steady_clock;

  static constexpr records::HostInfo kHost{
      .port = 1, .least_period = rounds::least_period(256), .cores_to_spin_on = 2};

  LogInACrowd() {
    regions::create_region<transport::GuestRegion>(folder_ / "region");
    region_ = std::make_shared<platform::Mapping>(folder_ / "region", platform::Access::kWrite);
    region_->as<transport::GuestRegion>().host.write(kHost);
    show(clock::Status::kHoldover);
    show(clock::Status::kSynced);
  }

  void show(clock::Status status) {
    round_.report.status = static_cast<std::int64_t>(status);
    log_->on_round(round_);
  }

  // Gives the time since the start.
  Nanos tick_until_written(std::size_t count) {
    for (int tick = 0; tick < 6000 && lines() < count; ++tick) {
      log_->tick();
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    }
    EXPECT_EQ(lines(), count);
    return Steady::now() - started_;
  }

  [[nodiscard]] std::size_t lines() const { return events::read_events(options_.state).size(); }

  // NOLINTBEGIN(*-non-private-member-variables-in-classes)
  Steady::time_point started_ = Steady::now();
  ScratchFolder folder_{"/dev/shm"};
  std::shared_ptr<platform::Mapping> region_;
  int looks_at_the_crowd_ = 0;
  RoundRecord round_;
  Options options_{.state = folder_ / "."};
  control::Commands commands_;
  ServiceContext context_{.options = options_,
                          .commands = commands_,
                          .region =
                              [this] {
                                ++looks_at_the_crowd_;
                                return region_;
                              },
                          .report = [this] { return round_.report; },
                          .counter = [] { return RawTime{}; }};
  std::unique_ptr<Service> log_ = start_event_log(context_);
  // NOLINTEND(*-non-private-member-variables-in-classes)
};

TEST_F(LogInACrowd, ABootIsWrittenOnceTheCrowdHasHadTimeForItsOwn) {
  EXPECT_GT(tick_until_written(2), rounds::boot_of_all(kHost));
}

TEST_F(LogInACrowd, ADropoutDoesNotWaitForTheCrowd) {
  round_.report.dropouts = 1;
  show(clock::Status::kHoldover);
  tick_until_written(3);
  EXPECT_EQ(looks_at_the_crowd_, 0);
}

TEST_F(LogInACrowd, ALineSaysHowLongItsRoundHasWaited) {
  round_.report.dropouts = 1;
  round_.report.epoch = 1;
  round_.report.error = Nanos{2000};
  round_.report.paired_counter = RawTime{std::chrono::seconds{-5}};
  show(clock::Status::kHoldover);
  tick_until_written(3);
  EXPECT_GE(events::read_events(options_.state).back().at("age_ns"), 5'000'000'000);
}

// The guest was paused for 30 s between a round and its line, and the agent has had no exchange since.
class LogAfterAPause : public LogInACrowd {
 protected:
  static constexpr std::uint64_t kTimescale = 1;
  static constexpr Nanos kPause = std::chrono::seconds{30};
  static constexpr HostTime kPaused{std::chrono::seconds{100}};

  LogAfterAPause() {
    records::GuestReport& report = round_.report;
    report.dropouts = 1;
    report.epoch = kTimescale;
    report.error = Nanos{400};
    report.period = rounds::kTick;
    report.time = report.paired_host = kPaused;
    host().timescale = kTimescale;
    ++host().marker;
  }

  records::HostStatus& host() { return region_->as<transport::GuestRegion>().host_status; }

  Nanos age_of_the_line() {
    tick_until_written(3);
    return Nanos{events::read_events(options_.state).back().at("age_ns").get<std::int64_t>()};
  }
};

TEST_F(LogAfterAPause, ALinesAgeIncludesThePause) {
  host().host_time_ns = ns(kPaused + kPause);
  show(clock::Status::kHoldover);
  EXPECT_EQ(age_of_the_line(), kPause + rounds::kTick);
}

TEST_F(LogAfterAPause, TheMarkersDateGivesTheAgeWhileNoDaemonRuns) {
  host().marked.store({kTimescale, kPaused + kPause});
  show(clock::Status::kHoldover);
  EXPECT_EQ(age_of_the_line(), kPause + rounds::kTick);
}

TEST_F(LogAfterAPause, TimesOfAnotherTimescaleSayNothingOfTheAge) {
  host().timescale = kTimescale + 1;
  host().host_time_ns = ns(kPaused + kPause);
  host().marked.store({kTimescale + 1, kPaused + kPause});
  const Nanos before = read_clock(CLOCK_BOOTTIME);
  log_->tick();
  show(clock::Status::kHoldover);
  const Nanos since_the_tick = read_clock(CLOCK_BOOTTIME) - before;
  EXPECT_LE(age_of_the_line(), std::max(rounds::kTick, since_the_tick));
}

// A line is dated by the guest's system clock, so only the part of the pause which that shows can misdate it.
TEST_F(LogAfterAPause, ALinesAgeIncludesAnUndatedPauseWithNoDaemon) {
  constexpr Nanos kShortPause = std::chrono::milliseconds{200};
  std::this_thread::sleep_for(kShortPause);
  show(clock::Status::kHoldover);
  EXPECT_GE(age_of_the_line(), kShortPause);
}

// The counter has stood still for 30 s, and the report is from before that.
TEST_F(LogInACrowd, NoLookIsDatedByACounterThatAMarkerHasVoided) {
  using namespace std::chrono_literals;
  records::GuestReport& report = round_.report;
  report.error = 400ns;
  report.epoch = 1;
  report.history.numbered(0).length = 99s;
  report.time = report.paired_host = HostTime{100s};
  auto& marker = region_->as<transport::GuestRegion>().host_status.marker;
  ++marker;
  log_->on_round(round_);
  report.marker = marker;
  report.time = report.paired_host = HostTime{130s};
  tick_until_written(2);
  std::vector<events::Stretch> record;
  for (int wait = 0; wait < 6000 && record.empty(); ++wait, std::this_thread::sleep_for(10ms))
    record = events::read_record(events::record_file(options_.state));
  ASSERT_FALSE(record.empty());
  EXPECT_EQ(record[0].reached, HostTime{130s});
}

}  // namespace
}  // namespace cotime::guest
