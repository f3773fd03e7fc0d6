// Preloaded into a daemon, to give it the clocks of another host. The machine's own are untouched.
//
// Its TAI offset is 37 s. $OTHER_RAW and $OTHER_UTC, if set, are each "OFFSET_NS PPM": that clock is then
// this line over the machine's CLOCK_MONOTONIC_RAW. With $OTHER_FREE, its system clock follows nothing. With
// $OTHER_LEAP, it announces a leap second. $OTHER_MAXERROR names a file that holds the kernel's maximum
// error. $OTHER_STEPS names one that holds a 64-bit count of nanoseconds, by which the system clock was set.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/timex.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <optional>

namespace {

constexpr int kTaiOffset = 37;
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

const std::atomic<std::int64_t>* map_steps() {
  const char* const file = std::getenv("OTHER_STEPS");
  if (file == nullptr) return nullptr;
  return static_cast<const std::atomic<std::int64_t>*>(
      ::mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, ::open(file, O_RDONLY | O_CLOEXEC), 0));
}

const std::atomic<std::int64_t>* const kSteps = map_steps();

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static const auto raw = line_in("OTHER_RAW");
  static const auto utc = line_in("OTHER_UTC");
  // A kernel steers this one with the system clock.
  if (clock == CLOCK_BOOTTIME && kSteps != nullptr) return real(CLOCK_MONOTONIC_RAW, time);
  if (clock != CLOCK_MONOTONIC_RAW && clock != CLOCK_REALTIME && clock != CLOCK_TAI) return real(clock, time);
  const bool is_raw = clock == CLOCK_MONOTONIC_RAW;
  const auto& line = is_raw ? raw : utc;
  real(line || is_raw ? CLOCK_MONOTONIC_RAW : CLOCK_REALTIME, time);
  std::int64_t now = time->tv_sec * kSecond + time->tv_nsec;
  if (line) now += line->offset_ns + static_cast<std::int64_t>(line->rate * static_cast<double>(now));
  if (!is_raw && kSteps != nullptr) now += *kSteps;
  *time = {now / kSecond + (clock == CLOCK_TAI ? kTaiOffset : 0), now % kSecond};
  return 0;
}

extern "C" int adjtimex(timex* values) noexcept {
  *values = {.maxerror = 250, .esterror = 3};
  values->time.tv_sec = std::time(nullptr);
  if (const char* const file = std::getenv("OTHER_MAXERROR")) std::ifstream{file} >> values->maxerror;
  values->tai = kTaiOffset;
  if (std::getenv("OTHER_FREE") != nullptr) return TIME_ERROR;
  if (std::getenv("OTHER_LEAP") == nullptr) return TIME_OK;
  values->status = STA_INS;
  return TIME_INS;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
