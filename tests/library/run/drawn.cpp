// drawn run SEED: a program of drawn threads, which runs until its input ends. See plain.h.
//
// Each loop prints its thread, its period, how many periods it lived from its third firing and in all, how
// many of its pulses the report has counted as off the schedule, and how often it fired within 100 us of a
// tick. The last line has how often a loop began, and how far the clock has left the truth.
#include <poll.h>
#include <semaphore.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "library/run/ledger.h"
#include "plain.h"

namespace plain {
namespace {

constexpr std::array<Nanos, 5> kPeriods{1ms, 2ms, 4ms, 6ms, 10ms};

std::atomic<bool> ending;
bool may_skip = false;
// How many running loops of each period have skipped. One may step the clock for room, at a faster one's
// cost.
auto& skippers = *static_cast<std::array<std::atomic<int>, kPeriods.size()>*>(shared_memory());
auto& starts = *static_cast<std::atomic<int>*>(shared_memory());
thread_local int own_timer = -1;
const cotime::run::Ledger* ledger = nullptr;

// How many of this thread's waits its line in the report has as off the schedule. 0 with no `cotime run`.
std::uint64_t counted_off_schedule() {
  std::uint64_t count = 0;
  if (ledger == nullptr) return count;
  const pid_t thread = ::gettid();
  for (const cotime::run::Tally& tally : ledger->tallies) {
    if (tally.period != 0 && tally.thread == thread) count += tally.off_schedule;
  }
  return count;
}

// A second sleep in the period. Returns whether the report has counted it.
bool end_pulse_at(Nanos end) {
  const std::uint64_t before = counted_off_schedule();
  sleep_to(end);
  return counted_off_schedule() != before;
}

class Actor {
 public:
  explicit Actor(std::uint64_t seed) : dice_(seed) {}

  // Each act has a thread of its own, which is sent signals.
  void live() {
    while (!ending) {
      std::atomic<bool> done = false;
      const Nanos pause = span(20ms) + 1ms;
      std::thread thread([&] { act(), done = true; });
      for (; !done; std::this_thread::sleep_for(pause)) ::pthread_kill(thread.native_handle(), SIGUSR2);
      thread.join();
    }
  }

  void loop_to_the_end() { loop(true); }

 private:
  Nanos span(Nanos most) { return Nanos{dice_() % most.count()}; }
  bool one_in(unsigned odds) { return dice_() % odds == 0; }

  void act() {
    switch (dice_() % 6) {
      case 0:
        return wait_in_other_ways();
      case 1:
        return in_child([child = Actor(dice_())]() mutable { child.loop(), execute_again(); });
      default:
        return loop();
    }
  }

  void loop(bool lasts = false) {
    size_ = dice_() % kPeriods.size();
    const Nanos period = kPeriods[size_];
    const bool skips = one_in(2);
    const bool pulses = one_in(3);
    const Nanos start = now() + span(period);
    if (one_in(2)) {
      own_timer = ::timerfd_create(CLOCK_MONOTONIC, skips ? TFD_NONBLOCK : 0);
      set_timer(own_timer, start + period, period, TFD_TIMER_ABSTIME);
    }
    ++starts;
    const int firings = 20 + static_cast<int>(dice_() % 60);
    int in_phase = 0;
    int counted_pulses = 0;
    Nanos deadline = start;
    Nanos third{};
    std::int64_t last_tick = 0;  // 0 while it is young, and after a stall.
    for (int firing = 1; firing <= firings || (lasts && !ending); ++firing) {
      deadline = own_timer >= 0 ? deadline + read_timer() * period
                                : sleep(deadline, period, may_skip && skips && firing > 3);
      const Nanos fired = truth() + 2us;
      in_phase += static_cast<int>(fired % period < 100us);
      if (a_slower_one_skips() || deadline - start < 1100ms || now() - deadline >= period - 200us) {
        last_tick = {};
      } else if (fired % period < 100us) {
        require(std::exchange(last_tick, fired / period) != fired / period, "a loop had a tick twice");
      }
      if (pulses && own_timer < 0 && firing > 3 && one_in(2))
        counted_pulses += static_cast<int>(end_pulse_at(deadline + 1us + span(period / 3)));
      require(now() >= deadline, "an expiry came early");
      if (firing == 3) third = deadline;
      if (one_in(20)) std::this_thread::sleep_for(span(3 * period));
    }
    if (std::exchange(has_skipped_, false)) --skippers[size_];
    if (own_timer >= 0) stop_timer(period);
    ::dprintf(STDOUT_FILENO, "%d %ld %ld %ld %d %d\n", ::gettid(), period.count(),
              (deadline - third) / period, (now() - start) / period, counted_pulses, in_phase);
  }

