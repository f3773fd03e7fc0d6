// libcotime for C++17 and later, in std::chrono's types. cotime.h says what each call promises.
#pragma once

#include <cotime.h>

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <system_error>

namespace cotime {

// A std::chrono clock on the host's reference timescale, from the default page. Its time comes without a
// bound, and is zero until the first sync; Clock::now() gives both.
struct reference_clock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<reference_clock>;
  static constexpr bool is_steady = false;  // The first sync and a new epoch set it.

  // Throws std::system_error until the page can be opened.
  static time_point now();
};

class Clock {
 public:
  using time_point = reference_clock::time_point;
  using duration = reference_clock::duration;
  static constexpr duration unbounded{COTIME_UNBOUNDED};

  enum class Status : std::int32_t {
    unsynced = COTIME_UNSYNCED,
    holdover = COTIME_HOLDOVER,
    synced = COTIME_SYNCED
  };
  enum class Outcome {
    on_time = COTIME_ON_TIME,
    late = COTIME_LATE,
    untrusted = COTIME_UNTRUSTED,
    interrupted = -EINTR
  };

  struct Reading {
    time_point time;
    duration error;
    Status status;
    std::uint32_t disruptions;
    std::uint64_t epoch;
  };

  struct Wake {
    Outcome outcome;
    Reading reading;
  };

  struct Utc {
    std::chrono::time_point<std::chrono::system_clock, duration> time;
    duration error;
  };

  // A null path means $COTIME_CLOCK, else /run/cotime/clock. Throws std::system_error.
  explicit Clock(const char* path = nullptr) {
    cotime_clock* opened = nullptr;
    check(cotime_open(path, &opened));
    handle_.reset(opened);
  }

  [[nodiscard]] Reading now() const noexcept { return typed(cotime_now(handle())); }

  [[nodiscard, gnu::always_inline]] Wake wait_until(time_point deadline, duration tolerance,
                                                    duration max_error) const {
    cotime_reading woke{};
    const int result = cotime_wait_until(handle(), deadline.time_since_epoch().count(), tolerance.count(),
                                         max_error.count(), &woke);
    if (result != -EINTR) check(result);
    return {static_cast<Outcome>(result), typed(woke)};
  }

  [[nodiscard]] cotime_stamp stamp() const noexcept { return cotime_stamp_now(handle()); }

  [[nodiscard]] Reading convert(const cotime_stamp& stamp) const noexcept {
    cotime_reading reading;
    cotime_convert(handle(), &stamp, 1, &reading);
    return typed(reading);
  }

  // Throws std::system_error if the host has published no UTC, or the reading is of another epoch.
  [[nodiscard]] Utc to_utc(const Reading& reading) const {
    cotime_reading plain{reading.time.time_since_epoch().count(), reading.error.count(),
                         static_cast<std::int32_t>(reading.status), reading.disruptions, reading.epoch};
    check(cotime_to_utc(handle(), &plain, &plain));
    return {decltype(Utc::time){duration{plain.time_ns}}, duration{plain.error_ns}};
  }

  // For the rest of the C API.
  [[nodiscard]] cotime_clock* handle() const noexcept { return handle_.get(); }

 private:
  static void check(int result) {
    if (result < 0)
      throw std::system_error(-result, std::generic_category(),
                              std::string("cotime: ") + cotime_strerror(result));
  }

  static Reading typed(const cotime_reading& reading) noexcept {
    return {time_point{duration{reading.time_ns}}, duration{reading.error_ns},
            static_cast<Status>(reading.status), reading.disruptions, reading.epoch};
  }

  std::unique_ptr<cotime_clock, void (*)(cotime_clock*)> handle_{nullptr, cotime_close};
};

inline reference_clock::time_point reference_clock::now() {
  static const Clock& clock = *new Clock;  // Never closed, since other threads may read it during exit.
  return clock.now().time;
}

}  // namespace cotime
