// The rescuer's thread takes no lock and allocates nothing, since a starved thread may hold any lock.
#include "common/rescue/rescuer.h"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "common/base/kernel_clocks.h"
#include "common/platform/scheduling.h"

namespace cotime::rescue {
namespace {

// Ends a sleep, and does nothing else. On a PREEMPT_RT kernel the timer of a normal thread is served by a
// kernel thread, which is starved too.
constexpr int kWakeSignal = SIGURG;

class KernelScheduler final : public Scheduler {
 public:
  KernelScheduler(const Pulses& pulses, int threads, int calls, int stop)
      : pulses_(pulses), threads_(threads), calls_(calls), stop_(stop) {}

  [[nodiscard]] Pulse::Time now() const override { return std::chrono::steady_clock::now(); }

  // This is pthread_getcpuclockid(), for a thread's id.
  [[nodiscard]] Nanos cpu_time_of(pid_t thread) const override {
    constexpr unsigned kOfOneThread = 6;
    timespec used{};
    const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | kOfOneThread);
    static_cast<void>(::clock_gettime(clock, &used));  // A thread that has ended gets no boost either.
    return std::chrono::seconds{used.tv_sec} + Nanos{used.tv_nsec};
  }

  [[nodiscard]] Nanos cpu_time_of_others() const override {
    return read_clock(CLOCK_PROCESS_CPUTIME_ID) - read_clock(CLOCK_THREAD_CPUTIME_ID);
  }

  [[nodiscard]] bool call_waits() const override {
    pollfd calls{.fd = calls_, .events = POLLIN};
    return ::poll(&calls, 1, 0) > 0;
  }

  void lend(pid_t thread, int priority) override {
    Boost raised{.thread = thread, .policy = ::sched_getscheduler(thread)};
    if (boosts_.size() == boosts_.capacity() || ::sched_getparam(thread, &raised.own) != 0) return;
    if (raised.own.sched_priority < priority && set(thread, SCHED_FIFO, {priority}))
      boosts_.push_back(raised);
  }

  void lend_to_all(int priority, pid_t except) override {
    alignas(dirent64) std::array<char, 4096> names{};
    ::lseek(threads_, 0, SEEK_SET);
    const ssize_t size = ::getdents64(threads_, names.data(), names.size());
    for (ssize_t at = 0; at < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(names.data() + at);
      const auto thread =
          static_cast<pid_t>(std::strtol(static_cast<const char*>(entry->d_name), nullptr, 10));
      if (thread > 0 && thread != except) lend(thread, priority);
      at += entry->d_reclen;
    }
  }

  [[nodiscard]] std::size_t boosts() const override { return boosts_.size(); }

  void take_back_all_but(std::size_t oldest_boosts) override {
    for (; boosts_.size() > oldest_boosts; boosts_.pop_back())
      set(boosts_.back().thread, boosts_.back().policy, boosts_.back().own);
  }

  void wake(pid_t thread) override { ::tgkill(::getpid(), thread, kWakeSignal); }
  void sleep_for(Nanos time) override { platform::sleep_for(time); }

  [[nodiscard]] Event wait_until(Pulse::Time time, bool hears_calls) override {
    const timespec timeout = to_timespec(std::max<Nanos>(time - now(), {}));
    return await(-1, -1, &timeout, hears_calls);
  }

  [[nodiscard]] bool await_alarm() override {
    const Alarm& timing = pulses_.timing.alarm();
    const Alarm& main = pulses_.main.alarm();
    if (!timing.pushes() || !main.pushes())
      return await(timing.descriptor(), main.descriptor()) != Event::kStop;
    for (;;) {
      timing.pushes()->silence();
      main.pushes()->silence();
      const Nanos left = std::min(timing.time_left(), main.time_left());
      if (left == Nanos::zero()) return true;
      const timespec timeout = to_timespec(left);
      const Event event = await(timing.pushes()->descriptor(), main.pushes()->descriptor(), &timeout);
      if (event != Event::kNone) return event != Event::kStop;
    }
  }

 private:
  struct Boost {
    pid_t thread;
    int policy;
    sched_param own{};
  };

  // It gives Event::kNone for the timeout, and for either of the two descriptors.
  [[nodiscard]] Event await(int one, int other, const timespec* timeout = nullptr,
                            bool hears_calls = true) const {
    std::array news{pollfd{.fd = stop_, .events = POLLIN},
                    pollfd{.fd = hears_calls ? calls_ : -1, .events = POLLIN},
                    pollfd{.fd = one, .events = POLLIN}, pollfd{.fd = other, .events = POLLIN}};
    ::ppoll(news.data(), news.size(), timeout, nullptr);
    if (news[0].revents != 0) return Event::kStop;
    return news[1].revents != 0 ? Event::kCall : Event::kNone;
  }

  // The id must be one of this process's threads, and still be. What the thread starts does not inherit the
  // boost.
  static bool set(pid_t thread, int policy, const sched_param& priority) {
    return ::tgkill(::getpid(), thread, 0) == 0 &&
           ::sched_setscheduler(thread, policy | SCHED_RESET_ON_FORK, &priority) == 0;
  }

  const Pulses& pulses_;
  int threads_;
  int calls_;
  int stop_;
  boost::container::static_vector<Boost, 128> boosts_;
};

}  // namespace

Rescuer::Rescuer(const Pulses& pulses, int priority) {
  const sched_param own{platform::granted_priority(priority)};
  if (own.sched_priority == 0) return;
  // A thread that stops being real-time gets the timer slack that its creator had.
  ::prctl(PR_SET_TIMERSLACK, 1UL);
  struct sigaction wake{};
  wake.sa_handler = [](int) {};
  wake.sa_flags = SA_RESTART;
  ::sigaction(kWakeSignal, &wake, nullptr);
  threads_ = platform::Descriptor{::open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  calls_ = platform::Descriptor{::epoll_create1(EPOLL_CLOEXEC)};
  thread_ = std::jthread([this, &pulses, own] {
    ::prctl(PR_SET_NAME, "cotime-rescuer");
    KernelScheduler kernel(pulses, threads_.get(), calls_.get(), stop_.descriptor());
    Policy(pulses, own.sched_priority, kernel).run();
  });
  ::pthread_setschedparam(thread_.native_handle(), SCHED_FIFO, &own);
}

Rescuer::~Rescuer() { stop_.ring(); }

void Rescuer::listen_for(int calls) const {
  epoll_event wanted{.events = EPOLLIN};
  if (thread_.joinable()) ::epoll_ctl(calls_.get(), EPOLL_CTL_ADD, calls, &wanted);
}

}  // namespace cotime::rescue
