// Defects in libcotime's UTC, for LD_PRELOAD.
#include <cotime.h>
#include <dlfcn.h>

#include "sim/planted/planted.h"

int cotime_to_utc(cotime_clock* clock, const cotime_reading* reading, cotime_reading* utc) {
  static const auto real = reinterpret_cast<decltype(&cotime_to_utc)>(::dlsym(RTLD_NEXT, "cotime_to_utc"));
  static const bool has_no_rate = planted("no_rate");
  static const bool never_voids = planted("never_void");
  const int result = real(clock, reading, utc);
  cotime_standing standing{};
  if (result != 0 || cotime_host_standing(clock, &standing) != 0) return result;
  // As if the offset were measured ten times a second, and held in between.
  if (has_no_rate)
    utc->time_ns -=
        static_cast<int64_t>(standing.rate_ppm * 1e-6 * static_cast<double>(reading->time_ns % 100'000'000));
  if (never_voids && utc->error_ns == COTIME_UNBOUNDED && reading->status == COTIME_SYNCED)
    utc->error_ns = 5'000'000;
  return result;
}
