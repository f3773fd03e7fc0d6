// An application on one of two emulated hosts.
//
//   source             prints CLOCK_MONOTONIC and the source's state, program, id and class, at each change
//   cycle              prints each timely tick on TAI: the deadline, the cycle's time and its bound, the
//   host's
//                      CLOCK_TAI on both sides of that, and the TSC on both sides of those
//   meet MEMORY SIDE   prints the least by which the other side's TSC is ahead of this one's
#include <fcntl.h>
#include <sys/mman.h>
#include <x86intrin.h>

#include <atomic>
#include <chrono>
#include <cotime.hpp>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

std::int64_t kernel_time(clockid_t clock) {
  timespec time{};
  static_cast<void>(::clock_gettime(clock, &time));
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::int64_t tsc() { return static_cast<std::int64_t>(__rdtsc()); }

[[noreturn]] void watch_source() {
  const cotime::Clock clock;
  for (cotime_source last{-1};; std::this_thread::sleep_for(100ms)) {
    const cotime_source source = clock.host_standing().source;
    if (source.state == last.state && source.program == last.program && source.id == last.id &&
        source.clock_class == last.clock_class)
      continue;
    std::printf("%ld %d %d %lu %d\n", kernel_time(CLOCK_MONOTONIC), source.state, source.program, source.id,
                source.clock_class);
    static_cast<void>(std::fflush(stdout));
    last = source;
  }
}

int run_cycle() {
  constexpr std::int64_t kPeriod = 20'000'000;
  const cotime::Clock clock;
  cotime_cycle* cycle = nullptr;
  if (cotime_cycle_open_on(clock.handle(), COTIME_TAI, kPeriod, 0, kPeriod / 2, 1'000'000, &cycle) != 0)
    return 3;
  for (cotime_tick tick{};;) {
    if (cotime_cycle_wait(cycle, &tick) != COTIME_ON_TIME) continue;
    const std::int64_t first = tsc();
    const std::int64_t before = kernel_time(CLOCK_TAI);
    const cotime_reading now = cotime_cycle_now(cycle);
    const std::int64_t after = kernel_time(CLOCK_TAI);
    std::printf("%ld %ld %ld %ld %ld %ld %ld\n", tick.deadline_ns, now.time_ns, now.error_ns, before, after,
                first, tsc());
    static_cast<void>(std::fflush(stdout));
  }
}

// A value that has arrived was read earlier. Each side goes on until both have heard enough.
int meet(const std::string& memory, int side) {
  struct Side {
    std::atomic<std::int64_t> tsc;
    std::atomic<int> heard;
  };
  void* const mapped =
      ::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ::open(memory.c_str(), O_RDWR), 0);
  if (mapped == MAP_FAILED) return 3;
  Side& own = static_cast<Side*>(mapped)[side];
  const Side& other = static_cast<Side*>(mapped)[1 - side];
  std::int64_t lead = INT64_MIN;
  for (std::int64_t last = 0; own.heard < 500 || other.heard < 500; own.tsc = tsc()) {
    const std::int64_t seen = other.tsc;
    if (seen == last) continue;
    lead = std::max(lead, seen - tsc());
    last = seen;
    ++own.heard;
  }
  std::printf("%ld\n", lead);
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.at(0) == "source") watch_source();
  return words[0] == "cycle" ? run_cycle() : meet(words.at(1), std::stoi(words.at(2)));
} catch (const std::exception& error) {
  static_cast<void>(std::fputs(error.what(), stderr));
  return 3;
}
