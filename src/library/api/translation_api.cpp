// The C API's calls for UTC and TAI.
#include <cotime.h>

#include <algorithm>
#include <cerrno>

#include "clock/page/epoch.h"
#include "library/api/api.h"
#include "library/api/quality.h"
#include "library/api/translator.h"

namespace {

using cotime::clock::Scale;
using cotime::clock::SegmentCache;
using cotime::clock::Translator;

constexpr cotime_reading kNoReading{0, COTIME_UNBOUNDED, COTIME_UNSYNCED, 0, 0};

// Make a read first, which follows a page that has been replaced.
Translator translator_of(const cotime_clock* clock, Scale scale) {
  const cotime::clock::Files& files = clock->reader.files();
  const auto [signal, host] = cotime::clock::peek_pair(files.host_status().signal_word);
  const bool watched = cotime::records::Signal{signal}.sound() && host != 0;
  return {files.translations(), scale, watched ? cotime::clock::Watch::kKept : cotime::clock::Watch::kLapsed};
}

[[gnu::noinline]] int to_scale_carefully(cotime_clock* clock, Scale scale, const cotime_reading& reading,
                                         cotime_reading& result) {
  cotime_now(clock);
  const auto translate = [&] {
    const std::uint64_t key = SegmentCache::key_of(clock->reader.files().translations());
    Translator translator = translator_of(clock, scale);
    if (translator.latest()) clock->segment_cache.keep(key, translator.latest()->segment);
    return translator.from_reference(reading, result);
  };
  return cotime::platform::unless_unmendable(translate, [] { return -ENODATA; });
}

// On files that are lost, the segment soon reaches no reading, and the careful way then follows.
[[gnu::always_inline]] inline int to_scale(cotime_clock* clock, Scale scale, const cotime_reading* reading,
                                           cotime_reading* result) {
  if (clock == nullptr || reading == nullptr || result == nullptr) return -EINVAL;
  const std::uint64_t key = SegmentCache::key_of(clock->reader.files().translations());
  if (clock->segment_cache.translate(key, scale, *reading, *result)) [[likely]]
    return 0;
  return to_scale_carefully(clock, scale, *reading, *result);
}

// Goes on past a failure, and returns the first.
template <class Translate>
int translate_each(const cotime_clock* clock, Scale scale, size_t count, cotime_reading* results,
                   const Translate& translate) {
  const auto all = [&] {
    Translator translator = translator_of(clock, scale);
    int first_failure = 0;
    for (size_t i = 0; i < count; ++i) {
      const int failure = translate(translator, i);
      if (failure == 0) continue;
      results[i] = kNoReading;
      if (first_failure == 0) first_failure = failure;
    }
    return first_failure;
  };
  return cotime::platform::unless_unmendable(
      all, [&] { return std::fill_n(results, count, kNoReading), -ENODATA; });
}

int to_scale(cotime_clock* clock, Scale scale, const cotime_reading* readings, size_t count,
             cotime_reading* results) {
  if (clock == nullptr || (count != 0 && (readings == nullptr || results == nullptr))) return -EINVAL;
  cotime_now(clock);
  return translate_each(clock, scale, count, results, [&](Translator& translator, size_t i) {
    return translator.from_reference(readings[i], results[i]);
  });
}

int from_scale(cotime_clock* clock, Scale scale, const int64_t* times, size_t count,
               cotime_reading* results) {
  if (clock == nullptr || (count != 0 && (times == nullptr || results == nullptr))) return -EINVAL;
  const cotime_reading now = cotime_now(clock);
  return translate_each(clock, scale, count, results, [&](Translator& translator, size_t i) {
    return translator.to_reference(times[i], now, results[i]);
  });
}

// A guest that cannot date the host's word takes none of it for fresh.
cotime_standing standing_for(const cotime_reading& now, const cotime::records::Translation& translation) {
  const bool dated = now.status != COTIME_UNSYNCED &&
                     cotime::clock::names_timescale(now.epoch, translation.segment.timescale);
  cotime_standing standing = cotime::clock::standing_at(
      translation, dated ? cotime::host_time(now.time_ns) : translation.segment.until);
  if (!dated || now.error_ns == COTIME_UNBOUNDED) {
    standing.age_ns = standing.max_error_ns = standing.estimated_error_ns = COTIME_UNBOUNDED;
    standing.synchronized = 0;
    standing.source = {};
  }
  return standing;
}

}  // namespace

int cotime_to_utc(cotime_clock* clock, const cotime_reading* reading, cotime_reading* utc) {
  return to_scale(clock, Scale::kUtc, reading, utc);
}

int cotime_to_tai(cotime_clock* clock, const cotime_reading* reading, cotime_reading* tai) {
  return to_scale(clock, Scale::kTai, reading, tai);
}

int cotime_to_utc_many(cotime_clock* clock, const cotime_reading* readings, size_t count,
                       cotime_reading* utc) {
  return to_scale(clock, Scale::kUtc, readings, count, utc);
}

int cotime_to_tai_many(cotime_clock* clock, const cotime_reading* readings, size_t count,
                       cotime_reading* tai) {
  return to_scale(clock, Scale::kTai, readings, count, tai);
}

int cotime_from_utc(cotime_clock* clock, int64_t utc_ns, cotime_reading* reading) {
  return from_scale(clock, Scale::kUtc, &utc_ns, 1, reading);
}

int cotime_from_tai(cotime_clock* clock, int64_t tai_ns, cotime_reading* reading) {
  return from_scale(clock, Scale::kTai, &tai_ns, 1, reading);
}

int cotime_from_utc_many(cotime_clock* clock, const int64_t* utc_ns, size_t count, cotime_reading* readings) {
  return from_scale(clock, Scale::kUtc, utc_ns, count, readings);
}

int cotime_from_tai_many(cotime_clock* clock, const int64_t* tai_ns, size_t count, cotime_reading* readings) {
  return from_scale(clock, Scale::kTai, tai_ns, count, readings);
}

int cotime_host_standing(cotime_clock* clock, cotime_standing* standing) {
  if (clock == nullptr || standing == nullptr) return -EINVAL;
  const cotime_reading now = cotime_now(clock);
  const auto translation = cotime::clock::latest_of(clock->reader.files().translations());
  if (!translation) return -ENODATA;
  *standing = standing_for(now, *translation);
  return 0;
}

int cotime_host_quality(cotime_clock* clock, int64_t own_error_ns, int64_t limit_ns,
                        cotime_quality* quality) {
  if (clock == nullptr || quality == nullptr || own_error_ns < 0 || limit_ns < 0) return -EINVAL;
  const cotime_reading now = cotime_now(clock);
  // The caller's figure may be a constant, which a clock in holdover outgrows.
  if (now.status != COTIME_SYNCED) own_error_ns = std::max(own_error_ns, now.error_ns);
  const auto translation = cotime::clock::latest_of(clock->reader.files().translations());
  *quality = translation ? cotime::clock::quality_of(standing_for(now, *translation), translation->quality,
                                                     own_error_ns, limit_ns)
                         : cotime::clock::quality_of({}, {});
  return 0;
}
