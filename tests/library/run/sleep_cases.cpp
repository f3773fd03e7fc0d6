// sleep_cases CASE [ARGUMENT]...: programs with loops that sleep. See plain.h.
#include <dlfcn.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csetjmp>
#include <thread>
#include <vector>

#include "beneath.h"
#include "plain.h"

namespace plain {
namespace {

std::vector<std::string> arguments;

// Returns the least by which the truth was ahead of a deadline, from the fourth on.
Nanos loop(Nanos& deadline, Nanos period, int ticks) {
  Nanos least = Nanos::max();
  for (int tick = 0; tick < ticks; ++tick) {
    sleep_to(deadline += period);
    if (tick >= 3) least = std::min(least, truth() - deadline);
  }
  return least;
}

void loop_beside(Nanos deadline, Nanos period) {
  std::thread([=]() mutable { loop(deadline, period, INT32_MAX); }).detach();
  std::this_thread::sleep_for(20 * period);
}

void require_on_tick(Nanos deadline, Nanos period) {
  require((deadline - clock_offset() + 50us) % period < 100us, "the period does not begin on a tick");
}

void end_pulse_at(Nanos end) {
  if (arguments.at(0) == "sleep") return sleep_to(end);
  if (arguments[0] == "timer") {
    static const int timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
    set_timer(timer, end, 0s, TFD_TIMER_ABSTIME);
    expiries(timer);
    return;
  }
  const timespec due = to_timespec(end);
  sem_t empty;
  ::sem_init(&empty, 0, 0);
  ::sem_clockwait(&empty, CLOCK_MONOTONIC, &due);
}

void same_deadlines() {
  const Nanos start = now();
  Nanos deadline = start;
  loop(deadline, 5ms, 4);
  const Nanos first = clock_offset();
  loop_beside(deadline, 5ms);
  for (int axis = 0; axis < 12; ++axis) {
    std::thread([&] {
      deadline = start + (now() - start) / 5ms * 5ms;
      loop(deadline, 5ms, 4);
      require(abs(clock_offset() - first) < 2ms, "two threads have other ticks for the same deadline");
    }).join();
  }
}

void begins_again() {
  Nanos deadline = now();
  loop(deadline, 20ms, 4);
  loop_beside(now(), 1ms);
  for (int overrun = 0; overrun < 8; ++overrun) loop(deadline = now() + 13ms, 20ms, 4);
}

void stages() {
  Nanos deadline = now();
  std::thread([&] { loop(deadline, 1ms, 5); }).join();
  const Nanos before = clock_offset();
  loop(deadline = time_with_phase(100ms, 50ms), 100ms, 3);
  require(clock_offset() > before, "a loop that has ended keeps the next from being punctual");
  std::thread(now).join();
  execute_again();
}

// The new program's first reading is that of a library's constructor.
void executes() {
  Nanos deadline = time_with_phase(100ms, 90ms);
  loop(deadline, 100ms, 3);
  execute_again();
}

// The test marks a pause between the line and the end of the input.
void slow_beside_fast() {
  loop_beside(now(), 1ms);
  Nanos deadline = time_with_phase(100ms, 94ms);
  const Nanos before = loop(deadline, 100ms, 8);
  ::dprintf(STDOUT_FILENO, "locked\n");
  for (pollfd input{STDIN_FILENO, POLLIN, 0}; ::poll(&input, 1, 0) == 0;) {
    sleep_to(deadline += 100ms);
    require(truth() - deadline > before - 3ms, "the slow loop lost its rate");
  }
  require(loop(deadline, 100ms, 10) < before + 50ms, "the slow loop stood for a period");
}

void fast_after_slow() {
  Nanos deadline = now() - 3s;
  std::thread([&] { loop(deadline, 1s, 3); }).join();
  loop(deadline = time_with_phase(4ms, 2ms), 4ms, 3);
  require((deadline - clock_offset() + 50us) % 4ms < 100us,
          "a slow loop keeps a fast one from being punctual");
}

void little_to_spare() {
  constexpr int kSleeps = 2000;
  Nanos deadline = now();
  loop(deadline, 40us, 4);
  for (int sleep = 0; sleep < kSleeps; ++sleep) sleep_to(deadline += ((now() - deadline) / 40us + 1) * 40us);
  require(sleeps() > kSleeps / 4, "the thread no longer sleeps");
}

// Each of these two loses at least 100 ticks.
void stalls() {
  Nanos deadline = now();
  loop(deadline, 1ms, 4);
  std::this_thread::sleep_for(105ms);
  loop(deadline = now(), 1ms, 4);
}

void overruns() {
  Nanos deadline = now();
  loop(deadline, 1ms, 4);
  for (int tick = 0; tick < 100; ++tick) {
    std::this_thread::sleep_for(1100us);
    sleep_to(deadline += 2ms);
  }
}

// The first argument is the phase of its start, in ms. Each other is a sleep, in us after the period's first.
void several_sleeps() {
  Nanos deadline = time_with_phase(4ms, 1ms * std::stol(arguments[0]) + 500us);
  for (int tick = 0; tick < 50; ++tick) {
    sleep_to(deadline += 4ms);
    for (std::size_t each = 1; each < arguments.size(); ++each)
      sleep_to(deadline + 1us * std::stol(arguments[each]));
  }
  require_on_tick(deadline, 4ms);
}

// The second loop's tick is 16 ms after its deadline, and it skips if it is behind.
void crowded() {
  const Nanos others = 1ms * std::stol(arguments[0]);
  loop_beside(time_with_phase(others, 500us), others);
  const Nanos before = clock_offset();
  Nanos deadline = time_with_phase(20ms, 4ms);
  loop(deadline, 20ms, 3);
  for (int unbroken = 0; unbroken < 10 || (truth() + 2us) % 20ms > 200us;) {
    std::this_thread::sleep_for(6ms);
    const std::int64_t skipped = (now() - deadline) / 20ms;
    unbroken = skipped == 0 ? unbroken + 1 : 0;
    sleep_to(deadline += (skipped + 1) * 20ms);
  }
  ::dprintf(STDOUT_FILENO, "%ld\n",
            (clock_offset() - before) / others);  // The periods that the other has gained.
}

// Its tick is 6 ms after its deadline.
void pulses() {
  loop_beside(now(), 1ms);
  Nanos deadline = time_with_phase(10ms, 4ms);
  loop(deadline, 10ms, 3);
  bool cut_short = false;
  for (Nanos width = 2ms; width < 9ms; width += 700us) {
    sleep_to(deadline += 10ms);
    end_pulse_at(deadline + width);
    const Nanos tick = (deadline - clock_offset() - 100us) / 10ms * 10ms + 10ms;
    require(now() >= deadline + width, "a pulse lost more than its loop's lateness");
    cut_short = cut_short || truth() <= tick + width - 1100us;
  }
  require(!cut_short, "a pulse was cut short");
}

// It skips a deadline in each round that is an argument. The others are 40 ms after the ticks of twice its
// period.
void overruns_as_it_starts() {
  loop_beside(now(), 10ms);
  Nanos deadline = time_with_phase(100ms, 40ms);
  for (int round = 0, unbroken = 0; unbroken < 8; ++round) {
    require(round < 100, "a loop runs at half its rate");
    sleep_to(deadline);
    if (std::ranges::count(arguments, std::to_string(round)) != 0) std::this_thread::sleep_for(55ms);
    const std::int64_t steps = (now() - deadline) / 50ms + 1;
    unbroken = steps == 1 ? unbroken + 1 : 0;
    deadline += steps * 50ms;
  }
}

// Its tick is 80 ms after its deadline, and it never skips.
void heavy_but_once() {
  loop_beside(now(), 10ms);
  Nanos deadline = time_with_phase(100ms, 20ms);
  Nanos before{};
  for (int tick = 0; tick < 12; ++tick, deadline += 100ms) {
    sleep_to(deadline);
    if (tick == 3) before = clock_offset();
    if (tick != 4) std::this_thread::sleep_for(55ms);
  }
  require(clock_offset() - before < 5ms, "a light tick stepped the clock");
}

void counts_anew_for_a_move() {
  loop_beside(now(), 10ms);
  Nanos deadline = time_with_phase(100ms, 20ms);
  loop(deadline, 100ms, 5);
  loop(deadline = now(), 100ms, 6);
}

void pulses_now_and_then() {
  Nanos deadline = now();
  loop(deadline, 1ms, 4);
  for (int tick = 0; tick < 600; ++tick) {
    sleep_to(deadline += 1ms);
    if (tick % (2 + tick / 100) == 0) sleep_to(deadline + 300us);
    for (int bit = 0; tick % 50 == 0 && bit < 10; ++bit) sleep_to(deadline + 407us + bit * 50us);
  }
}

// The argument is by how many us the pulse grows in each period.
void pulses_and_begins_again() {
  for (const Nanos phase : {1ms, 2ms}) {
    Nanos deadline = time_with_phase(4ms, phase);
    for (int tick = 0; tick < 10; ++tick) {
      sleep_to(deadline += 4ms);
      sleep_to(deadline + 1100us + tick * std::stol(arguments[0]) * 1us);
    }
    require_on_tick(deadline, 4ms);
    std::this_thread::sleep_for(20ms);
  }
}

// On the way it is a loop of half the period.
void pulse_shrinks() {
  Nanos deadline = time_with_phase(4ms, 1ms);
  for (const Nanos width : {2400us, 2000us, 1600us}) {
    for (int tick = 0; tick < 20; ++tick) {
      sleep_to(deadline += 4ms);
      sleep_to(deadline + width);
    }
    require_on_tick(deadline, 4ms);
  }
}

void restarts_beside_chores() {
  loop_beside(time_with_phase(20ms, 15ms), 20ms);
  for (int job = 0; job < 3; ++job) {
    std::thread([] {
      Nanos deadline = time_with_phase(1ms, 400us);
      loop(deadline, 1ms, 50);
      require_on_tick(deadline, 1ms);
    }).join();
    std::this_thread::sleep_for(50ms);
  }
}

void leaves_idling() {
  Nanos deadline = now();
  loop(deadline, 100ms, 4);
  loop(deadline, 1ms, 10);
}

void jumps_out() {
  static sigjmp_buf back;
  Nanos deadline = now();
  loop(deadline, 1ms, 4);
  // NOLINTBEGIN(cert-err52-cpp)
  handle(SIGALRM, [](int) { ::siglongjmp(back, 1); });
  if (sigsetjmp(back, 1) == 0) {
    const timespec minute = to_timespec(1min);
    ::ualarm(100'000, 0);
    ::syscall(SYS_nanosleep, &minute, nullptr);
  }
  // NOLINTEND(cert-err52-cpp)
  int state = 0;
  ::pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, &state);
  require(state == PTHREAD_CANCEL_ENABLE, "the thread can no longer be cancelled");
}

void begins_again_beside_its_like() {
  Nanos deadline = time_with_phase(100ms, 1ms);
  std::thread([deadline]() mutable { loop(deadline, 100ms, INT32_MAX); }).detach();
  loop(deadline, 100ms, 4);
  const Nanos before = clock_offset();
  const int timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  Nanos first = time_with_phase(100ms, 90ms);  // Once, since a reading's noise would pass for steering.
  for (int round = 0; round < 3; ++round) {
    set_timer(timer, first, 100ms, TFD_TIMER_ABSTIME);
    first += expiries(timer) * 100ms;
  }
  require(clock_offset() - before < 10ms, "a steady loop lost its lead");
}

void fraction() {
  const Nanos before = clock_offset();
  Nanos deadline = time_with_phase(80ms, 55ms);
  loop(deadline, 10ms, 3);
  require(clock_offset() - before < 10ms, "the clock stepped by over a period");
}

void skips_at_random() {
  Nanos deadline = now() - 1s;
  loop(deadline, 100us, 3);
  for (const int steps : {2, 3, 2, 3, 1, 3, 2, 5, 3, 2, 4, 1, 4}) sleep_to(deadline += steps * 50us);
}

// It corrects its deadlines in the first periods, and then once in each fifty.
void steered() {
  Nanos deadline = time_with_phase(10ms, 7ms);
  const Nanos before = clock_offset();
  for (int tick = 0; tick < 150; ++tick)
    sleep_to(deadline += tick < 5 || tick % 50 == 0 ? 10ms - 1ns * tick : 10ms);
  require(clock_offset() - before < 3ms, "the clock was stepped");
}

void loads() { require(::dlopen(arguments[0].c_str(), RTLD_NOW) != nullptr, "the module was not loaded"); }

}  // namespace
}  // namespace plain

