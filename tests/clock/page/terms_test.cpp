// The page's rules alone, on drawn histories with alarms, wide bounds and steps of the reference. Only the
// ceiling remembers a reading. --gtest_random_seed=N draws other histories.
#include <gtest/gtest.h>

#include <random>

#include "clock/page/page_model.h"
#include "clock/page/rig.h"

namespace cotime::clock {
namespace {

// Besides outages of the agent and the daemon, and jumps under dated markers.
struct Faults {
  bool undated_markers = false;
  bool alarms = false;
  bool unmarked_freezes = false;
  bool wide_bounds = false;  // From stalled exchanges, and a steep envelope.
  bool other_timescales = false;
  bool long_drifts = false;  // Of up to 11 s.
  bool setbacks = false;     // The reference steps back or stands still.
};

class History {
 public:
  History(std::uint64_t seed, const Faults& faults)
      : random_(seed), faults_(faults), frequency_(any(-80, 80)), vouched_(any(0, 3) != 0) {
    if (faults.wide_bounds && any(0, 1) == 0) curve_ = std::int64_t{1} << any(30, 38);
    host_.reference = any(0, 3) == 0 ? CLOCK_TAI : CLOCK_MONOTONIC_RAW;
    pass(0ns);
    round(0ns);
  }

  void step() {
    pass(span(faults_.long_drifts && !daemon_ ? 50 : 33));
    switch (any(0, 15)) {
      case 0:
        daemon_ = !daemon_;
        pass(0ns);
        break;
      case 1:
        agent_ = !agent_;
        break;
      case 2:
        truth_ += span(36);
        counter_ += any(-1, 1) * span(50);
        mark(host_.timescale);
        break;
      case 3:
        if (faults_.undated_markers) mark_undated();
        break;
      case 4:
        if (faults_.alarms) alarm();
        break;
      case 5:
        if (faults_.unmarked_freezes) freeze();
        break;
      case 6:
        if (faults_.other_timescales && any(0, 3) == 0) host_.serve(host_.timescale + 1, host_.reference);
        break;
      case 7:
      case 8:
        if (faults_.setbacks && daemon_) {
          set_back();
          break;
        }
        [[fallthrough]];
      default:
        if (agent_) round(faults_.wide_bounds && any(0, 9) == 0 ? span(32) : 0ns);
    }
    read();
  }

  void expect_recovery() {
    daemon_ = true;
    host_.clear_alarm();
    for (const HostTime end = truth_ + 3s; truth_ < end; read()) {
      pass(8ms);
      round(0ns);
    }
    EXPECT_LT(std::chrono::abs(page_.read(view()).time - truth_), 1us);
  }

 private:
  std::int64_t any(std::int64_t least, std::int64_t most) {
    return std::uniform_int_distribution(least, most)(random_);
  }

  Nanos span(int most_bits) { return Nanos{any(1, std::int64_t{1} << any(0, most_bits))}; }

  [[nodiscard]] bool serving() const { return daemon_ && !host_.signal().held(); }

  [[nodiscard]] bool can_step() const { return host_.reference == CLOCK_TAI; }

  // Some steps have no alarm of their own, as in the daemon's hold-down.
  void set_back() {
    if (can_step()) {
      truth_ -= span(30);
      if (any(0, 3) != 0) host_.raise_alarm();
    } else {
      host_.hold_alarm();
      counter_ += span(33);
      if (any(0, 3) != 0) host_.lift_alarm({host_.timescale, truth_});
    }
    assumptions_hold_ = false;
  }

  [[nodiscard]] View view() const {
    View view{counter_, {host_.signal(), vmclock_}, {host_.timescale, host_time(host_.host_time_ns)}};
    view.marked = host_.marked.load();
    view.marked_before = host_.marked_before.load();
    view.dated_marker = host_.dated_marker;
    return view;
  }

  void pass(Nanos span) {
    truth_ += span;
    counter_ += span + span * frequency_ / 1'000'000;
    if (serving())
      host_.host_time_ns = std::max<std::int64_t>(host_.host_time_ns, ns(truth_) - any(0, 8'000'000));
    read();
  }

  void mark(std::uint64_t timescale) {
    host_.begin_marker([&] { return records::Dated{timescale, truth_}; });
    host_.signal_word &= ~records::Signal::kMarking;
  }

