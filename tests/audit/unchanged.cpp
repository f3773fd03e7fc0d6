// A control loop that knows nothing of cotime, for `cotime run`. It writes down each of its wakings.
//
//   audit-unchanged FILE.rec sleep|timer PERIOD_NS PHASE_NS
//
// The phase only goes into the record.
#include <sys/timerfd.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <fstream>
#include <utility>
#include <vector>

#include "records.h"

namespace {

constexpr std::int64_t kSecond = 1'000'000'000;
std::atomic<std::int64_t> signals;

std::int64_t time_of(clockid_t clock) {
  timespec now{};
  static_cast<void>(::clock_gettime(clock, &now));
  return now.tv_sec * kSecond + now.tv_nsec;
}

timespec spec_of(std::int64_t ns) { return {ns / kSecond, ns % kSecond}; }

}  // namespace

int main(int argc, char** argv) {
  using namespace audit;
  const std::vector<std::string> arguments(argv, argv + argc);
  if (arguments.size() != 5) return 2;
  static_cast<void>(std::signal(SIGUSR1, [](int) { ++signals; }));
  std::ofstream file(arguments[1], std::ios::binary);
  const std::int64_t period = std::stoll(arguments[3]);
  std::int64_t deadline = time_of(CLOCK_MONOTONIC);
  const int timer = arguments[2] == "timer" ? ::timerfd_create(CLOCK_MONOTONIC, 0) : -1;
  const itimerspec schedule{spec_of(period), spec_of(deadline + period)};
  if (timer >= 0 && ::timerfd_settime(timer, TFD_TIMER_ABSTIME, &schedule, nullptr) != 0) return 3;
  for (Encoder encoder; file;) {
    if (timer >= 0) {
      std::int64_t expiries = 0;
      if (::read(timer, &expiries, sizeof expiries) < 0) continue;
      deadline += expiries * period;
    } else {
      // As cyclictest does, it skips the periods that have passed.
      deadline += ((time_of(CLOCK_MONOTONIC) - deadline) / period + 1) * period;
      const timespec until = spec_of(deadline);
      while (::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr) != 0) {
      }
    }
    Record record{time_of(CLOCK_MONOTONIC_RAW)};
    record[kOffset] = time_of(CLOCK_MONOTONIC) - record[kBefore];
    record[kWidth] = time_of(CLOCK_MONOTONIC_RAW) - record[kBefore];
    record[kKind] = kWaking;
    record[kDeadline] = deadline;
    record[kPeriod] = period;
    record[kPhase] = std::stoll(arguments[4]);
    record[kResult] = signals;
    encoder.add(record);
    file << std::exchange(encoder.bytes, {}) << std::flush;
  }
  return 3;
}
