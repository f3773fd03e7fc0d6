// Preloaded into the daemon or an agent, in place of a kernel that misbehaves. The machine itself is
// untouched.
//
// The folder $STAND_IN_KERNEL holds current_clocksource, available_clocksource and uevent_seqnum, which take
// the place of those in /sys; `cpu_starts`, whose size is the number of each CPU's `cache` folder; and
// `shifts`: two 64-bit counts of nanoseconds, added to CLOCK_BOOTTIME and
// CLOCK_MONOTONIC_RAW.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <cstdarg>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <string_view>

#include "common/platform/mapping.h"

namespace {

using cotime::platform::Mapping;

struct Shifts {
  std::atomic<std::int64_t> boottime;
  std::atomic<std::int64_t> raw;
};

std::filesystem::path stand_in(const std::filesystem::path& name) {
  return std::getenv("STAND_IN_KERNEL") / name;
}

// Never unmapped, since the programs read the time until the very end.
const Mapping* const kShifts = new Mapping(stand_in("shifts"), cotime::platform::Access::kRead);

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, time);
  if (kShifts == nullptr || (clock != CLOCK_BOOTTIME && clock != CLOCK_MONOTONIC_RAW)) return result;
  const Shifts& shifts = kShifts->as<Shifts>();
  const std::int64_t shift = clock == CLOCK_BOOTTIME ? shifts.boottime : shifts.raw;
  const auto split = std::lldiv(time->tv_sec * 1'000'000'000 + time->tv_nsec + shift, 1'000'000'000);
  *time = {split.quot, split.rem};
  return result;
}

// NOLINTNEXTLINE(cert-dcl50-cpp): it stands in for a variadic function.
extern "C" int open(const char* path, int flags, ...) {
  mode_t mode = 0;
  if ((flags & O_CREAT) != 0) {
    std::va_list rest;
    va_start(rest, flags);
    mode = va_arg(rest, mode_t);
    va_end(rest);
  }
  const bool stood_in =
      std::string_view{path}.ends_with("_clocksource") || std::string_view{path}.ends_with("/uevent_seqnum");
  return ::openat(AT_FDCWD, stood_in ? stand_in(std::filesystem::path{path}.filename()).c_str() : path, flags,
                  mode);
}

extern "C" int stat(const char* path, struct stat* facts) noexcept {
  if (!std::string_view{path}.ends_with("/cache")) return ::fstatat(AT_FDCWD, path, facts, 0);
  const int result = ::fstatat(AT_FDCWD, stand_in("cpu_starts").c_str(), facts, 0);
  facts->st_ino = static_cast<ino_t>(facts->st_size);
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