  void mark_undated() {
    if (any(0, 1) == 0) truth_ += span(33);
    counter_ += any(-1, 1) * span(50);
    const std::int64_t how = any(0, 2);
    if (how == 0) mark(0);
    if (how == 1) host_.raise_own_marker();
    if (how == 2) ++vmclock_;
  }

  void alarm() {
    if (host_.signal().held() && any(0, 2) == 0) {
      host_.date_alarm({host_.timescale, truth_});
    } else if (host_.signal().held()) {
      // A daemon of release 0.4.0 leaves no time.
      host_.lift_alarm(ns(truth_) % 2 == 0 ? records::Dated{host_.timescale, truth_} : records::Dated{});
    } else if (any(0, 1) == 0) {
      host_.hold_alarm();
    } else {
      host_.raise_alarm();
    }
  }

  void freeze() {
    truth_ += span(33);
    assumptions_hold_ = false;
  }

  // The agent's idea of the frequency is out by up to 100 ppm, which its bound admits. It has no consent to
  // take another timescale.
  void round(Nanos stall) {
    static_cast<void>(page_.check(view()));
    const bool sampled = serving() && host_.timescale == Rig::kTimescale;
    if (sampled) pass(stall);
    if (sampled && stall > 0ns && any(0, 1) == 0) daemon_ = false;
    static_cast<void>(page_.check(view()));
    read();
    const ClockModel& current = page_.current();
    const bool is_set = current.ceiling != Status::kUnsynced;
    const RawTime from = page_.next_switch(counter_);
    const HostTime time = is_set ? time_at(current, from) : truth_;
    const Rate rate = ppm(static_cast<double>(any(-10, 10) - frequency_));
    if (from > counter_) return;
    ClockModel model = restarted(current, from, time);
    if (sampled) {
      const Line target{from, truth_ + Nanos{any(-100, 100)}, rate};
      const Bound bound{110ns + stall, {Rate::kOne / 10'000}, curve_};
      model = {target,
               {from, time, time < target.time ? times(1000) : times(0.5)},
               bound,
               Status::kSynced,
               Rig::kEpoch};
      model.checked_at = from;
      if (!vouched_) model = unvouched(model);
    } else if (current.bound.initial == kUnbounded) {
      const Line target{from, std::min(time, host_time(static_cast<std::int64_t>(current.target.at(from)))),
                        rate};
      model = {.target = target,
               .slew = {from, time, target.time < time ? times(0.5) : rate},
               .ceiling = Status::kHoldover,
               .epoch = Rig::kEpoch,
               .checked_at = current.checked_at,
               .free_running = true};
    }
    page_.publish(model, view());
    if (any(0, 1) == 0) pass(kLead);
    assumptions_hold_ = assumptions_hold_ || (sampled && page_.current().target == model.target &&
                                              page_.next_switch(counter_) == counter_);
    host_.followed_timescale = host_.timescale.load();
  }

  void read() {
    const Reading reading = page_.read(view());
    ASSERT_GE(ns(reading.time), ns(last_));
    if (reading.status != Status::kUnsynced && assumptions_hold_) {
      ASSERT_LE(std::chrono::abs(reading.time - truth_), reading.error);
    }
    last_ = reading.time;
  }

  std::mt19937_64 random_;
  Faults faults_;
  std::int64_t frequency_;
  bool vouched_;
  std::int64_t curve_ = 0;
  bool daemon_ = true;
  bool agent_ = true;
  bool assumptions_hold_ = true;
  HostTime truth_{5000s};
  HostTime last_{};
  RawTime counter_{};
  std::uint64_t vmclock_ = 0;
  records::HostStatus host_{.signal_word = records::Signal::kFresh, .timescale = Rig::kTimescale};
  PageModel page_;
};

void draw_histories(std::uint64_t count, const Faults& faults, bool recovers) {
  const std::uint64_t first = count * static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed));
  for (std::uint64_t seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed, faults);
    for (int step = 0; step < 200 && !testing::Test::HasFailure(); ++step) history.step();
    if (recovers) history.expect_recovery();
  }
}

TEST(Terms, ASlewThatTurnsRoundRunsAtHalfTheReferencesSpeedThoughItsFrequencyIsVague) {
  const Line target{RawTime{}, HostTime{1s}, times(0.99)};
  const ClockModel catching_up{
      target, {RawTime{}, HostTime{}, times(5)}, {2ms, times(0.02)}, Status::kHoldover, Rig::kEpoch};
  const Rate rate = restarted(catching_up, RawTime{}, HostTime{1001ms}).slew.rate;
  EXPECT_GE(rate, times(1.01 / 2));
  EXPECT_LT(rate, times(0.51));
}

TEST(Terms, KeepOrderAndRecoverThroughMarkedJumpsWithOrWithoutAgentAndDaemon) {
  draw_histories(3000, {}, true);
}

TEST(Terms, KeepOrderAndRecoverWithWideBounds) { draw_histories(2000, {.wide_bounds = true}, true); }

TEST(Terms, KeepOrderAndRecoverThroughUndatedMarkers) {
  draw_histories(2000, {.undated_markers = true}, true);
}

TEST(Terms, KeepOrderAndRecoverThroughAlarms) { draw_histories(2000, {.alarms = true}, true); }

TEST(Terms, KeepOrderThroughUnmarkedFreezes) {
  draw_histories(2000, {.unmarked_freezes = true, .wide_bounds = true}, false);
}

TEST(Terms, KeepOrderWhileTheHostChangesItsTimescale) {
  draw_histories(2000, {.other_timescales = true}, false);
}

TEST(Terms, KeepOrderThroughLongDrifts) {
  draw_histories(2000, {.undated_markers = true, .long_drifts = true}, false);
}

TEST(Terms, KeepOrderThroughAllOfThese) { draw_histories(20'000, {true, true, true, true, true}, false); }

TEST(Terms, KeepOrderThroughSetbacks) { draw_histories(10'000, {.setbacks = true}, false); }

TEST(Terms, KeepOrderThroughSetbacksAndAllTheRest) {
  draw_histories(10'000, {true, true, true, true, true, false, true}, false);
}

TEST(Terms, KeepOrderAfterAJumpBackThatNobodyMarksOrVouchesAgainst) {
  const Line line{RawTime{1s}, HostTime{5s}, {Rate::kOne}};
  PageModel page;
  page.publish(unvouched({line, line, {200ns, times(1e-6)}, Status::kHoldover, Rig::kEpoch}),
               {line.anchor, {}, {Rig::kTimescale, line.time}});
  HostTime last = page.read({RawTime{1100ms}, {}, {Rig::kTimescale, HostTime{5100ms}}}).time;
  // The host's time stands between two publications, while the counter climbs past the model's start.
  for (RawTime counter{998ms}; counter < RawTime{1002ms}; counter += 1ms) {
    const Reading reading = page.read({counter, {}, {Rig::kTimescale, HostTime{5145ms}}});
    EXPECT_GE(reading.time, last);
    EXPECT_EQ(reading.error, kUnbounded);
    last = reading.time;
  }
}

// A model for a clock that was `lead` above its aim is offered once that aim has passed the clock. Gives the
// step that the clock makes, if the model is taken.
std::optional<Nanos> step_of_a_late_model(Nanos lead) {
  const View start{RawTime{1s}};
  const Entry before = adrift_entry(1, start, HostTime{5012ms}, Rig::kEpoch, 0);
  const ClockModel& running = before.terms.next.model;
  const ClockModel from_above{.target = {start.counter, running.slew.time - lead, times(1.001)},
                              .slew = {start.counter, running.slew.time, times(lead > 0ns ? 0.5 : 1.002)},
                              .bound = {300us},
                              .ceiling = Status::kHoldover,
                              .epoch = Rig::kEpoch};
  const View late{start.counter + 22ms};
  const Verdict verdict = judge(before.terms, cover_under(before.terms, {}), late);
  EXPECT_GT(aim_at(from_above, late.counter), time_at(running, late.counter));
  const std::optional<Entry> next = continued(before, late, verdict, from_above);
  if (!next) return std::nullopt;
  return time_at(next->terms.next.model, next->terms.from) - time_at(running, next->terms.from);
}

// Such a model may aim above the truth, so the clock must not step up to it.
TEST(Terms, ALateModelForAClockInsideItsProofMakesNoStep) { EXPECT_EQ(step_of_a_late_model(0ns), 0ns); }

// Its rate is for a clock above the truth, and would carry one that is below through it.
TEST(Terms, ALateModelForAClockThatWasAheadIsDropped) { EXPECT_EQ(step_of_a_late_model(1us), std::nullopt); }

}  // namespace
}  // namespace cotime::clock
