// Real processes read a running counter while real agents stall, are killed, and the whole guest is paused.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <thread>
#include <vector>

#include "clock/page/epoch.h"
#include "clock/page/rig.h"
#include "support/quiet_fork.h"

namespace cotime::clock {
namespace {

void raise_to(std::atomic<std::int64_t>& word, std::int64_t value) {
  std::int64_t seen = word.load();
  while (seen < value && !word.compare_exchange_weak(seen, value)) {
  }
}

struct Tally {
  std::atomic<std::int64_t> highest;
  std::atomic<std::int64_t> reads;
  std::array<std::atomic<std::int64_t>, 3> reads_by;
  std::atomic<std::int64_t> backwards;
  std::atomic<std::int64_t> count_fell;
  std::atomic<std::int64_t> synced;
  std::atomic<std::int64_t> dishonest;
  std::atomic<std::int64_t> rounds;
  std::atomic<std::int64_t> stalls;
};

struct Stress : testing::Test {
  Stress() {
    rig.set(reference());
    rig.writer.reset();
  }
  ~Stress() override {
    while (!children.empty()) end_last();
    ::munmap(&tally, sizeof tally);
  }

  // The counter as it would be without pauses and jumps.
  [[nodiscard]] HostTime reference() const { return host_time(ns(undisturbed.now())); }

  void start(const std::function<void()>& body) {
    const pid_t child = quiet_fork();
    if (child == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      body();
      ::_exit(0);
    }
    children.push_back(child);
  }

