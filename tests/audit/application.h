// One thread that uses the clock, and writes down what it got. It judges nothing.
#pragma once

#include <cotime.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/timerfd.h>
#include <unistd.h>
#include <x86intrin.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <optional>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "confinement.h"
#include "records.h"

namespace audit {

// How far this process's time namespace puts its monotonic clocks ahead of the machine's.
inline std::int64_t namespace_shift = 0;

inline std::int64_t truth(clockid_t clock = CLOCK_MONOTONIC_RAW) {
  timespec now{};
  static_cast<void>(::clock_gettime(clock, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec - (clock == CLOCK_MONOTONIC_RAW ? namespace_shift : 0);
}

[[noreturn]] inline void fail(const char* what) {
  std::perror(what);
  std::_Exit(3);
}

inline void nap(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

// Each decade is as likely as the next.
inline double spread(double least, double most) {
  thread_local std::mt19937_64 random(static_cast<std::uint64_t>(truth()));
  return least * std::pow(most / least, std::generate_canonical<double, 53>(random));
}

inline int open_to_append(const std::string& path) {
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (file < 0) fail(path.c_str());
  return file;
}

inline void append(int file, const std::string& bytes) {
  if (::write(file, bytes.data(), bytes.size()) != std::ssize(bytes)) fail("cannot write a record");
}

inline cotime_clock* open_clock() {
  cotime_clock* clock = nullptr;
  while (cotime_open(nullptr, &clock) != 0) nap(0.002);
  return clock;
}

inline Record record_of(Kind kind, std::int64_t before, std::int64_t after, const cotime_reading& reading) {
  return {before,
          after - before,
          reading.time_ns - before,
          reading.error_ns,
          0,
          kind,
          reading.status,
          reading.disruptions,
          static_cast<std::int64_t>(reading.epoch)};
}

inline std::int64_t draw_max_error() {
  return spread(1, 100) < 10 ? 1000 : spread(1, 100) < 3 ? COTIME_UNBOUNDED : std::llround(spread(200, 1e6));
}

// The highest time that a guest's applications have been given in each epoch. Its processes share it, all
// zero at first.
class HighWater {
 public:
  struct Level {
    std::uint64_t epoch;
    std::int64_t time;
    std::int64_t earlier;   // What the epoch before had reached when this one was first seen.
    std::int64_t observed;  // As `time`, of the SYNCED readings of observers.
  };

  void copy_to(std::vector<Level>& levels) const {
    levels.clear();
    for (const Mark& mark : marks_) {
      if (mark.epoch == 0) return;
      levels.push_back({mark.epoch, mark.time, mark.earlier, mark.observed});
    }
  }

  // No ceiling covers an observer, so only its SYNCED readings bind anybody.
  void raise(const cotime_reading& reading, std::int64_t earlier, bool member) {
    if (reading.status < (member ? COTIME_HOLDOVER : COTIME_SYNCED)) return;
    for (Mark& mark : marks_) {
      std::uint64_t found = mark.epoch;
      if (found == 0 && mark.epoch.compare_exchange_strong(found, reading.epoch)) {
        found = reading.epoch;
        mark.earlier = earlier;
      }
      if (found != reading.epoch) continue;
      std::atomic<std::int64_t>& highest = member ? mark.time : mark.observed;
      for (std::int64_t seen = highest; seen < reading.time_ns;)
        highest.compare_exchange_weak(seen, reading.time_ns);
      return;
    }
    fail("too many epochs");
  }

 private:
  struct Mark {
    std::atomic<std::uint64_t> epoch;
    std::atomic<std::int64_t> time, earlier, observed;
  };

  std::array<Mark, 1000> marks_;
};

enum class Habit : std::uint8_t { kPlain, kReopens, kStarves };

class Application {
 public:
  Application(cotime_clock* clock, HighWater& highest, int file)
      : clock_(clock), highest_(&highest), file_(file) {}

  // Bursts of 4 to 1,200 reads, 210 on average. After a disruption they come closer, to watch the slew.
  [[noreturn]] void read(double reads_per_s, Habit habit = Habit::kPlain) {
    const double pause = 210 / reads_per_s;
    for (int hurry = 0;; --hurry) {
      if (habit == Habit::kReopens && spread(1, 1000) < 2) reopen();
      if (habit == Habit::kStarves) allow_descriptors(truth() % 3'700'000'000 > 3'000'000'000);
      const std::uint32_t disruptions = last_.disruptions;
      for (auto left = std::lround(spread(4, 1200)); left > 0; --left) now();
      ask_until();
      stamp();
      if (last_.status != COTIME_UNSYNCED) translate();
      if (last_.disruptions != disruptions) hurry = 30;
      flush();
      nap(hurry > 0 ? spread(0.0005, 0.004) : pause * spread(0.4, 2));
    }
  }

  // An event loop. A watch sees its own first reading, so the loop notes one on each side of the opening.
  [[noreturn]] void watch() {
    for (;;) {
      const std::int64_t notice = std::llround(spread(1e7, 2e10));
      const std::int64_t interval = std::llround(spread(1e7, 1e9));
      cotime_watch* watch = nullptr;
      now();
      const cotime_reading opening = last_;
      if (cotime_watch_open(clock_, notice, interval, &watch) != 0) fail("cotime_watch_open");
      now();
      if (last_.disruptions == opening.disruptions && last_.epoch == opening.epoch &&
          last_.status == opening.status) {
        for (const std::int64_t end = truth() + 5'000'000'000; truth() < end;) look(watch, notice, interval);
      }
      cotime_watch_close(watch);
    }
  }

  [[noreturn]] void fire() {
    for (bool by_address = false;; by_address = !by_address) {
      now();
      const std::int64_t deadline = last_.time_ns + std::llround(spread(2e4, 3e7)) - 50'000;
      const std::int64_t tolerance = std::llround(spread(100, 1e6));
      const std::int64_t max_error = draw_max_error();
      int result = 0;
      Record record = observe(kWait, [&] {
        cotime_reading woke{};
        // A plain call is compiled from the header. Other languages call the library's function.
        result = by_address ? (&cotime_wait_until)(clock_, deadline, tolerance, max_error, &woke)
                            : cotime_wait_until(clock_, deadline, tolerance, max_error, &woke);
        return woke;
      });
      record[kDeadline] = deadline;
      record[kTolerance] = tolerance;
      record[kMaxError] = max_error;
      record[kResult] = result;
      write(record);
      nap(spread(0.03, 0.3));
    }
  }

  template <class Call>
  Record observe(Kind kind, const Call& call) {
    highest_->copy_to(levels_);
    const std::int64_t calls = refused_calls;
    const std::int64_t before = truth();
    const cotime_reading reading = call();
    Record record = record_of(kind, before, truth(), reading);
    record[kSystemCalls] = refused_calls - calls;
    HighWater::Level level = level_of(reading.epoch);
    if (level.epoch == 0) level.earlier = level_of(last_.epoch).time;
    // What the thread's own last reading shows anyway is left out, to keep the files small.
    const std::int64_t known = reading.epoch == last_.epoch ? last_.time_ns : 0;
    if (level.time > known) record[kFloor] = level.time;
    if (level.earlier > known) record[kEarlierFloor] = level.earlier;
    if (level.observed > std::max(known, level.time)) record[kSyncedFloor] = level.observed;
    last_ = reading;
    highest_->raise(reading, level.earlier, cotime_is_member(clock_) != 0);
    return record;
  }

  void now() {
    encoder_.add(observe(kNow, [&] { return cotime_now(clock_); }));
  }

  void write(const Record& record) {
    encoder_.add(record);
    flush();
  }

 private:
  [[nodiscard]] HighWater::Level level_of(std::uint64_t epoch) const {
    const auto found = std::ranges::find(levels_, epoch, &HighWater::Level::epoch);
    return found == levels_.end() ? HighWater::Level{} : *found;
  }

  void reopen() {
    cotime_clock* fresh = nullptr;
    if (cotime_open(nullptr, &fresh) != 0) return;
    cotime_close(std::exchange(clock_, fresh));
    encoder_.add(record_of(kOpened, truth(), truth(), {}));
  }

  void ask_until() {
    const std::int64_t until = cotime_synced_until(clock_);
    Record record = observe(kPromise, [&] { return cotime_now(clock_); });
    record[kDeadline] = until;
    encoder_.add(record);
  }

  void look(cotime_watch* watch, std::int64_t notice, std::int64_t interval) {
    int result = 0;
    std::int64_t until = 0;
    Record record = observe(kWatch, [&] {
      cotime_reading reading{};
      result = cotime_watch_check(watch, &reading, &until);
      return reading;
    });
    record[kDeadline] = until;
    record[kTolerance] = notice;
    record[kMaxError] = interval;
    record[kResult] = result;
    write(record);

    // When the loop wakes is the scheduler's affair, but when the descriptor becomes ready is not.
    pollfd news{cotime_watch_fd(watch), POLLIN, 0};
    itimerspec timer{};
    if (::timerfd_gettime(news.fd, &timer) != 0) fail("timerfd_gettime");
    record[kKind] = kTimer;
    record[kDeadline] = timer.it_value.tv_sec * 1'000'000'000 + timer.it_value.tv_nsec;
    record[kResult] = ::poll(&news, 1, 3000);
    if (record[kResult] == 0) record[kResult] = ::poll(&news, 1, 100);  // Both may have ended in one pause.
    encoder_.add(record);
  }

  struct Moment {
    bool tai;
    std::int64_t taken, before, after;
    cotime_reading reading;
  };

  void add_translation(Kind kind, const Moment& moment) {
    cotime_reading out{};
    const int result = (moment.tai ? cotime_to_tai : cotime_to_utc)(clock_, &moment.reading, &out);
    Record record = record_of(kind, moment.before, moment.after, result == 0 ? out : cotime_reading{});
    record[kResult] = result;
    record[kDeadline] = moment.taken;
    encoder_.add(record);
  }

  // UTC and TAI in turn, both ways. Some readings are translated again up to 5 s later.
  void translate() {
    tai_ = !tai_;
    const clockid_t system = tai_ ? CLOCK_TAI : CLOCK_REALTIME;
    const std::int64_t taken = truth();
    const std::int64_t before = truth(system);
    const cotime_reading reading = cotime_now(clock_);
    const Moment moment{tai_, taken, before, truth(system), reading};
    add_translation(kUtc, moment);
    if (kept_ && taken > translate_at_) add_translation(kLateUtc, *std::exchange(kept_, std::nullopt));
    if (!kept_) {
      kept_ = moment;
      translate_at_ = truth() + std::llround(spread(2e7, 5e9));
    }

    const std::int64_t from = truth();
    const std::int64_t shown = truth(system);
    const std::int64_t until = truth();
    cotime_reading back{};
    if ((tai_ ? cotime_from_tai : cotime_from_utc)(clock_, shown, &back) == 0)
      encoder_.add(record_of(kFromUtc, from, until, back));
  }

  // Some are converted at once, and some when they are older than the page's history.
  void stamp() {
    const std::int64_t before = truth();
    _mm_lfence();  // The stamp has no fence of its own.
    stamps_.push_back(cotime_stamp_now(clock_));
    brackets_.emplace_back(before, truth());
    if (before < convert_at_) return;
    std::vector<cotime_reading> readings(stamps_.size());
    cotime_convert(clock_, stamps_.data(), stamps_.size(), readings.data());
    for (std::size_t i = 0; i < readings.size(); ++i)
      encoder_.add(record_of(kStamp, brackets_[i].first, brackets_[i].second, readings[i]));
    stamps_.clear();
    brackets_.clear();
    // No longer than the reader has lived, so that a short life has conversions too.
    convert_at_ = before + std::min<std::int64_t>(std::llround(spread(1e7, 1.2e10)), before - born_);
  }

  void flush() {
    append(file_, encoder_.bytes);
    encoder_.bytes.clear();
  }

  cotime_clock* clock_;
  HighWater* highest_;
  std::vector<HighWater::Level> levels_;
  int file_;
  Encoder encoder_;
  cotime_reading last_{};
  std::vector<cotime_stamp> stamps_;
  std::vector<std::pair<std::int64_t, std::int64_t>> brackets_;
  std::int64_t born_ = truth();
  std::int64_t convert_at_ = 0;
  bool tai_ = false;
  std::optional<Moment> kept_;
  std::int64_t translate_at_ = 0;
};

}  // namespace audit
