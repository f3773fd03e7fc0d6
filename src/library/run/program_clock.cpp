#include "library/run/program_clock.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/kernel_clocks.h"
#include "library/run/replaced.h"
#include "library/run/session.h"

namespace cotime::run {
namespace {

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr std::array kMovedClocks{CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME};
static_assert(kMovedClocks.size() == std::tuple_size_v<decltype(Ledger::latest)>);

constinit thread_local std::uint64_t readings = 0;
constinit thread_local std::int64_t reading = 0;
constinit thread_local std::int64_t earlier_reading = 0;
constinit thread_local clockid_t clock_read = CLOCK_MONOTONIC;

std::size_t place_of(clockid_t clock) {
  return std::ranges::find(kMovedClocks, clock) - kMovedClocks.begin();
}

std::int64_t read_kernel(clockid_t clock) {
  timespec time{};
  COTIME_NEXT(clock_gettime)(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

std::int64_t no_earlier_than_read(clockid_t clock, std::int64_t time) {
  const TimeNamespace own = ahead_of_command();
  const std::int64_t ahead = clock == CLOCK_BOOTTIME ? own.boottime : own.monotonic;
  return raise_to(ledger()->latest[place_of(clock)], time - ahead) + ahead;
}

}  // namespace

std::int64_t kernel_now() { return read_kernel(CLOCK_MONOTONIC); }

std::int64_t time_suspended() {
  const std::int64_t since_boot = read_kernel(CLOCK_BOOTTIME);
  return since_boot - kernel_now();
}

std::int64_t time_not_working() { return kernel_now() - read_kernel(CLOCK_THREAD_CPUTIME_ID); }

std::optional<std::int64_t> plain_time(const timespec* time) {
  constexpr std::int64_t kMostSeconds = INT64_MAX / 4 / kSecond;  // Sums of such times cannot overflow.
  if (time == nullptr || time->tv_sec < 0 || time->tv_sec > kMostSeconds || time->tv_nsec < 0 ||
      time->tv_nsec >= kSecond)
    return std::nullopt;
  return time->tv_sec * kSecond + time->tv_nsec;
}

bool is_moved(clockid_t clock) { return place_of(clock) < kMovedClocks.size() && ledger() != nullptr; }

std::int64_t program_now(clockid_t clock) {
  const std::int64_t kernel = read_kernel(clock);
  return no_earlier_than_read(clock, kernel + program_offset());
}

std::int64_t read_for_program(clockid_t clock) {
  ++readings;
  clock_read = clock;
  earlier_reading = reading;
  return reading = program_now(clock);
}

std::uint64_t clock_readings() { return readings; }

std::int64_t last_reading() { return reading; }

std::int64_t reading_before_last() { return earlier_reading; }

clockid_t last_clock_read() { return clock_read; }

std::int64_t program_offset() { return ledger()->offset; }

timespec for_kernel(std::int64_t deadline, std::int64_t offset) {
  return to_timespec(Nanos{std::max<std::int64_t>(deadline - offset, 1)});
}

void reach(std::int64_t time) { no_earlier_than_read(CLOCK_MONOTONIC, time); }

int sleep_until(clockid_t clock, const timespec* deadline) {
  const int result = wait_until(clock, deadline, [&](const timespec* due) {
    const int failure = COTIME_NEXT(clock_nanosleep)(clock, TIMER_ABSTIME, due, nullptr);
    return failure == 0 ? ETIMEDOUT : failure;
  });
  return result == ETIMEDOUT ? 0 : result;
}

}  // namespace cotime::run
