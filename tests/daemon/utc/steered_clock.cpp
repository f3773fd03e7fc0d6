// Preloaded into chronyd and a daemon, to give them a system clock that the one steers and steps, and the
// other reads. It is kept in the file $STEERED_CLOCK. The machine's own is untouched.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timex.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr long kNominalTick = 10'000;

// All zeros is a clock that runs with the raw one. A test may write `stepped`, which comes first.
struct Line {
  std::int64_t stepped, gained, since;
  long tick, freq, maxerror, esterror, tai;
  int status;

  [[nodiscard]] std::int64_t gain_at(std::int64_t raw) const {
    const double ppm = 100.0 * static_cast<double>(tick) + static_cast<double>(freq) / 65536;
    return gained + static_cast<std::int64_t>(ppm * 1e-6 * static_cast<double>(raw - since));
  }
};

// There is one writer.
struct Shared {
  Line line;
  std::atomic<std::uint64_t> writes;  // Odd during one.
};

Shared& shared() {
  static void* const mapped = ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED,
                                     ::open(std::getenv("STEERED_CLOCK"), O_RDWR | O_CLOEXEC), 0);
  return *static_cast<Shared*>(mapped);
}

int real_clock(clockid_t clock, timespec* time) {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  return real(clock, time);
}

std::int64_t real_now(clockid_t clock) {
  timespec time{};
  real_clock(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

std::int64_t raw_now() { return real_now(CLOCK_MONOTONIC_RAW); }

Line present_line() {
  for (;;) {
    const std::uint64_t before = shared().writes;
    const Line line = shared().line;
    std::atomic_thread_fence(std::memory_order_acquire);
    if (before % 2 == 0 && shared().writes == before) return line;
  }
}

void adjust(const timex& values) {
  ++shared().writes;
  Line& line = shared().line;
  const std::int64_t raw = raw_now();
  line.gained = line.gain_at(raw);
  line.since = raw;
  if ((values.modes & ADJ_SETOFFSET) != 0) {
    line.stepped += values.time.tv_sec * kSecond + values.time.tv_usec;
    line.maxerror = 16'000'000;  // chronyd takes this for proof that the step has worked.
  }
  if ((values.modes & ADJ_TICK) != 0) line.tick = values.tick - kNominalTick;
  if ((values.modes & ADJ_FREQUENCY) != 0) line.freq = values.freq;
  if ((values.modes & ADJ_MAXERROR) != 0) line.maxerror = values.maxerror;
  if ((values.modes & ADJ_ESTERROR) != 0) line.esterror = values.esterror;
  if ((values.modes & ADJ_STATUS) != 0) line.status = values.status;
  if ((values.modes & ADJ_TAI) != 0) line.tai = values.constant;
  ++shared().writes;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // A kernel steers these two with the system clock. If they parted, the daemon would see a suspend.
  const bool is_steady = clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME;
  if (clock != CLOCK_REALTIME && clock != CLOCK_TAI && !is_steady) return real_clock(clock, time);
  static const std::int64_t monotonic_ahead = real_now(CLOCK_MONOTONIC) - raw_now();
  const Line line = present_line();
  std::int64_t now = raw_now();
  now += line.gain_at(now) + (is_steady ? monotonic_ahead : line.stepped);
  *time = {now / kSecond + (clock == CLOCK_TAI ? line.tai : 0), now % kSecond};
  return 0;
}

extern "C" int adjtimex(timex* values) noexcept {
  if (values->modes != 0) adjust(*values);
  const Line line = present_line();
  *values = {.freq = line.freq, .maxerror = line.maxerror, .esterror = line.esterror, .status = line.status};
  values->tick = kNominalTick + line.tick;
  values->tai = static_cast<int>(line.tai);
  return (line.status & STA_UNSYNC) != 0 ? TIME_ERROR : TIME_OK;
}

// The kernel's stamps on packets would be of the machine's clock.
extern "C" int setsockopt(int socket, int level, int name, const void* value, socklen_t size) noexcept {
  if (level == SOL_SOCKET && (name == SO_TIMESTAMP || name == SO_TIMESTAMPNS || name == SO_TIMESTAMPING))
    return 0;
  return static_cast<int>(::syscall(SYS_setsockopt, socket, level, name, value, size));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
