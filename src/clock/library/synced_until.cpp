#include <cotime.h>

#include "clock/library/handle.h"

int64_t cotime_synced_until(cotime_clock* clock) {
  using namespace cotime;
  const clock::Course course = clock->reader.entry().course;
  RawTime synced = std::max(clock->reader.counter().now(), course.slew.anchor);
  if (clock->reader.now().status != COTIME_SYNCED) return 0;
  for (Nanos step{std::int64_t{1} << 42}; step > Nanos::zero(); step /= 2) {
    if (reading_at(course, synced + step).error < kSyncedLimit - Nanos{8} &&
        synced + step < course.trusted_until)
      synced += step;
  }
  return ns(time_at(course, synced));
}
