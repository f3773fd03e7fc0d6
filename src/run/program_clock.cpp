#include "run/program_clock.h"

#include <algorithm>
#include <array>

#include "base/kernel_clocks.h"
#include "run/session.h"

namespace cotime::run {
namespace {

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr std::array kMovedClocks{CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME};

// For each clock, the latest that a thread on the run's offset has read.
alignas(64) constinit std::array<std::atomic<std::int64_t>, kMovedClocks.size()> process_latest{};

struct View {
  std::uint64_t loop;
  bool follows;  // That loop does not lead.
  std::int64_t offset;
  std::int64_t until;  // On the kernel's clock. From then on, the thread is on the run's offset.
  std::array<std::int64_t, kMovedClocks.size()> latest;
};
constinit thread_local View view{};

std::size_t place_of(clockid_t clock) {
  return std::ranges::find(kMovedClocks, clock) - kMovedClocks.begin();
}

std::int64_t read_kernel(clockid_t clock) {
  timespec time{};
  COTIME_NEXT(clock_gettime)(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

std::int64_t raise_to(std::atomic<std::int64_t>& latest, std::int64_t time) {
  std::int64_t seen = latest;
  while (seen < time && !latest.compare_exchange_weak(seen, time)) {
  }
  return std::max(seen, time);
}

bool has_own_offset() { return view.follows && kernel_now() < view.until; }

}  // namespace

std::int64_t kernel_now() { return read_kernel(CLOCK_MONOTONIC); }

std::optional<std::int64_t> plain_time(const timespec* time) {
  constexpr std::int64_t kMostSeconds = INT64_MAX / 4 / kSecond;  // Sums of such times cannot overflow.
  if (time == nullptr || time->tv_sec < 0 || time->tv_sec > kMostSeconds || time->tv_nsec < 0 ||
      time->tv_nsec >= kSecond)
    return std::nullopt;
  return time->tv_sec * kSecond + time->tv_nsec;
}

bool is_moved(clockid_t clock) { return place_of(clock) < kMovedClocks.size() && session.ledger != nullptr; }

std::int64_t program_now(clockid_t clock) {
  const std::size_t place = place_of(clock);
  const std::int64_t kernel = read_kernel(clock);
  const std::int64_t time = has_own_offset()
                                ? kernel + view.offset
                                : raise_to(process_latest[place], kernel + session.ledger->offset);
  return view.latest[place] = std::max(view.latest[place], time);
}

std::int64_t thread_offset() { return has_own_offset() ? view.offset : session.ledger->offset.load(); }

timespec for_kernel(std::int64_t deadline, std::int64_t offset) {
  return to_timespec(Nanos{std::max<std::int64_t>(deadline - offset, 1)});
}

void steer(std::uint64_t loop, std::int64_t offset, std::int64_t until) {
  Ledger& ledger = *session.ledger;
  std::int64_t claimed = ledger.led_until;
  const bool leads = (ledger.leader == loop || claimed <= kernel_now()) &&
                     ledger.led_until.compare_exchange_strong(claimed, until);
  view = {loop, !leads, offset, until, view.latest};
  if (!leads) return;
  ledger.leader = loop;
  ledger.offset = offset;
}

bool may_steer(std::uint64_t loop) { return view.loop == loop || view.until <= kernel_now(); }

void stop_steering(std::uint64_t loop) {
  if (view.loop == loop) view = {.latest = view.latest};
  if (loop != 0 && session.ledger->leader == loop) session.ledger->led_until = 0;
}

void reach(std::int64_t time) {
  view.latest[0] = std::max(view.latest[0], time);
  if (!view.follows) raise_to(process_latest[0], time);
}

int sleep_until(clockid_t clock, const timespec* deadline) {
  const int result = wait_until(clock, deadline, [&](const timespec* due) {
    const int failure = COTIME_NEXT(clock_nanosleep)(clock, TIMER_ABSTIME, due, nullptr);
    return failure == 0 ? ETIMEDOUT : failure;
  });
  return result == ETIMEDOUT ? 0 : result;
}

}  // namespace cotime::run

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
COTIME_REPLACES int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (!cotime::run::is_moved(clock)) return COTIME_NEXT(clock_gettime)(clock, time);
  *time = cotime::to_timespec(cotime::Nanos{cotime::run::program_now(clock)});
  return 0;
}
