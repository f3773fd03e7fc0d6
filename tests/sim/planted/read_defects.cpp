// Defects in libcotime, for LD_PRELOAD.
#include <cotime.h>
#include <dlfcn.h>

#include <algorithm>
#include <cstdint>

#include "planted.h"

cotime_reading cotime_now(cotime_clock* clock) {
  static const auto real = reinterpret_cast<decltype(&cotime_now)>(::dlsym(RTLD_NEXT, "cotime_now"));
  static const bool steps_back = planted("backward_step");
  static const bool caps_bound = planted("frozen_holdover_bound");
  thread_local std::int64_t last_ns = 0;
  thread_local int synced_reads = 0;

  cotime_reading reading = real(clock);
  if (caps_bound) reading.error_ns = std::min<std::int64_t>(reading.error_ns, 1001);
  // Once in each thread, and where two reads are so close that the time stays within its bound.
  if (steps_back && reading.status == COTIME_SYNCED && reading.time_ns - last_ns < 250 &&
      ++synced_reads == 1000) {
    reading.error_ns += reading.time_ns - last_ns + 1;
    reading.time_ns = last_ns - 1;
  }
  last_ns = reading.time_ns;
  return reading;
}
