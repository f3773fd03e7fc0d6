#include "library/run/scripted_run.h"

#include <gtest/gtest.h>

#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "common/base/kernel_clocks.h"
#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/session.h"
#include "library/run/sleeper.h"
#include "library/run/timer.h"
#include "library/run/trust.h"

namespace cotime::run::scripted {
namespace {

constexpr Nanos kKernelAtStart = 100s + 123'456ns;
constexpr Nanos kTruthAtStart = 7000s;
constexpr int kFirstTimer = 1000;

struct ScriptedThread {
  Nanos wakes_at{};
  Nanos worked{};
  unsigned cpu = 0;
  std::condition_variable turn;
  std::thread thread;
};

struct KernelTimer {
  Nanos next{};  // 0 if it is stopped.
  Nanos period{};
};

struct World {
  Machine machine;
  Ledger ledger{};
  Nanos elapsed{};  // At the reference's rate.
  Nanos leaps{};
  bool trusted = true;
  bool main_has_ended = false;
  std::uint32_t disruptions = 0;
  std::map<int, KernelTimer> timers;
  int settings = 0;
  ToldSleep told;
  std::optional<Nanos> signal_after;

  std::mutex mutex;
  std::list<ScriptedThread> threads;
  ScriptedThread* running = nullptr;
};

std::unique_ptr<World> world;

Nanos kernel_time() {
  return kKernelAtStart + world->elapsed + world->elapsed * world->machine.kernel_ppm / 1'000'000;
}

Nanos elapsed_at(Nanos kernel) {
  return (kernel - kKernelAtStart) * 1'000'000 / (1'000'000 + world->machine.kernel_ppm) + 1ns;
}

Nanos length_of(const timespec& time) { return 1s * time.tv_sec + 1ns * time.tv_nsec; }

// Lets the thread run that is due first. Call it under the mutex.
void pass_turn() {
  ScriptedThread& next = *std::ranges::min_element(world->threads, {}, &ScriptedThread::wakes_at);
  if (next.wakes_at == Nanos::max()) return;
  world->elapsed = std::max(world->elapsed, next.wakes_at);
  world->running = &next;
  next.turn.notify_one();
}

void block_until(Nanos elapsed) {
  std::unique_lock lock(world->mutex);
  ScriptedThread& self = *world->running;
  self.wakes_at = elapsed;
  pass_turn();
  self.turn.wait(lock, [&] { return world->running == &self; });
}

void block_in_kernel(Nanos until) {
  if (until > kernel_time()) block_until(elapsed_at(until) + kKernelLatency);
}

int kernel_gettime(clockid_t clock, timespec* time) {
  *time = to_timespec(clock == CLOCK_THREAD_CPUTIME_ID ? world->running->worked : kernel_time());
  return 0;
}

int kernel_sleep(clockid_t /*clock*/, int /*flags*/, const timespec* deadline, timespec* /*left*/) {
  block_in_kernel(length_of(*deadline));
  return 0;
}

std::int64_t unread(const KernelTimer& timer) {
  if (timer.next == 0s || timer.next > kernel_time()) return 0;
  return timer.period == 0s ? 1 : (kernel_time() - timer.next) / timer.period + 1;
}

int kernel_timer_get(int file, itimerspec* setting) {
  const auto found = world->timers.find(file);
  if (found == world->timers.end()) return with_errno(EBADF);
  const KernelTimer& timer = found->second;
  const Nanos left = timer.next + unread(timer) * timer.period - kernel_time();
  *setting = {to_timespec(timer.period), to_timespec(std::max(left, Nanos{}))};
  return 0;
}

// The kernel reads its clock soon after the call begins. What takes long is to program the hardware.
int kernel_timer_set(int file, int flags, const itimerspec* setting, itimerspec* old) {
  if (old != nullptr) kernel_timer_get(file, old);
  const Nanos value = length_of(setting->it_value);
  const bool relative = (flags & TFD_TIMER_ABSTIME) == 0 && value != 0s;
  world->timers.at(file) = {relative ? kernel_time() + 500ns + value : value,
                            length_of(setting->it_interval)};
  world->elapsed += world->machine.setting_cost;
  world->running->worked += world->machine.setting_cost;
  ++world->settings;
  return 0;
}

ssize_t kernel_timer_read(const Timer::Read& call) {
  KernelTimer& timer = world->timers.at(call.file);
  block_in_kernel(timer.next);
  const std::int64_t count = unread(timer);
  timer.next = timer.period == 0s ? Nanos{} : timer.next + count * timer.period;
  *static_cast<std::int64_t*>(call.parts->iov_base) = count;
  return sizeof count;
}

int kernel_poll(pollfd* files, nfds_t /*count*/, int /*timeout*/) {
  return unread(world->timers.at(files->fd)) != 0 ? 1 : 0;
}

// NOLINTNEXTLINE(modernize-avoid-variadic-functions): it is called as fcntl() is.
int kernel_fcntl(int /*file*/, int /*command*/, ...) { return 0; }

}  // namespace

void play(const Machine& machine, const std::function<void()>& program) {
  world = std::make_unique<World>();
  world->machine = machine;
  world->ledger.schedule = {.period = machine.period.count(), .tolerance = 10'000, .max_error = 1000};
  world->ledger.takes_relative_sleeps = machine.relative_sleeps;
  world->ledger.drift = machine.kernel_ppm * 1e-6;
  start_thread([&] {
    program();
    world->main_has_ended = true;
  });
  std::unique_lock lock(world->mutex);
  pass_turn();
  for (ScriptedThread& each : world->threads) {
    lock.unlock();
    each.thread.join();
    lock.lock();
  }
  for (const auto& [file, timer] : std::exchange(world->timers, {}))
    Timer::note_new(file);  // Frees its place.
}

void start_thread(std::function<void()> body) {
  const std::scoped_lock starting(world->mutex);
  ScriptedThread& self = world->threads.emplace_back();
  self.wakes_at = world->elapsed;
  self.cpu = world->machine.has_one_cpu ? 0 : world->threads.size();
  self.thread = std::thread([&self, body = std::move(body)] {
    std::unique_lock lock(world->mutex);
    self.turn.wait(lock, [&] { return world->running == &self; });
    lock.unlock();
    body();
    lock.lock();
    self.wakes_at = Nanos::max();
    pass_turn();
  });
}

bool main_has_ended() { return world->main_has_ended; }

Nanos truth() { return kTruthAtStart + world->elapsed + world->leaps; }

Nanos now() { return Nanos{read_for_program(CLOCK_MONOTONIC)}; }

Nanos gained() { return Nanos{program_offset()}; }

Nanos time_with_phase(Nanos period, Nanos phase) {
  return ((truth() - phase) / period + 1) * period + phase + (kernel_time() + gained() - truth());
}

void sleep_to(Nanos deadline) {
  EXPECT_EQ(sleep_to_deadline(deadline.count()), 0);
  EXPECT_GE(program_now(CLOCK_MONOTONIC), deadline.count()) << "a sleep ended early";
}

Nanos sleep_for(Nanos length) {
  if (const auto ended = sleep_if_for_deadline(length.count())) return Nanos{ended->left};
  const std::int64_t end = program_now(CLOCK_MONOTONIC) + length.count();
  for (; length > 0s; length = Nanos{end - program_now(CLOCK_MONOTONIC)})
    block_in_kernel(kernel_time() + length);
  return {};
}

void interrupt_next_wait(Nanos after) { world->signal_after = after; }

void idle(Nanos span) { block_until(world->elapsed + span); }

void work(Nanos span) {
  world->running->worked += span;
  idle(span);
}

int new_timer() {
  const int file = kFirstTimer + static_cast<int>(world->timers.size());
  world->timers[file] = {};
  return Timer::note_new(file);
}

void set_timer(int timer, Nanos first, Nanos period, bool relative) {
  EXPECT_EQ(
      Timer::set(timer, relative ? 0 : TFD_TIMER_ABSTIME, {to_timespec(period), to_timespec(first)}, nullptr),
      0);
}

std::int64_t expiries(int timer) {
  std::int64_t count = 0;
  const iovec whole{&count, sizeof count};
  const Timer::Read call{timer, &whole, 1, 0, kernel_timer_read};
  Timer* const known = Timer::find(timer);
  EXPECT_GT(known != nullptr ? known->read(call) : kernel_timer_read(call), 0);
  return count;
}

std::int64_t expiries_unseen(int timer) {
  std::int64_t count = 0;
  const iovec whole{&count, sizeof count};
  kernel_timer_read({timer, &whole, 1, 0, kernel_timer_read});
  return count;
}

ToldSleep last_told_sleep() { return world->told; }

int kernel_settings() { return world->settings; }

void lose_trust() {
  world->trusted = false;
  ++world->disruptions;
}

void regain_trust(Nanos leap) {
  world->trusted = true;
  world->leaps += leap;
}

void run_loop(Nanos& deadline, Nanos period, int ticks) {
  for (int tick = 0; tick < ticks; ++tick) sleep_to(deadline += period);
}

void loop_beside(Nanos deadline, Nanos period, bool may_double) {
  start_thread([=]() mutable {
    run_loop(deadline, period, 3);
    for (std::int64_t last = truth() / period; !main_has_ended();) {
      sleep_to(deadline += period);
      const bool doubled = std::exchange(last, truth() / period) == truth() / period;
      EXPECT_TRUE(may_double || !doubled) << "a loop had a tick twice";
    }
  });
  idle(20 * period);
}

}  // namespace cotime::run::scripted

// What session.cpp, trust.cpp and replaced.cpp give the preloaded library.
namespace cotime::run {

using scripted::world;

Ledger* ledger() { return &world->ledger; }
TimeNamespace ahead_of_command() { return {}; }
unsigned current_cpu() { return world->running->cpu; }
bool has_foreign_ids() { return false; }
void note_end_of_thread_in(Tally& /*tally*/) {}
unsigned forks() { return 0; }
unsigned forks_either_way() { return 0; }
void enrol_for_notice(std::uint64_t /*loop*/) {}
bool notice_ends_reads() { return false; }
TrustPoll poll_trust() { return {take_fix(), false}; }

Fix take_fix() {
  cotime_reading reading{};
  reading.time_ns = scripted::truth().count();
  reading.error_ns = world->trusted ? 100 : COTIME_UNBOUNDED;
  reading.epoch = 1;
  reading.disruptions = world->disruptions;
  return {reading, reading, kernel_now(), program_offset(), world->trusted};
}

int wait_on_reference(cotime_wait wait, const cotime_reading& since) {
  if (const auto after = std::exchange(world->signal_after, std::nullopt)) {
    scripted::idle(*after);
    return -EINTR;
  }
  const Nanos deadline{wait.deadline_ns};
  if (deadline > scripted::truth()) scripted::idle(deadline - scripted::truth() + scripted::kSpinLatency);
  if (world->disruptions != since.disruptions) return COTIME_UNTRUSTED;
  return scripted::truth() - deadline <= Nanos{wait.tolerance_ns} ? COTIME_ON_TIME : COTIME_LATE;
}

void tell_of_sleep(std::int64_t period, std::int64_t left, std::int64_t spare,
                   std::optional<std::int64_t> advance) {
  const Nanos tick = scripted::truth() + Nanos{left};
  world->told = {Nanos{period}, tick, Nanos{spare}, advance ? std::optional{Nanos{*advance}} : std::nullopt};
}

void* next_definition(std::size_t place) {
  static const std::map<std::string_view, void*> calls{
      {"clock_gettime", reinterpret_cast<void*>(scripted::kernel_gettime)},
      {"clock_nanosleep", reinterpret_cast<void*>(scripted::kernel_sleep)},
      {"fcntl64", reinterpret_cast<void*>(scripted::kernel_fcntl)},
      {"poll", reinterpret_cast<void*>(scripted::kernel_poll)},
      {"syscall", reinterpret_cast<void*>(::syscall)},  // For a timer's lock.
      {"timerfd_gettime", reinterpret_cast<void*>(scripted::kernel_timer_get)},
      {"timerfd_settime", reinterpret_cast<void*>(scripted::kernel_timer_set)}};
  return calls.at(kPassedOn[place]);
}

}  // namespace cotime::run
