// The page's rules alone, on drawn histories. Nothing here remembers a reading, so order cannot hold by
// construction.
#include <gtest/gtest.h>

#include <random>

#include "clock/page_model.h"
#include "clock/rig.h"

namespace cotime::clock {
namespace {

class History {
 public:
  explicit History(std::uint64_t seed) : random_(seed), frequency_(any(-80, 80)), vouched_(any(0, 3) != 0) {
    view_.host.timescale = Rig::kTimescale;
    pass(0ns);
    round();
  }

  void step() {
    pass(Nanos{any(1, std::int64_t{1} << any(0, 33))});
    switch (any(0, 9)) {
      case 0:
        daemon_ = !daemon_;
        pass(0ns);
        break;
      case 1:
        agent_ = !agent_;
        break;
      case 2:
        pause();
        break;
      default:
        if (agent_) round();
    }
    read();
  }

  void expect_recovery() {
    daemon_ = true;
    for (const HostTime end = truth_ + 3s; truth_ < end; read()) {
      pass(8ms);
      round();
    }
    EXPECT_LT(std::chrono::abs(page_.read(view_).time - truth_), 1us);
  }

 private:
  std::int64_t any(std::int64_t least, std::int64_t most) {
    return std::uniform_int_distribution(least, most)(random_);
  }

  void pass(Nanos span) {
    truth_ += span;
    view_.counter += span + span * frequency_ / 1'000'000;
    if (daemon_) view_.host.time = std::max(view_.host.time, truth_ - Nanos{any(0, 8'000'000)});
    read();
  }

  void pause() {
    ++view_.markers.signal.word;
    truth_ += Nanos{any(0, std::int64_t{1} << any(0, 36))};
    view_.marked = {Rig::kTimescale, truth_};
    view_.counter += Nanos{any(-1, 1) * any(0, std::int64_t{1} << any(0, 50))};
  }

  // The agent's idea of the frequency is out by up to 100 ppm, which its bound admits.
  void round() {
    static_cast<void>(page_.check(view_));
    read();
    const ClockModel& current = page_.current();
    const bool is_set = current.ceiling != Status::kUnsynced;
    const RawTime from = page_.next_switch(view_.counter);
    if (daemon_) checked_at_ = from;
    const Line target{from, truth_ + Nanos{any(-100, 100)},
                      ppm(static_cast<double>(any(-10, 10) - frequency_))};
    const HostTime time = is_set ? time_at(current, from) : target.time;
    const Line slew{from, time, time < target.time ? times(1000) : times(0.5)};
    const Line free{from, time, target.rate};
    const Bound bound = vouched_ ? Bound{110ns, {Rate::kOne / 10'000}, 0} : Bound{};
    page_.publish(daemon_ ? ClockModel{target, slew, bound, Status::kSynced, Rig::kEpoch}
                          : ClockModel{.target = free,
                                       .slew = free,
                                       .ceiling = Status::kHoldover,
                                       .epoch = Rig::kEpoch,
                                       .checked_at = checked_at_,
                                       .free_running = true},
                  view_);
  }

  void read() {
    const Reading reading = page_.read(view_);
    ASSERT_GE(ns(reading.time), ns(last_));
    if (reading.status != Status::kUnsynced) {
      ASSERT_LE(std::chrono::abs(reading.time - truth_), reading.error);
    }
    last_ = reading.time;
  }

  std::mt19937_64 random_;
  std::int64_t frequency_;
  bool vouched_;
  bool daemon_ = true;
  bool agent_ = true;
  HostTime truth_{5000s};
  HostTime last_{};
  RawTime checked_at_{};
  View view_;
  PageModel page_;
};

TEST(Terms, ASlewThatTurnsRoundRunsAtHalfTheReferencesSpeedThoughItsFrequencyIsVague) {
  const Line target{RawTime{}, HostTime{1s}, times(0.99)};
  const ClockModel catching_up{
      target, {RawTime{}, HostTime{}, times(5)}, {2ms, times(0.02)}, Status::kHoldover, Rig::kEpoch};
  const Rate rate = restarted(catching_up, RawTime{}, HostTime{1001ms}).slew.rate;
  EXPECT_GE(rate, times(1.01 / 2));
  EXPECT_LT(rate, times(0.51));
}

TEST(Terms, KeepOrderAndRecoverThroughMarkedJumpsWithOrWithoutAgentAndDaemon) {
  for (std::uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    for (int step = 0; step < 200 && !HasFailure(); ++step) history.step();
    history.expect_recovery();
  }
}

TEST(Terms, TheHostsTimeKeepsOrderAfterAJumpBackThatNobodyMarksOrVouchesAgainst) {
  const Line line{RawTime{1s}, HostTime{5s}, {Rate::kOne}};
  const Terms terms{.model = unvouched({line, line, {200ns, times(1e-6)}, Status::kHoldover, Rig::kEpoch}),
                    .timescale = Rig::kTimescale};
  HostTime last = judge(terms, {RawTime{1100ms}, {}, {Rig::kTimescale, HostTime{5100ms}}}).reading.time;
  // The host's time stands between two publications, while the counter climbs past the model's start.
  for (RawTime counter{998ms}; counter < RawTime{1002ms}; counter += 1ms) {
    const Reading reading = judge(terms, {counter, {}, {Rig::kTimescale, HostTime{5145ms}}}).reading;
    EXPECT_GE(reading.time, last);
    EXPECT_EQ(reading.error, kUnbounded);
    last = reading.time;
  }
}

TEST(Terms, AModelForAClockThatStoodAheadIsDroppedOnceItHasPassedThatClock) {
  const RawTime start = raw_time(1'000'000'000);
  const Line standing{start, host_time(5'012'000'000), {}};
  const Terms before{.model = {.target = standing, .slew = standing, .ceiling = Status::kHoldover},
                     .markers = {records::Signal{}},
                     .follows_host = true};
  const ClockModel from_above{.target = {start, host_time(5'000'000'000), {Rate::kOne}},
                              .slew = {start, standing.time, {Rate::kOne / 2}},
                              .bound = {300us},
                              .ceiling = Status::kHoldover};
  EXPECT_TRUE(continued(before, {start + 1ms, before.markers}, from_above));
  EXPECT_FALSE(continued(before, {start + 22ms, before.markers}, from_above));
}

}  // namespace
}  // namespace cotime::clock
