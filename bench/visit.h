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

// The promise that the reading's bound broke, or null. A breach must hold at the bracket's near end.
inline const char* untruth(const Bracketed& seen) {
  const auto& [before, reading, after] = seen;
  const bool synced = reading.status == COTIME_SYNCED;
  if (reading.status == COTIME_UNSYNCED) return nullptr;
  if (std::max(before - reading.time_ns, reading.time_ns - after) > reading.error_ns)
    return synced ? "synced_within_1us" : "holdover_honest";
  return synced && reading.error_ns > 1000 ? "synced_within_1us" : nullptr;
}

class VisitedGuest {
 public:
  VisitedGuest(std::size_t number, const char* page) : number_(number), page_(page) {}

  [[nodiscard]] bool open() { return clock_ != nullptr || cotime_open(page_, &clock_) == 0; }

  [[nodiscard]] cotime_clock* clock() const { return clock_; }

  // Names the reading on standard error, if it broke a promise.
  void report(const char* promise, const Bracketed& seen) const {
    if (promise == nullptr) return;
    static_cast<void>(
        std::fprintf(stderr, "%s, guest %zu: %" PRId64 " within %" PRId64 " at %" PRId64 " to %" PRId64 "\n",
                     promise, number_, seen.reading.time_ns, seen.reading.error_ns, seen.before, seen.after));
  }

  // One reading, which is checked against every promise.
  Bracketed read() {
    const Bracketed next{reference_ns(), cotime_now(clock_), reference_ns()};
    if (next.reading.disruptions != latest_.disruptions) synced_until_ns_ = 0;
    report(breach(next), next);
    latest_ = next.reading;
    return next;
  }

  // The first reads after a sleep miss the cache, so this returns the narrowest of a few brackets.
  Bracketed visit() {
    Bracketed narrowest{.after = INT64_MAX};
    for (int attempt = 0; attempt < 8; ++attempt) {
      const Bracketed next = read();
      if (next.width() < narrowest.width()) narrowest = next;
    }
    if (synced_until_ != nullptr) synced_until_ns_ = std::max(synced_until_ns_, synced_until_(clock_));
    return narrowest;
  }

 private:
  [[nodiscard]] const char* breach(const Bracketed& next) const {
    if (next.reading.time_ns < latest_.time_ns) return "never_backwards";
    if (const char* promise = untruth(next)) return promise;
    const bool early = next.reading.status == COTIME_HOLDOVER && next.reading.time_ns < synced_until_ns_;
    return early ? "synced_until_kept" : nullptr;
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
