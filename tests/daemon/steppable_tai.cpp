// Preloaded into the daemon. Its CLOCK_TAI becomes CLOCK_MONOTONIC_RAW plus the 64-bit count of nanoseconds
// in the file $TAI_OFFSET, and cannot be read while that is negative. The machine's own clocks are untouched.
// As a fault module, it also acts on the file's next two words, in the middle of the next exchange.
#include <dlfcn.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <ctime>

#include "common/base/kernel_clocks.h"
#include "common/platform/fault_points.h"
#include "common/platform/mapping.h"

namespace {

using cotime::platform::Mapping;

// Never unmapped, since the daemon reads the time until the very end.
const Mapping* const kOffset = new Mapping(std::getenv("TAI_OFFSET"), cotime::platform::Access::kRead);

struct Words {
  std::atomic<std::int64_t> offset;
  std::atomic<std::int64_t> step;
  std::atomic<std::int64_t> stands;
};

std::atomic<std::int64_t> stepped = 0;
std::atomic<std::int64_t> stands_at = 0;

struct Faults : cotime::platform::FaultPoints {
  void at(cotime::platform::Point point, cotime::Path /*path*/, std::uint16_t /*port*/) override {
    if (point != cotime::platform::Point::kBeforeServeStamp) return;
    stepped = kOffset->as<Words>().step.load();
    if (kOffset->as<Words>().stands != 0) stands_at = cotime::read_clock(CLOCK_TAI).count();
  }
};

}  // namespace

extern "C" [[gnu::visibility("default")]] cotime::platform::FaultPoints* cotime_fault_points(
    const char* /*argument*/) {
  static Faults faults;
  return &faults;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  if (clock != CLOCK_TAI) return real(clock, time);
  const std::int64_t offset = kOffset->as<std::atomic<std::int64_t>>();
  if (offset < 0) {
    errno = ENODEV;
    return -1;
  }
  real(CLOCK_MONOTONIC_RAW, time);
  const auto split = std::lldiv(time->tv_nsec + offset + stepped, 1'000'000'000);
  *time = {time->tv_sec + split.quot, split.rem};
  if (stands_at != 0) *time = cotime::to_timespec(cotime::Nanos{stands_at.load()});
  return 0;
}
