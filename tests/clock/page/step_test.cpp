// A publication that comes late must not show its slew as a step.
#include <gtest/gtest.h>
#include <sys/time.h>

#include <csignal>
#include <thread>

#include "clock/page/rig.h"
#include "protocol/transport/deadline_store.h"

namespace cotime::clock {
namespace {

// Runs `stall` on this thread every 50 us, at whatever instruction it has reached.
class Interruptions {
 public:
  explicit Interruptions(std::function<void()> stall) {
    action = std::move(stall);
    interrupted = std::this_thread::get_id();
    struct sigaction handler{};
    handler.sa_flags = SA_RESTART;
    handler.sa_handler = [](int) {
      // The kernel may pick another thread, such as the one that writes `last-page`.
      if (std::this_thread::get_id() == interrupted) action();
      if (running) arm(50);
    };
    ::sigaction(SIGALRM, &handler, nullptr);
    running = true;
    arm(50);
  }
  Interruptions(const Interruptions&) = delete;
  Interruptions& operator=(const Interruptions&) = delete;
  ~Interruptions() {
    running = false;
    arm(0);
  }

 private:
  static void arm(int microseconds) {
    const itimerval once{{}, {0, microseconds}};
    ::setitimer(ITIMER_REAL, &once, nullptr);
  }

  static inline std::function<void()> action;
  static inline std::atomic<bool> running;
  static inline std::thread::id interrupted;
};

// The counter moves only in stalls, and each ends with a reading. So any other change of the clock is a step.
TEST(Step, NoneFromAStallAtAnyInstructionOfAPublication) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer puts handlers off, so they cannot stall where the signal came";
#endif
  Rig rig;
  rig.set();
  const Handle clock = rig.open();
  std::atomic<std::int64_t> last = now(clock).time_ns;
  std::atomic<bool> publishing = false;
  std::atomic<int> stalls = 0;
  std::atomic<int> steps = 0;
  const auto look = [&] { steps += now(clock).time_ns - last > 2 ? 1 : 0; };
  const Interruptions interruptions([&] {
    if (!publishing.exchange(false)) return;
    look();
    rig.advance(8ms);
    last = now(clock).time_ns;
    ++stalls;
  });
  // From 1% to 1,000 times the speed, a gentle slew, and back to none.
  const std::array<std::pair<Nanos, Rate>, 3> slews{
      {{12us, times(1.01)}, {30s, times(1000)}, {40ns, ppm(250)}}};
  for (std::size_t round = 0; stalls < 20'000; ++round) {
    const auto [offset, rate] = slews[round % slews.size()];
    publishing = true;
    const RawTime from = rig.next_switch();
    const HostTime time = time_at(rig.writer->current(), from);
    rig.writer->publish(
        {{from, time + offset, ppm(0)}, {from, time, rate}, {100ns}, Status::kHoldover, Rig::kEpoch});
    publishing = false;
    look();
    rig.advance(rig.next_switch() - rig.counter());
    rig.steer();
    last = now(clock).time_ns;
  }
  EXPECT_EQ(steps, 0) << "in " << stalls << " stalls";
}

TEST(Step, NoneOnAMachineSoSlowThatEveryAttemptIsHeldUp) {
  for (const Nanos stall : {Nanos{100us}, Nanos{10ms}}) {
    Rig rig;
    rig.set();
    const Handle clock = rig.open();
    rig.hook.after_snapshot = [&] {
      rig.advance(stall);
      EXPECT_EQ(now(clock).time_ns, ns(rig.truth()));
    };
    rig.steer(-1s, times(0.5), Status::kHoldover);
    ASSERT_EQ(rig.writer->current().slew.rate, times(0.5));
    rig.advance(rig.next_switch() - rig.counter());
    const HostTime bend = rig.truth();
    EXPECT_EQ(now(clock).time_ns, ns(bend));
    rig.advance(2ms);
    EXPECT_EQ(now(clock).time_ns, ns(bend + 1ms));
  }
}

// A stall that the counter hides from the agent, since it is set back before the agent looks at it again.
TEST(Step, AMemberThatHasPassedAnOfferMakesItVoid) {
  Rig rig;
  rig.set();
  const Handle clock = rig.open();
  std::int64_t before = 0;
  rig.hook.action = [&](platform::Point point) {
    if (point != platform::Point::kPublishWritten) return;
    rig.advance(100ms);
    before = now(clock).time_ns;
    rig.advance(-100ms);
  };
  rig.steer(-1s, times(0.5));
  rig.advance(100ms);
  EXPECT_GE(now(rig.open()).time_ns, before);
  EXPECT_EQ(rig.writer->current().slew.rate, ppm(0));
}

// Spinning stands in for the hypervisor: the kernel sees a thread that runs.
TEST(DeadlineStore, IsDroppedAfterAStallThatOnlyItsTimerSees) {
  using transport::DeadlineStore;
  std::atomic<std::uint64_t> word = 0;
  for (int trial = 0; trial < 20; ++trial) {
    const DeadlineStore attempt(20us);
    DeadlineStore::watch();
    for (const auto end = std::chrono::steady_clock::now() + 20ms; std::chrono::steady_clock::now() < end;) {
    }
    EXPECT_FALSE(DeadlineStore::commit(word, word.load(), 1));
  }
  EXPECT_EQ(word, 0);
}

}  // namespace
}  // namespace cotime::clock
