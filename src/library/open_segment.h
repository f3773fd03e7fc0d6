// A handle's copy of the translation's open segment, so that the usual call loads one word from the region,
// and checks no checksum. It gives exactly what a Translator gives.
#pragma once

#include <atomic>
#include <cstdint>

#include "clock/epoch.h"
#include "clock/words.h"
#include "library/translator.h"

namespace cotime::clock {

class alignas(64) OpenSegment {
 public:
  // Names the translation that is current. It needs no recovery point.
  [[nodiscard, gnu::always_inline]] static std::uint64_t key_of(const transport::TranslationPage& page) {
    return peek(page.turn()) + (reinterpret_cast<std::uintptr_t>(&page) << 16U);
  }

  // `key` was taken before the segment. Of threads that come together, one does it.
  void keep(std::uint64_t key, const records::Segment& segment) {
    std::uint64_t writes = writes_.load();
    if (key_.load() == key || writes % 2 != 0 || !writes_.compare_exchange_strong(writes, writes + 1)) return;
    store(key_, key);
    store(timescale_, segment.timescale);
    store(from_, segment.from);
    store(until_, segment.until);
    store(unbroken_since_, segment.unbroken_since);
    store(offset_, segment.offset);
    store(rate_, segment.rate);
    store(error_, segment.error);
    store(edge_error_, segment.edge_error);
    store(rate_error_, segment.rate_error);
    store(drift_, segment.drift);
    store(tai_offset_, segment.calendar.tai_offset);
    store(usual_, is_usual(segment));
    store(writes_, writes + 2);
  }

  // The usual case: a reading with a bound, within the segment's reach, and no leap second. False in any
  // other.
  [[nodiscard, gnu::always_inline]] bool translate(std::uint64_t key, Scale scale,
                                                   const cotime_reading& reading,
                                                   cotime_reading& result) const {
    const std::uint64_t writes = load(writes_);
    const records::Segment segment{.timescale = load(timescale_),
                                   .from = load(from_),
                                   .until = load(until_),
                                   .unbroken_since = load(unbroken_since_),
                                   .offset = load(offset_),
                                   .rate = load(rate_),
                                   .error = load(error_),
                                   .calendar = {.tai_offset = load(tai_offset_)},
                                   .edge_error = load(edge_error_),
                                   .rate_error = load(rate_error_),
                                   .drift = load(drift_)};
    if (load(key_) != key || !load(usual_) || writes % 2 != 0 || load(writes_) != writes) return false;

    const HostTime time = host_time(reading.time_ns);
    const Nanos uncertainty{reading.error_ns};
    const HostTime end = segment.until + records::kLongestUnwatched;
    if (reading.status == COTIME_UNSYNCED || !names_timescale(reading.epoch, segment.timescale) ||
        (scale == Scale::kTai && !knows_tai(segment.calendar)) || uncertainty < Nanos::zero() ||
        time < segment.from || time > end || end - time < uncertainty ||
        time - segment.unbroken_since < uncertainty)
      return false;
    const Nanos ahead = scale == Scale::kTai ? segment.calendar.tai_offset : Nanos::zero();
    result = bounded(reading, even_time(segment, time) + ahead.count(),
                     line_error(segment, true, time, real(uncertainty)));
    return true;
  }

 private:
  // None of the sums above can then overflow, and the result is in range.
  [[nodiscard]] static bool is_usual(const records::Segment& segment) {
    const auto is_near = [](std::int64_t value) { return value > -kFarthest / 2 && value < kFarthest / 2; };
    return segment.calendar.leap == std::chrono::seconds::zero() && is_near(ns(segment.from)) &&
           is_near(ns(segment.until)) && is_near(ns(segment.unbroken_since)) && std::abs(segment.rate) < 1 &&
           is_near(segment.offset.count()) && in_range(even_time(segment, segment.from)) &&
           in_range(even_time(segment, segment.until + records::kLongestUnwatched));
  }

  std::atomic<std::uint64_t> writes_{0};  // Odd while one is under way.
  std::atomic<std::uint64_t> key_{0};
  std::atomic<std::uint64_t> timescale_;
  std::atomic<HostTime> from_;
  std::atomic<HostTime> until_;
  std::atomic<HostTime> unbroken_since_;
  std::atomic<Nanos> offset_;
  std::atomic<double> rate_;
  std::atomic<Nanos> error_;
  std::atomic<Nanos> edge_error_;
  std::atomic<double> rate_error_;
  std::atomic<double> drift_;
  std::atomic<std::chrono::seconds> tai_offset_;
  std::atomic<bool> usual_{false};
};

}  // namespace cotime::clock