  [[nodiscard]] bool a_slower_one_skips() const {
    return std::any_of(skippers.begin() + size_ + 1, skippers.end(), [](int loops) { return loops != 0; });
  }

  Nanos sleep(Nanos last, Nanos period, bool skips) {
    const Nanos deadline = last + period * (skips ? (now() - last) / period + 1 : 1);
    if (deadline != last + period && !std::exchange(has_skipped_, true)) ++skippers[size_];
    sleep_to(deadline);
    return deadline;
  }

  static std::int64_t read_timer() {
    for (pollfd expiry{own_timer, POLLIN, 0};; ::poll(&expiry, 1, -1)) {
      if (const std::int64_t count = expiries(own_timer)) return count;
      require(errno == EAGAIN, "a read was not restarted");
    }
  }

  static void stop_timer(Nanos period) {
    set_timer(own_timer, 0s, 0s);
    std::this_thread::sleep_for(period);
    pollfd expiry{own_timer, POLLIN, 0};
    require(::poll(&expiry, 1, 0) <= 0, "a timer fired after its stop");
    ::close(std::exchange(own_timer, -1));
  }

  void wait_in_other_ways() {
    for (int round = 0; round < 10; ++round) {
      Nanos end = now() + span(5ms);
      const timespec due = to_timespec(end);
      sem_t empty;
      ::sem_init(&empty, 0, 0);
      while (::sem_clockwait(&empty, CLOCK_MONOTONIC, &due) != 0 && errno == EINTR) continue;
      require(now() >= end, "a semaphore timed out early");
      end = now() + span(5ms);
      std::mutex mutex;
      const std::scoped_lock lock(mutex);
      pthread_cond_t never = PTHREAD_COND_INITIALIZER;
      const timespec limit = to_timespec(end);
      while (::pthread_cond_clockwait(&never, mutex.native_handle(), CLOCK_MONOTONIC, &limit) == 0) continue;
      require(now() >= end, "a condition timed out early");
      const Nanos length = span(5ms);
      end = now() + length;
      std::this_thread::sleep_for(length);
      require(now() >= end, "a relative sleep ended early");
    }
  }

  std::mt19937_64 dice_;
  std::size_t size_ = 0;  // Of its present loop, in kPeriods.
  bool has_skipped_ = false;
};

void run(std::uint64_t seed) {
  const auto ask = [](int) {
    const int usual = errno;
    itimerspec setting{};
    static_cast<void>(::timerfd_gettime(own_timer, &setting));
    now();
    errno = usual;
  };
  handle(SIGUSR1, ask, SA_RESTART);
  handle(SIGUSR2, ask, SA_RESTART);
  if (const char* const words = std::getenv(cotime::run::kLedgerVariable))
    ledger = cotime::run::LedgerAddress::of(words).map();
  std::mt19937_64 dice(seed);
  may_skip = seed % 3 == 1;
  const Nanos before = clock_offset();
  std::vector<std::thread> threads(1 + seed % 4);
  for (std::thread& thread : threads) thread = std::thread(&Actor::live, Actor(dice()));
  threads.emplace_back(&Actor::loop_to_the_end, Actor(dice()));
  ::alarm(0);
  while (std::getchar() != EOF) continue;
  ::alarm(30);
  ending = true;
  for (std::thread& thread : threads) thread.join();
  ::dprintf(STDOUT_FILENO, "%d %ld\n", starts.load(), (clock_offset() - before).count());
}

}  // namespace
}  // namespace plain

int main(int /*argc*/, char** argv) {
  return plain::run_case(argv, {{"run", [&] { plain::run(std::stoul(argv[2])); }}});
}
