// libcotime for C++17 and later, in std::chrono's types. cotime.h says what each call promises.
#pragma once

#include <cotime.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstddef>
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

  // TAI in nanoseconds since 1970, as CLOCK_TAI counts it. std::chrono::tai_clock has another start.
  struct tai_scale {
    using duration = Clock::duration;
  };
  template <class Scale>
  struct Translated {
    using time_point = std::chrono::time_point<Scale, duration>;
    time_point time;
    duration error;
    Status status;
  };
  using Utc = Translated<std::chrono::system_clock>;
  using Tai = Translated<tai_scale>;

  // A null path means $COTIME_CLOCK, else /run/cotime/clock. Throws std::system_error.
  explicit Clock(const char* path = nullptr) : Clock(cotime_open, path) {}

  // The same, but never a member. Threads with one each do not slow each other.
  [[nodiscard]] static Clock observer(const char* path = nullptr) { return {cotime_open_observer, path}; }

  [[nodiscard]] Reading now() const noexcept { return typed(cotime_now(handle())); }

  [[nodiscard, gnu::always_inline]] Wake wait_until(time_point deadline, duration tolerance,
                                                    duration max_error) const {
    cotime_reading woke{};
    const int result = cotime_wait_until(handle(), deadline.time_since_epoch().count(), tolerance.count(),
                                         max_error.count(), &woke);
    if (result != -EINTR) check(result);
    return {static_cast<Outcome>(result), typed(woke)};
  }

  template <class Scale>
  struct TickOn {
    Outcome outcome;
    std::chrono::time_point<Scale, duration> deadline;
    std::uint64_t missed;
    Reading reading;
  };
  using Tick = TickOn<reference_clock>;

  // In place of a cycle's period: exactly so many ticks in each second.
  struct Hz {
    constexpr explicit Hz(std::int64_t ticks) : count(ticks) {}
    std::int64_t count;
  };

  // Threads may share it. It must not outlive its clock.
  template <class Scale, int kTimescale>
  class CycleOn {
   public:
    using time_point = std::chrono::time_point<Scale, duration>;
    using Tick = TickOn<Scale>;

    CycleOn(const Clock& clock, duration period, duration phase, duration tolerance, duration max_error) {
      cotime_cycle* opened = nullptr;
      check(cotime_cycle_open_on(clock.handle(), kTimescale, period.count(), phase.count(), tolerance.count(),
                                 max_error.count(), &opened));
      cycle_.reset(opened);
    }

    CycleOn(const Clock& clock, Hz rate, duration phase, duration tolerance, duration max_error) {
      cotime_cycle* opened = nullptr;
      check(cotime_cycle_open_hz(clock.handle(), kTimescale, rate.count, phase.count(), tolerance.count(),
                                 max_error.count(), &opened));
      cycle_.reset(opened);
    }

    [[nodiscard, gnu::always_inline]] Tick wait() {
      cotime_tick tick{};
      return given(cotime_cycle_wait(cycle_.get(), &tick), tick);
    }

    [[nodiscard]] Tick back_up() {
      cotime_tick tick{};
      return given(cotime_cycle_back_up(cycle_.get(), &tick), tick);
    }

    void done() noexcept { cotime_cycle_done(cycle_.get()); }

    [[nodiscard]] Tick recheck(const Tick& held) {
      cotime_tick tick{plain(held.deadline), held.missed, plain(held.reading)};
      return given(cotime_cycle_recheck(cycle_.get(), &tick), tick);
    }

    [[nodiscard]] int fd() {
      const int descriptor = cotime_cycle_fd(cycle_.get());
      check(descriptor);
      return descriptor;
    }

    [[nodiscard]] Translated<Scale> now() const noexcept {
      Translated<Scale> result{};
      store(cotime_cycle_now(cycle_.get()), result);
      return result;
    }

    [[nodiscard]] time_point trusted_until() const noexcept {
      return time_point{duration{cotime_cycle_trusted_until(cycle_.get())}};
    }

   private:
    [[gnu::always_inline]] static Tick given(int result, const cotime_tick& tick) {
      if (result < 0 && result != -EINTR) check(result);
      return {static_cast<Outcome>(result), time_point{duration{tick.deadline_ns}}, tick.missed,
              typed(tick.woke)};
    }

    std::unique_ptr<cotime_cycle, void (*)(cotime_cycle*)> cycle_{nullptr, cotime_cycle_close};
  };
  using Cycle = CycleOn<reference_clock, COTIME_REFERENCE>;
  using UtcCycle = CycleOn<std::chrono::system_clock, COTIME_UTC>;
  using TaiCycle = CycleOn<tai_scale, COTIME_TAI>;

  [[nodiscard]] bool is_member() const noexcept { return cotime_is_member(handle()) != 0; }

  // Zero if the clock is not SYNCED.
  [[nodiscard]] time_point synced_until() const noexcept {
    return time_point{duration{cotime_synced_until(handle())}};
  }

  enum class Reason {
    steady = COTIME_WATCH_STEADY,
    ending = COTIME_WATCH_ENDING,
    not_synced = COTIME_WATCH_NOT_SYNCED,
    disrupted = COTIME_WATCH_DISRUPTED
  };

  struct Notice {
    Reason reason;
    Reading reading;
    time_point synced_until;
  };

  // It must not outlive its clock.
  class Watch {
   public:
    Watch(const Clock& clock, duration notice, duration interval) {
      cotime_watch* opened = nullptr;
      Clock::check(cotime_watch_open(clock.handle(), notice.count(), interval.count(), &opened));
      watch_.reset(opened);
    }

    [[nodiscard]] int fd() const noexcept { return cotime_watch_fd(watch_.get()); }

    [[nodiscard]] Notice check() {
      cotime_reading reading{};
      std::int64_t until = 0;
      const int reason = cotime_watch_check(watch_.get(), &reading, &until);
      Clock::check(reason);
      return {static_cast<Reason>(reason), typed(reading), time_point{duration{until}}};
    }

   private:
    std::unique_ptr<cotime_watch, void (*)(cotime_watch*)> watch_{nullptr, cotime_watch_close};
  };

  [[nodiscard]] cotime_stamp stamp() const noexcept { return cotime_stamp_now(handle()); }

  [[nodiscard]] Reading convert(const cotime_stamp& stamp) const noexcept {
    cotime_reading reading;
    cotime_convert(handle(), &stamp, 1, &reading);
    return typed(reading);
  }

  // A time of one of the guest kernel's clocks, since that clock's start.
  struct KernelTime {
    duration time;
    duration error;
    Status status;
  };

  // For one thread at a time. It must not outlive its clock.
  class Bridge {
   public:
    Bridge(const Clock& clock, int kernel_clock, double limit_ppm = 0) {
      cotime_bridge* opened = nullptr;
      check(cotime_bridge_open(clock.handle(), kernel_clock, limit_ppm, &opened));
      bridge_.reset(opened);
    }

    // The library works on the caller's arrays. Copying them in pieces would use up a pair for each piece.
    void from_kernel(const duration* times, std::size_t count, Reading* readings) noexcept {
      static_assert(sizeof(duration) == sizeof(std::int64_t) && sizeof(Reading) == sizeof(cotime_reading) &&
                    offsetof(Reading, status) == offsetof(cotime_reading, status));
      cotime_from_kernel(bridge_.get(), reinterpret_cast<const std::int64_t*>(times), count,
                         reinterpret_cast<cotime_reading*>(readings));
    }

    [[nodiscard]] Reading from_kernel(duration time) noexcept {
      Reading reading{};
      from_kernel(&time, 1, &reading);
      return reading;
    }

    [[nodiscard]] KernelTime to_kernel(time_point time) noexcept {
      cotime_reading result{};
      cotime_to_kernel(bridge_.get(), plain(time), &result);
      return {duration{result.time_ns}, duration{result.error_ns}, static_cast<Status>(result.status)};
    }

   private:
    std::unique_ptr<cotime_bridge, void (*)(cotime_bridge*)> bridge_{nullptr, cotime_bridge_close};
  };

  // These throw std::system_error where the C calls fail.
  [[nodiscard]] Utc to_utc(const Reading& reading) const { return translated<Utc>(cotime_to_utc, reading); }
  [[nodiscard]] Tai to_tai(const Reading& reading) const { return translated<Tai>(cotime_to_tai, reading); }
  [[nodiscard]] Reading from_utc(Utc::time_point time) const {
    return one<Reading>(cotime_from_utc_many, time);
  }
  [[nodiscard]] Reading from_tai(Tai::time_point time) const {
    return one<Reading>(cotime_from_tai_many, time);
  }

  // For arrays. One that fails comes out unsynced, and the first failure is returned as a negative errno.
  int to_utc(const Reading* readings, std::size_t count, Utc* results) const noexcept {
    return many(cotime_to_utc_many, readings, count, results);
  }
  int to_tai(const Reading* readings, std::size_t count, Tai* results) const noexcept {
    return many(cotime_to_tai_many, readings, count, results);
  }
  int from_utc(const Utc::time_point* times, std::size_t count, Reading* results) const noexcept {
    return many(cotime_from_utc_many, times, count, results);
  }
  int from_tai(const Tai::time_point* times, std::size_t count, Reading* results) const noexcept {
    return many(cotime_from_tai_many, times, count, results);
  }

  [[nodiscard]] cotime_standing host_standing() const {
    cotime_standing standing{};
    check(cotime_host_standing(handle(), &standing));
    return standing;
  }

  [[nodiscard]] cotime_quality host_quality(std::chrono::nanoseconds own_error,
                                            std::chrono::nanoseconds limit) const {
    cotime_quality quality{};
    check(cotime_host_quality(handle(), own_error.count(), limit.count(), &quality));
    return quality;
  }

  // For the rest of the C API.
  [[nodiscard]] cotime_clock* handle() const noexcept { return handle_.get(); }

 private:
  Clock(int (*opener)(const char*, cotime_clock**), const char* path) {
    cotime_clock* opened = nullptr;
    check(opener(path, &opened));
    handle_.reset(opened);
  }

  static void check(int result) {
    if (result < 0)
      throw std::system_error(-result, std::generic_category(),
                              std::string("cotime: ") + cotime_strerror(result));
  }

  static Reading typed(const cotime_reading& reading) noexcept {
    return {time_point{duration{reading.time_ns}}, duration{reading.error_ns},
            static_cast<Status>(reading.status), reading.disruptions, reading.epoch};
  }

  static cotime_reading plain(const Reading& reading) noexcept {
    return {reading.time.time_since_epoch().count(), reading.error.count(),
            static_cast<std::int32_t>(reading.status), reading.disruptions, reading.epoch};
  }
  template <class Scale>
  static std::int64_t plain(std::chrono::time_point<Scale, duration> time) noexcept {
    return time.time_since_epoch().count();
  }

  static void store(const cotime_reading& reading, Reading& result) noexcept { result = typed(reading); }
  template <class Scale>
  static void store(const cotime_reading& reading, Translated<Scale>& result) noexcept {
    result = {decltype(result.time){duration{reading.time_ns}}, duration{reading.error_ns},
              static_cast<Status>(reading.status)};
  }

  template <std::size_t kAtOnce = 256, class Call, class Given, class Result>
  int many(Call call, const Given* given, std::size_t count, Result* results) const noexcept {
    std::array<decltype(plain(*given)), kAtOnce> in;
    std::array<cotime_reading, kAtOnce> out;
    int first_failure = 0;
    for (std::size_t done = 0; done < count; done += kAtOnce) {
      const std::size_t size = std::min(kAtOnce, count - done);
      for (std::size_t i = 0; i < size; ++i) in[i] = plain(given[done + i]);
      const int failure = call(handle(), in.data(), size, out.data());
      if (first_failure == 0) first_failure = failure;
      for (std::size_t i = 0; i < size; ++i) store(out[i], results[done + i]);
    }
    return first_failure;
  }

  template <class Result, class Call, class Given>
  Result one(Call call, const Given& given) const {
    Result result{};
    check(many<1>(call, &given, 1, &result));
    return result;
  }

  template <class Result, class Call>
  Result translated(Call call, const Reading& reading) const {
    cotime_reading value = plain(reading);
    check(call(handle(), &value, &value));
    Result result{};
    store(value, result);
    return result;
  }

  std::unique_ptr<cotime_clock, void (*)(cotime_clock*)> handle_{nullptr, cotime_close};
};

inline reference_clock::time_point reference_clock::now() {
  static const Clock& clock = *new Clock;  // Never closed, since other threads may read it during exit.
  return clock.now().time;
}

}  // namespace cotime