  void end_last() {
    ::kill(children.back(), SIGKILL);
    int status = 0;
    ::waitpid(children.back(), &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
    children.pop_back();
  }

  void start_readers() {
    const Handle inherited = rig.open();
    for (auto& reads : tally.reads_by) start([&] { read_for_ever(inherited, reads); });
  }

  void read_for_ever(const Handle& clock, std::atomic<std::int64_t>& reads) {
    std::int64_t last = 0;
    for (std::uint32_t disruptions = 0;; ++tally.reads) {
      const std::int64_t highest = tally.highest;
      const std::int64_t earliest = ns(reference());
      const cotime_stamp stamp = cotime_stamp_now(clock.get());
      std::array readings{now(clock), cotime_reading{}};
      const std::int64_t latest = ns(reference());
      if (readings[0].time_ns < std::max(last, highest)) ++tally.backwards;
      last = readings[0].time_ns;
      raise_to(tally.highest, last);
      if (!loses_files || !is_private(readings[0].epoch)) ++reads;
      if (readings[0].disruptions < std::exchange(disruptions, readings[0].disruptions)) ++tally.count_fell;
      if (readings[0].status == COTIME_SYNCED) ++tally.synced;
      cotime_convert(clock.get(), &stamp, 1, &readings[1]);
      for (const cotime_reading& reading : readings) {
        if (std::max(earliest - reading.time_ns, reading.time_ns - latest) > reading.error_ns)
          ++tally.dishonest;
      }
    }
  }

  static void wait_for(const std::atomic<std::int64_t>& count, std::int64_t more) {
    wait_to_reach(count, count + more);
  }

  static void wait_to_reach(const std::atomic<std::int64_t>& count, std::int64_t goal) {
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (count < goal && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(200us);
    ASSERT_GE(count, goal) << "no progress";
  }

  void expect_order() const {
    EXPECT_EQ(tally.backwards, 0) << "of " << tally.reads;
    EXPECT_EQ(tally.count_fell, 0);
  }

  Rig rig{Ticking::kRunning};
  const platform::Counter undisturbed{platform::nominal_tick_scale()};
  Tally& tally = *static_cast<Tally*>(
      ::mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<pid_t> children;
  bool loses_files = false;  // A reader then makes no progress until it has followed.
};

TEST_F(Stress, SlewsFlipWhileTheAgentStallsAndIsKilledAtEachStep) {
  const std::array<std::pair<Nanos, Rate>, 4> slews{
      {{1ms, ppm(500)}, {-1ms, ppm(-500)}, {30s, times(1000)}, {-30s, times(0.5)}}};
  start_readers();
  for (std::size_t life = 0; life < 60 && !HasFailure(); ++life) {
    const platform::Point stop = kPublishPoints[life % kPublishPoints.size()];
    start([&] {
      rig.start_agent();
      std::size_t round = life;
      rig.hook.action = [&](platform::Point point) {
        if (point != stop) return;
        if (round % 101 == 0) std::this_thread::sleep_for(8ms);
        if (round < life + 200) return;
        ++tally.stalls;
        ::pause();
      };
      for (;; ++round) {
        const auto [offset, rate] = slews[round % slews.size()];
        if (rig.writer->check() != Disruption::kNone) ::_exit(1);
        rig.steer(offset, rate);
      }
    });
    wait_to_reach(tally.stalls, static_cast<std::int64_t>(life) + 1);
    wait_for(tally.reads, 2000);  // Nobody waits for a stalled agent,
    end_last();
    wait_for(tally.reads, 2000);  // or a dead one.
  }
  expect_order();
}

// SIGSTOP lands on any instruction of a read or a publication.
TEST_F(Stress, ReadingsStayHonestAndOrderedThroughFrozenPausesAndJumps) {
  start([&] {
    rig.start_agent();
    for (;; ++tally.rounds) {
      static_cast<void>(rig.writer->check());
      const RawTime from = rig.next_switch();
      const HostTime first = reference();
      const RawTime seen = rig.counter();
      const Nanos width = reference() - first;
      if (rig.writer->check() != Disruption::kNone || seen < from) continue;
      const Line target{from, first - (seen - from), ppm(0)};
      const HostTime time = time_at(rig.writer->current(), from);
      const Line slew{from, time, time < target.time ? times(1000) : times(0.5)};
      rig.writer->publish(
          {target, slew, {width + 100ns, {Rate::kOne / 10'000}, 0}, Status::kSynced, Rig::kEpoch});
    }
  });
  wait_for(tally.rounds, 2);
  start_readers();
  std::mt19937 random(1);
  const std::array<Nanos, 8> jumps{0ns, -50ns, -20us, -1h, 200us, 1ms, 5s, 1h};
  for (int pause = 0; pause < 400 && !HasFailure(); ++pause) {
    if (pause % 4 == 0) wait_for(tally.synced, 100);  // The other pauses land in a recovery.
    std::this_thread::sleep_for(Nanos{random() % 200'000});
    for (const pid_t child : children) ::kill(child, SIGSTOP);
    for (const pid_t child : children) ::waitpid(child, nullptr, WUNTRACED);
    const RawTime stopped = rig.counter();
    std::this_thread::sleep_for(300us);
    rig.advance(stopped - rig.counter() + jumps[random() % jumps.size()]);
    rig.mark(reference());
    for (const pid_t child : children) ::kill(child, SIGCONT);
  }
  expect_order();
  EXPECT_EQ(tally.dishonest, 0);
}

// The process that marks is preempted between raising the marker and dating it, while readers run on.
TEST_F(Stress, OrderHoldsWhenARunningGuestIsMarked) {
  rig.start_agent();
  start_readers();
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    transport::raise_marker(rig.host_status(), [&] {
      const records::Dated date{Rig::kTimescale, reference()};
      if (round % 10 == 0) std::this_thread::sleep_for(2ms);
      return date;
    });
    if (round % 2 == 0) wait_for(tally.reads, 100);
    EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
    // Slower than the reference, so that the bound holds whatever the two nominal scales are.
    const RawTime from = rig.next_switch();
    const Line target{from, reference() - (rig.counter() - from) - 10us, ppm(-100)};
    rig.writer->publish({target,
                         {from, time_at(rig.writer->current(), from), times(1.5)},
                         {1s},
                         Status::kHoldover,
                         Rig::kEpoch});
    wait_for(tally.reads, 100);
  }
  expect_order();
}

TEST_F(Stress, ReadersFollowAPageThatIsDeletedOrEmptiedAgainAndAgain) {
  rig.start_agent();
  loses_files = true;
  start_readers();
  wait_for(tally.reads, 10'000);
  const std::jthread timing([&](const std::stop_token& stop) {
    for (std::size_t round = 0; !stop.stop_requested(); ++round) {
      static_cast<void>(rig.writer->check());
      rig.steer(round % 2 == 0 ? 1ms : -1ms, round % 2 == 0 ? times(1.5) : times(0.5));
    }
  });
  for (int round = 0; round < 50 && !HasFailure(); ++round) {
    if (round % 2 == 0) {
      std::filesystem::remove(rig.page);
    } else {
      std::filesystem::resize_file(rig.page, 0);
      wait_for(tally.reads, 100);
    }
    EXPECT_TRUE(rig.writer->mend(rig.sources.region));
    for (const auto& reads : tally.reads_by) wait_for(reads, 300);
  }
  expect_order();
}

TEST_F(Stress, ThreadsShareOneHandleWhileTheRegionIsReplaced) {
  rig.start_agent();
  const Handle clock = rig.open();
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++tally.reads) {
        const std::int64_t highest = tally.highest;
        const std::int64_t time = now(clock).time_ns;
        if (time < highest) ++tally.backwards;
        raise_to(tally.highest, time);
      }
    });
  }
  for (int round = 0; round < 50; ++round) {
    rig.mark_undated();
    EXPECT_EQ(rig.writer->check(), Disruption::kMarker);
    rig.steer(-1s, times(0.5));
    wait_for(tally.reads, 100);
    rig.replace_region();
    EXPECT_EQ(rig.follow_region(), Disruption::kNone);
    rig.steer(1s, times(1000));
    wait_for(tally.reads, 100);
  }
  expect_order();
  EXPECT_GE(now(clock).disruptions, 50);
}

}  // namespace
}  // namespace cotime::clock
