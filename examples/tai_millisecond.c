/* Fires on whole milliseconds of TAI, so that guests of different hosts fire together.
 *
 *   tai_millisecond [SECONDS]
 *
 * It takes a sample at each firing, and at the end prints a line for each: the millisecond, the outcome of
 * the wait, the sample's TAI, bound and status, and CLOCK_MONOTONIC_RAW on both sides of the sample. Those
 * two stand in for an oscilloscope. The host must know its TAI offset, and declare steering_limit_ppm. */
#include <cotime.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kPeriodNs = 1000000, kToleranceNs = 50000, kMaxErrorNs = 1000, kMostSamples = 600000 };

typedef struct {
  int64_t millisecond;
  int outcome;
  int64_t before_ns;
  int64_t after_ns;
} Firing;

static Firing firings[kMostSamples];
static cotime_reading samples[kMostSamples];

static int64_t raw_ns(void) {
  struct timespec now;
  (void)clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

static void fire_once(cotime_clock* clock, cotime_cycle* cycle, Firing* firing, cotime_reading* sample) {
  cotime_tick tick;
  firing->outcome = cotime_cycle_wait(cycle, &tick);
  /* A real actuator would fire here, if the outcome is COTIME_ON_TIME. */
  firing->before_ns = raw_ns();
  *sample = cotime_now(clock);
  firing->after_ns = raw_ns();
  firing->millisecond = tick.deadline_ns / kPeriodNs;
}

int main(int argc, char** argv) {
  const double seconds = argc > 1 ? strtod(argv[1], NULL) : 1;
  if (argc > 2 || !(seconds > 0 && seconds * 1000 <= kMostSamples)) {
    (void)fputs("usage: tai_millisecond [SECONDS], for up to 600\n", stderr);
    return 2;
  }
  const size_t count = (size_t)(seconds * 1000);
  cotime_clock* clock = NULL;
  int failure = cotime_open(NULL, &clock);
  cotime_cycle* cycle = NULL;
  if (failure == 0)
    failure = cotime_cycle_open_on(clock, COTIME_TAI, kPeriodNs, 0, kToleranceNs, kMaxErrorNs, &cycle);

  /* Samples become TAI a block at a time, while the host's history still holds them. */
  enum { kBlock = 100 };
  for (size_t first = 0; first < count && failure == 0; first += kBlock) {
    const size_t end = first + kBlock < count ? first + kBlock : count;
    for (size_t i = first; i < end; ++i) fire_once(clock, cycle, &firings[i], &samples[i]);
    failure = cotime_to_tai_many(clock, &samples[first], end - first, &samples[first]);
  }
  cotime_cycle_close(cycle);
  cotime_close(clock);
  if (failure != 0) {
    (void)fprintf(stderr, "tai_millisecond: %s\n", cotime_strerror(failure));
    return 3;
  }
  for (size_t i = 0; i < count; ++i) {
    printf("%" PRId64 " %d %" PRId64 " %" PRId64 " %d %" PRId64 " %" PRId64 "\n", firings[i].millisecond,
           firings[i].outcome, samples[i].time_ns, samples[i].error_ns, samples[i].status,
           firings[i].before_ns, firings[i].after_ns);
  }
}
