// Defects in libcotime, for LD_PRELOAD.
#include <cotime.h>
#include <dlfcn.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "planted.h"

namespace {

template <class Function>
Function* real_one(Function* /*planted*/, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

// The bound stays true, so only the promise that is aimed at can catch it.
void shift(cotime_reading& reading, std::int64_t by_ns) {
  reading.time_ns += by_ns;
  if (reading.error_ns != COTIME_UNBOUNDED) reading.error_ns += std::abs(by_ns);
  if (reading.error_ns > 1000) reading.status = COTIME_HOLDOVER;
}

// A cycle wakes this much too soon, and says that the deadline has come.
std::int64_t early_ns() {
  static const std::int64_t by_ns = planted("early_wake") ? 200'000 : 0;
  return by_ns;
}

}  // namespace

int cotime_cycle_open(cotime_clock* clock, std::int64_t period_ns, std::int64_t phase_ns,
                      std::int64_t tolerance_ns, std::int64_t max_error_ns, cotime_cycle** cycle) {
  static const auto real = real_one(cotime_cycle_open, "cotime_cycle_open");
  return real(clock, period_ns, (phase_ns + period_ns - early_ns()) % period_ns, tolerance_ns, max_error_ns,
              cycle);
}

// Each thread's tenth punctual tick is given again, or is kept back until after its next.
int cotime_cycle_step(cotime_cycle* cycle, cotime_cycle_turn* turn, cotime_tick* tick) {
  static const auto real = real_one(cotime_cycle_step, "cotime_cycle_step");
  static const bool repeats = planted("tick_twice");
  static const bool swaps = planted("tick_out_of_order");
  thread_local int ticks = 0;
  thread_local cotime_tick kept{};
  if (ticks == (swaps ? 11 : 10) && (swaps || repeats)) {
    ++ticks;
    *tick = kept;
    return COTIME_ON_TIME;
  }
  const int outcome = real(cycle, turn, tick);
  tick->deadline_ns += early_ns();
  tick->woke.time_ns += early_ns();
  if (outcome != COTIME_ON_TIME || ++ticks != 10) return outcome;
  kept = *tick;
  if (!swaps) return outcome;
  cotime_cycle_done(cycle);
  return COTIME_WAITING;
}

std::int64_t cotime_synced_until(cotime_clock* clock) {
  static const auto real = real_one(cotime_synced_until, "cotime_synced_until");
  static const std::int64_t extra_ns = planted("long_promise") ? 100'000'000 : 0;
  const std::int64_t until_ns = real(clock);
  return until_ns == 0 ? 0 : until_ns + extra_ns;
}

cotime_reading cotime_now(cotime_clock* clock) {
  static const auto real = real_one(cotime_now, "cotime_now");
  static const bool slews_fast = planted("fast_slew");
  static const bool aims_past_zero = planted("aims_past_zero");
  static const bool steps_back = planted("backward_step");
  static const bool caps_bound = planted("frozen_holdover_bound");
  thread_local std::int64_t last_ns = 0;
  thread_local int synced_reads = 0;

  cotime_reading reading = real(clock);
  // Up and down by 300 ns, at 2%.
  if (slews_fast && reading.status != COTIME_UNSYNCED)
    shift(reading, std::abs(reading.time_ns % 30'000 - 15'000) / 50);
  if (aims_past_zero && reading.status != COTIME_UNSYNCED) shift(reading, -2000);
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
