// Sorts a cycle's late ticks by where the time went. It stands in for the library's ppoll() to time each
// sleep.
//
//   c++ -O2 -std=c++20 -Isrc -Iinclude experiments/late_ticks/main.cpp -Lbuild/lib -lcotime
//     -Lbuild/src/platform -lcotime_platform -lfmt
//   LD_LIBRARY_PATH=build/lib bench/with-clock build chrt -f 50 ./a.out PERIOD_NS TICKS
#include <cotime.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <map>
#include <string>

#include "base/kernel_clocks.h"
#include "platform/run_delay.h"

namespace {

cotime_clock* guests_clock = nullptr;
std::int64_t asked_to_wake = 0;
std::int64_t woke = 0;

}  // namespace

extern "C" int ppoll(pollfd* files, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  const auto now = [] { return guests_clock != nullptr ? cotime_now(guests_clock).time_ns : 0; };
  timespec left = *timeout;
  asked_to_wake = now() + left.tv_sec * 1'000'000'000 + left.tv_nsec;
  const long ready = ::syscall(SYS_ppoll, files, count, &left, mask, 8);
  woke = now();
  return static_cast<int>(ready);
}

int main(int count, char** words) {
  constexpr std::int64_t kTolerance = 100'000;
  cotime_cycle* cycle = nullptr;
  if (count != 3 || cotime_open(nullptr, &guests_clock) != 0 ||
      cotime_cycle_open(guests_clock, std::stoll(words[1]), 0, kTolerance, 1000, &cycle) != 0)
    return 2;
  cotime::platform::RunDelay run_delay;
  std::map<std::string, int> causes;
  for (long left = std::stol(words[2]); left > 0; --left) {
    cotime_tick tick{};
    cotime_cycle_wait(cycle, &tick);
    const std::int64_t late = tick.woke.time_ns - tick.deadline_ns;
    const std::int64_t queued = run_delay.take().count();
    ++causes[late <= kTolerance                   ? "on time"
             : asked_to_wake > tick.deadline_ns   ? "it asked to sleep past the tick"
             : queued > late / 2                  ? "another task had the core"
             : woke - tick.deadline_ns > late / 2 ? "the idle core woke late"
                                                  : "the core stood still while it ran"];
  }
  for (const auto& [cause, ticks] : causes) fmt::print("{:7} {}\n", ticks, cause);
}
