#include "tools/qualify/cpu_agreement.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "common/platform/placement.h"

namespace cotime::qualify {
namespace {

constexpr int kPasses = 2000;

struct alignas(128) Baton {
  std::atomic<int> pass{-1};  // Until both threads are on their CPUs.
  std::atomic<std::int64_t> stamp{0};
  std::atomic<bool> abandoned{false};
};

// Takes every other pass, from `first`. Returns the least of its counter on receipt less the sender's stamp.
Nanos run_side(Baton& baton, int first, int cpu, const ReadCounter& read) {
  Nanos least = kUnbounded;
  for (int pass = first; pass < kPasses; pass += 2) {
    // Pairs with the other side's store, which follows its stamp.
    for (int seen = 0; (seen = baton.pass.load(std::memory_order_acquire)) != pass && !baton.abandoned;) {
      if (seen < 0) std::this_thread::yield();
    }
    const RawTime sent = raw_time(baton.stamp.load(std::memory_order_relaxed));
    const RawTime now = read(cpu);
    if (baton.abandoned) break;  // That reading may be another CPU's.
    if (pass > 0) least = std::min(least, now - sent);
    baton.stamp.store(ns(now), std::memory_order_relaxed);
    baton.pass.store(pass + 1, std::memory_order_release);
  }
  return least;
}

// One of the two threads. It is ordinary even if the tool is not, so that its spin keeps nobody off a CPU.
class Side {
 public:
  Side(Baton& baton, int first, int cpu, const ReadCounter& read)
      : baton_(baton), cpu_(cpu), thread_([this, first, &read] {
          const sched_param ordinary{};
          ::pthread_setschedparam(::pthread_self(), SCHED_OTHER, &ordinary);
          result_.set_value(run_side(baton_, first, cpu_, read));
          leave_.get();
        }) {}
  Side(const Side&) = delete;
  Side& operator=(const Side&) = delete;

  // A real-time task may never let the thread run where it is, so it is fetched back to end.
  ~Side() {
    baton_.abandoned = true;
    const int here = ::sched_getcpu();
    static_cast<void>(platform::keep_on(thread_.native_handle(), {&here, 1}));
    dismissal_.set_value();
  }

  void place() {
    if (platform::keep_on(thread_.native_handle(), {&cpu_, 1}) != 0)
      throw ForbiddenCpu("this process may not use CPU " + std::to_string(cpu_));
  }

  std::future<Nanos> least() { return result_.get_future(); }

 private:
  Baton& baton_;
  int cpu_;
  std::promise<Nanos> result_;
  std::promise<void> dismissal_;
  std::future<void> leave_ = dismissal_.get_future();
  std::jthread thread_;
};

}  // namespace

std::optional<CounterDifference> compare_counters(int first_cpu, int other_cpu, const ReadCounter& read,
                                                  Nanos patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  Baton baton;
  std::future<Nanos> back;
  std::future<Nanos> forth;
  {
    Side first(baton, 0, first_cpu, read);
    first.place();
    Side other(baton, 1, other_cpu, read);
    other.place();
    back = first.least();
    forth = other.least();
    baton.pass = 0;
    forth.wait_until(deadline);  // It takes the last pass.
  }
  const Nanos least_back = back.get();
  const Nanos least_forth = forth.get();
  if (least_back == kUnbounded || least_forth == kUnbounded) return std::nullopt;
  return CounterDifference{-least_back, least_forth};
}

}  // namespace cotime::qualify
