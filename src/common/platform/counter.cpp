#include "common/platform/counter.h"

#include <array>
#include <cmath>
#include <ctime>
#include <thread>

namespace cotime::platform {
namespace {

struct KernelPairing {
  long double ticks = 0;
  long double nanoseconds = 0;
};

// The mean of the tighter half of many brackets, which is good to about a nanosecond.
KernelPairing pair_with_kernel() {
  struct TimedRead {
    std::uint64_t start;
    std::uint64_t width;
    timespec time;
  };
  std::array<TimedRead, 1024> brackets{};
  for (TimedRead& bracket : brackets) {
    bracket.start = ordered_ticks();
    static_cast<void>(::clock_gettime(CLOCK_MONOTONIC_RAW, &bracket.time));
    bracket.width = ordered_ticks() - bracket.start;
  }
  constexpr std::size_t kUsed = brackets.size() / 2;
  std::ranges::nth_element(brackets, brackets.begin() + kUsed, {}, &TimedRead::width);
  KernelPairing mean;
  for (std::size_t i = 0; i < kUsed; ++i) {
    const TimedRead& bracket = brackets[i];
    mean.ticks += (bracket.start + bracket.width / 2.0L) / kUsed;
    mean.nanoseconds += (bracket.time.tv_sec * 1e9L + bracket.time.tv_nsec) / kUsed;
  }
  return mean;
}

}  // namespace

std::uint64_t nominal_tick_scale() {
  const KernelPairing first = pair_with_kernel();
  std::this_thread::sleep_for(std::chrono::milliseconds{8});
  const KernelPairing last = pair_with_kernel();
  const auto kilohertz =
      std::llround(1e6L * (last.ticks - first.ticks) / (last.nanoseconds - first.nanoseconds));
  return static_cast<std::uint64_t>((Uint128{1'000'000} << kTickShift) /
                                    static_cast<std::uint64_t>(kilohertz));
}

}  // namespace cotime::platform
