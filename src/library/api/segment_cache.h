// A handle's copy of the translation's open segment, so that the usual call loads one word from the region,
// and checks no checksum. It gives exactly what a Translator gives.
#pragma once

#include <atomic>
#include <cstdint>

#include "clock/page/epoch.h"
#include "clock/page/words.h"
#include "library/api/translator.h"

namespace cotime::clock {

class alignas(64) SegmentCache {
 public:
  // Names the translation that is current. It needs no recovery point.
  [[nodiscard, gnu::always_inline]] static std::uint64_t key_of(const transport::TranslationPage& page) {
    return peek(page.turn()) + (reinterpret_cast<std::uintptr_t>(&page) << 16U);
  }

  // `key` was taken before the segment. Of threads that come together, one does it.
  void keep(std::uint64_t key, const records::Segment& segment) {
    std::uint64_t writes = writes_.load();
    if (key_.load() == key || writes % 2 != 0 || !writes_.compare_exchange_strong(writes, writes + 1)) return;
    const bool usual = is_usual(segment);
    store(key_, key);
    store(timescale_, segment.timescale);
    store(from_, word(ns(segment.from)));
    store(span_, usual ? word((segment.until + records::kLongestUnwatched - segment.from).count()) + 1 : 0);
    store(unbroken_, word(ns(segment.from)) - word(ns(segment.unbroken_since)));
    store(offset_, word(segment.offset.count()));
    store(tai_offset_, segment.calendar.tai_offset);
    store(rate_, segment.rate);
    store(error_, real(segment.error));
    store(edge_error_, real(segment.edge_error));
    store(rate_error_, segment.rate_error);
    store(half_drift_, segment.drift / 2);
    store(spread_, 1 + std::abs(segment.rate) + segment.rate_error);
    store(writes_, writes + 2);
  }

  // The usual case: a reading with a bound, within the segment's reach, and no leap second. False in any
  // other. Threads that share a core pay for each instruction, so this is even_time() and line_error() with
  // all worked out that can be. The sums are unsigned, since the words may be torn until the last look.
  [[nodiscard, gnu::always_inline]] bool translate(std::uint64_t key, Scale scale,
                                                   const cotime_reading& reading,
                                                   cotime_reading& result) const {
    const std::uint64_t writes = load(writes_) & ~std::uint64_t{1};
    if (load(key_) != key || reading.status == COTIME_UNSYNCED) return false;
    if (!names_timescale(reading.epoch, load(timescale_))) return false;
    const std::uint64_t elapsed = word(reading.time_ns) - load(from_);
    const std::uint64_t span = load(span_);
    if (elapsed >= span || word(reading.error_ns) >= span - elapsed) return false;
    if (static_cast<std::int64_t>(elapsed + load(unbroken_)) < reading.error_ns) return false;
    std::uint64_t time = word(reading.time_ns) + load(offset_);
    if (scale == Scale::kTai) {
      const auto ahead = load(tai_offset_);
      if (!knows_tai({.tai_offset = ahead})) return false;
      time += word(ahead.count()) * kSecond;
    }

    const auto in_ns = [](std::uint64_t value) {
      return static_cast<double>(static_cast<std::int64_t>(value));
    };
    const double gained = load(rate_) * in_ns(elapsed);
    const auto uncertainty = static_cast<double>(reading.error_ns);
    const double age = in_ns(elapsed - span + 1 + records::kLongestUnwatched.count()) + uncertainty;
    double error = load(error_);
    if (age > 0)
      error = std::max(error, load(edge_error_) + (load(rate_error_) + load(half_drift_) * age) * age);
    error += uncertainty * load(spread_);
    if (load(writes_) != writes) return false;
    result =
        bounded(reading, static_cast<std::int64_t>(time + word(static_cast<std::int64_t>(gained))), error);
    return true;
  }

 private:
  [[nodiscard]] static std::uint64_t word(std::int64_t value) { return static_cast<std::uint64_t>(value); }

  // None of the sums above can then overflow, and the result is in range.
  [[nodiscard]] static bool is_usual(const records::Segment& segment) {
    const auto is_near = [](std::int64_t value) { return value > -kFarthest / 2 && value < kFarthest / 2; };
    return segment.calendar.leap == std::chrono::seconds::zero() && is_near(ns(segment.from)) &&
           is_near(ns(segment.until)) && segment.from <= segment.until &&
           is_near(ns(segment.unbroken_since)) && std::abs(segment.rate) < 1 &&
           is_near(segment.offset.count()) && in_range(even_time(segment, segment.from)) &&
           in_range(even_time(segment, segment.until + records::kLongestUnwatched));
  }

  std::atomic<std::uint64_t> writes_{0};  // Odd while one is under way.
  std::atomic<std::uint64_t> key_{0};
  std::atomic<std::uint64_t> timescale_;
  std::atomic<std::uint64_t> from_;
  std::atomic<std::uint64_t> span_{0};   // From then until it reaches no more. Zero if it is not usual.
  std::atomic<std::uint64_t> unbroken_;  // For how long it had been by then.
  std::atomic<std::uint64_t> offset_;
  std::atomic<std::chrono::seconds> tai_offset_;
  std::atomic<double> rate_;
  std::atomic<double> error_;
  std::atomic<double> edge_error_;
  std::atomic<double> rate_error_;
  std::atomic<double> half_drift_;
  std::atomic<double> spread_;
};

}  // namespace cotime::clock
