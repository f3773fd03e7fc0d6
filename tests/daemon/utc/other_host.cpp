// Preloaded into a daemon, to give it the clocks of another host. The machine's own are untouched.
//
// Its TAI offset is 37 s, or unset with $OTHER_NO_TAI. $OTHER_RAW and $OTHER_UTC, if set, are each "OFFSET_NS
// PPM": that clock is then this line over the machine's CLOCK_MONOTONIC_RAW. With $OTHER_FREE, its system
// clock follows nothing. With $OTHER_LEAP, it announces a leap second, but only while the file exists if
// that is a path. $OTHER_MAXERROR names a file that holds the kernel's maximum error. $OTHER_UPSETS names one
// that holds the words of Upsets. Any character device is then a PTP clock too. $OTHER_STEPS names a
// pipe, which stands for the timer by which the kernel tells of a step.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/timex.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <optional>
#include <sstream>
#include <utility>

namespace {

const int kTaiOffset = std::getenv("OTHER_NO_TAI") == nullptr ? 37 : 0;
constexpr std::int64_t kSecond = 1'000'000'000;

struct Line {
  std::int64_t offset_ns;
  double rate;
};

std::optional<Line> line_in(const char* variable) {
  const char* const text = std::getenv(variable);
  if (text == nullptr) return std::nullopt;
  char* rest = nullptr;
  const std::int64_t offset = std::strtoll(text, &rest, 10);
  return Line{offset, std::strtod(rest, nullptr) * 1e-6};
}

struct Upsets {
  std::atomic<std::int64_t> step_ns;  // Of the system clock.
  // The rest are times of the raw clock, or 0 for never.
  std::atomic<std::int64_t> ramp_from;   // The system clock's rate then rises by 0.09 ppm a second.
  std::atomic<std::int64_t> slew_from;   // CLOCK_MONOTONIC and CLOCK_BOOTTIME then gain 2 s in 4.
  std::atomic<std::int64_t> haste_from;  // The system clock then gains $OTHER_HASTE: "PPM SECONDS".
};

const Upsets* map_upsets() {
  const char* const file = std::getenv("OTHER_UPSETS");
  if (file == nullptr) return nullptr;
  return static_cast<const Upsets*>(
      ::mmap(nullptr, sizeof(Upsets), PROT_READ, MAP_SHARED, ::open(file, O_RDONLY | O_CLOEXEC), 0));
}

const Upsets* const kUpsets = map_upsets();

std::int64_t upset_of(clockid_t clock, std::int64_t raw) {
  const auto since = [raw](std::int64_t from) {
    return from == 0 ? 0 : std::max<std::int64_t>(raw - from, 0);
  };
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)
    return std::min(since(kUpsets->slew_from) / 2, 2 * kSecond);
  if (clock != CLOCK_REALTIME && clock != CLOCK_TAI) return 0;
  const double seconds = static_cast<double>(since(kUpsets->ramp_from)) / kSecond;
  static const auto haste = [] {
    std::pair<std::int64_t, std::int64_t> given{3000, 4};
    if (const char* const text = std::getenv("OTHER_HASTE"))
      std::istringstream{text} >> given.first >> given.second;
    return given;
  }();
  return kUpsets->step_ns +
         std::min(since(kUpsets->haste_from), haste.second * kSecond) * haste.first / 1'000'000 +
         static_cast<std::int64_t>(45 * seconds * seconds);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static const auto raw = line_in("OTHER_RAW");
  static const auto utc = line_in("OTHER_UTC");
  if (kUpsets != nullptr && clock < 0 && (clock & 7) == 3) {  // A descriptor's.
    static const bool slow = std::getenv("OTHER_SLOW_DEVICE") != nullptr;
    if (slow) ::usleep(3);
    clock = CLOCK_TAI;
  }
  if (kUpsets != nullptr && (clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC)) {
    // A kernel steers CLOCK_BOOTTIME with the system clock, which here keeps to the raw one.
    real(CLOCK_MONOTONIC_RAW, time);
    const std::int64_t upset = upset_of(clock, time->tv_sec * kSecond + time->tv_nsec);
    if (clock == CLOCK_MONOTONIC) real(clock, time);
    *time = {time->tv_sec + (time->tv_nsec + upset) / kSecond, (time->tv_nsec + upset) % kSecond};
    return 0;
  }
  if (clock != CLOCK_MONOTONIC_RAW && clock != CLOCK_REALTIME && clock != CLOCK_TAI) return real(clock, time);
  const bool is_raw = clock == CLOCK_MONOTONIC_RAW;
  const auto& line = is_raw ? raw : utc;
  real(line || is_raw ? CLOCK_MONOTONIC_RAW : CLOCK_REALTIME, time);
  std::int64_t now = time->tv_sec * kSecond + time->tv_nsec;
  if (kUpsets != nullptr) now += upset_of(clock, now);
  if (line) now += line->offset_ns + static_cast<std::int64_t>(line->rate * static_cast<double>(now));
  *time = {now / kSecond + (clock == CLOCK_TAI ? kTaiOffset : 0), now % kSecond};
  return 0;
}

extern "C" int timerfd_create(clockid_t clock, int flags) noexcept {
  const char* const steps = std::getenv("OTHER_STEPS");
  if (clock == CLOCK_REALTIME && steps != nullptr) return ::open(steps, O_RDWR | O_NONBLOCK | O_CLOEXEC);
  return static_cast<int>(::syscall(SYS_timerfd_create, clock, flags));
}

extern "C" int timerfd_settime(int timer, int flags, const itimerspec* time, itimerspec* old) noexcept {
  if ((flags & TFD_TIMER_CANCEL_ON_SET) != 0 && std::getenv("OTHER_STEPS") != nullptr) return 0;
  return static_cast<int>(::syscall(SYS_timerfd_settime, timer, flags, time, old));
}

extern "C" int adjtimex(timex* values) noexcept {
  *values = {.maxerror = 250, .esterror = 3};
  values->time.tv_sec = std::time(nullptr);
  if (const char* const file = std::getenv("OTHER_MAXERROR")) std::ifstream{file} >> values->maxerror;
  values->tai = kTaiOffset;
  if (std::getenv("OTHER_FREE") != nullptr) return TIME_ERROR;
  const char* const leap = std::getenv("OTHER_LEAP");
  if (leap == nullptr || (*leap == '/' && ::access(leap, F_OK) != 0)) return TIME_OK;
  values->status = STA_INS;
  return TIME_INS;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
