// Judges one reader's UTC and TAI against the simulated host's system clock, as they are taken.
#pragma once

#include <cstdint>

#include "clock/page/clock_model.h"
#include "sim/scenario/host_system_clock.h"

namespace cotime::sim {

struct TranslatedReading {
  Span bracket;  // The truth before and after the reading.
  Nanos reading{};
  Nanos asked{};  // The truth just before the translation, which may be long after.
  bool is_tai = false;
  clock::Reading result;  // Its time counts from 1970.
};

// Plain data, which starts as zeros.
struct TranslationLog {
  struct Wrong {
    std::uint64_t count;
    Nanos first;
    Nanos worst_excess;

    void add(const Wrong& other);
  };

  std::uint64_t judged;
  std::uint64_t synced;
  std::uint64_t unbounded;
  // Those that were not SYNCED, of readings after the first that was, and the latest such reading.
  std::uint64_t lapsed;
  Nanos last_lapse;
  Nanos first_synced;
  Nanos widest_bound;
  // Beyond the reading's own error, where the clock's rate was steady.
  Nanos worst_added_error;
  Wrong breaches;
  // No bound covers a step or a broken limit, for the short time that the news may take.
  Wrong before_the_news;
  Nanos slowest_news;

  // False if it is wrong.
  bool observe(const HostSystemClock& truth, const TranslatedReading& translated);
  void add(const TranslationLog& other);
};

}  // namespace cotime::sim