int main(int argc, char** argv) {
  using namespace plain;
  arguments.assign(argv + 2, argv + argc);
  return run_case(argv,
                  {{"same_deadlines", same_deadlines},
                   {"begins_again", begins_again},
                   {"stages", stages},
                   {"slow_beside_fast", slow_beside_fast},
                   {"fast_after_slow", fast_after_slow},
                   {"little_to_spare", little_to_spare},
                   {"stalls", stalls},
                   {"overruns", overruns},
                   {"several_sleeps", several_sleeps},
                   {"crowded", crowded},
                   {"pulses", pulses},
                   {"overruns_as_it_starts", overruns_as_it_starts},
                   {"heavy_but_once", heavy_but_once},
                   {"counts_anew_for_a_move", counts_anew_for_a_move},
                   {"jumps_out", jumps_out},
                   {"restarts_beside_chores", restarts_beside_chores},
                   {"leaves_idling", leaves_idling},
                   {"pulse_shrinks", pulse_shrinks},
                   {"pulses_now_and_then", pulses_now_and_then},
                   {"pulses_and_begins_again", pulses_and_begins_again},
                   {"begins_again_beside_its_like", begins_again_beside_its_like},
                   {"fraction", fraction},
                   {"skips_at_random", skips_at_random},
                   {"steered", steered},
                   {"loads", loads},
                   {"executes", executes}},
                  beneath::began);
}
