// One visit to a guest's clock, from a process whose CLOCK_MONOTONIC_RAW is the reference.
#pragma once

#include <cotime.h>
#include <dlfcn.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <ctime>

namespace cotime::bench {

inline std::int64_t reference_ns() {
  timespec now{};
  static_cast<void>(::clock_gettime(CLOCK_MONOTONIC_RAW, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// A reading, between two of the reference.
struct Bracketed {
  std::int64_t before = 0;
  cotime_reading reading{};
  std::int64_t after = 0;

  [[nodiscard]] std::int64_t width() const { return after - before; }
};

class VisitedGuest {
 public:
  VisitedGuest(std::size_t number, const char* page) : number_(number), page_(page) {}

  [[nodiscard]] bool open() { return clock_ != nullptr || cotime_open(page_, &clock_) == 0; }

  // The first reads after a sleep miss the cache, so this returns the narrowest of a few brackets.
  // Every reading that breaks a promise is named on standard error.
  Bracketed visit() {
    Bracketed narrowest{.after = INT64_MAX};
    for (int attempt = 0; attempt < 8; ++attempt) {
      const Bracketed next{reference_ns(), cotime_now(clock_), reference_ns()};
      if (next.reading.disruptions != latest_.disruptions) synced_until_ns_ = 0;
      if (const char* promise = breach(next)) {
        static_cast<void>(std::fprintf(
            stderr, "%s, guest %zu: %" PRId64 " within %" PRId64 " at %" PRId64 " to %" PRId64 "\n", promise,
            number_, next.reading.time_ns, next.reading.error_ns, next.before, next.after));
      }
      latest_ = next.reading;
      if (next.width() < narrowest.width()) narrowest = next;
    }
    if (synced_until_ != nullptr) synced_until_ns_ = std::max(synced_until_ns_, synced_until_(clock_));
    return narrowest;
  }

 private:
  // The promise that the reading broke, or null. A breach must hold at the bracket's near end.
  [[nodiscard]] const char* breach(const Bracketed& next) const {
    const auto& [before, reading, after] = next;
    const bool synced = reading.status == COTIME_SYNCED;
    if (reading.time_ns < latest_.time_ns) return "never_backwards";
    if (reading.status == COTIME_UNSYNCED) return nullptr;
    if (std::max(before - reading.time_ns, reading.time_ns - after) > reading.error_ns)
      return synced ? "synced_within_1us" : "holdover_honest";
    if (synced && reading.error_ns > 1000) return "synced_within_1us";
    return !synced && reading.time_ns < synced_until_ns_ ? "synced_until_kept" : nullptr;
  }

  // The benchmarks also load the libraries of releases that lack it.
  decltype(&cotime_synced_until) synced_until_ =
      reinterpret_cast<decltype(&cotime_synced_until)>(::dlsym(RTLD_DEFAULT, "cotime_synced_until"));
  std::size_t number_;
  const char* page_;
  cotime_clock* clock_ = nullptr;
  cotime_reading latest_{};
  std::int64_t synced_until_ns_ = 0;
};

}  // namespace cotime::bench
