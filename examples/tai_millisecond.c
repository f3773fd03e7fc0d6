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

/* The deadline is translated afresh each time, since the host's clock may be steered meanwhile. */
static int fire_once(cotime_clock* clock, Firing* firing, cotime_reading* sample) {
  const cotime_reading now = cotime_now(clock);
  cotime_reading tai;
  cotime_reading deadline;
  int failure = cotime_to_tai(clock, &now, &tai);
  if (failure != 0) return failure;
  firing->millisecond = tai.time_ns / kPeriodNs + 1;
  failure = cotime_from_tai(clock, firing->millisecond * kPeriodNs, &deadline);
  if (failure != 0) return failure;

  /* The translation's error comes out of the budget for the clock's. */
  if (deadline.error_ns < kMaxErrorNs) {
    firing->outcome =
        cotime_wait_until(clock, deadline.time_ns, kToleranceNs, kMaxErrorNs - deadline.error_ns, NULL);
  } else {
    firing->outcome = COTIME_UNTRUSTED;
  }
  /* A real actuator would fire here, if the outcome is COTIME_ON_TIME. */
  firing->before_ns = raw_ns();
  *sample = cotime_now(clock);
  firing->after_ns = raw_ns();
  if (firing->outcome == COTIME_UNTRUSTED) nanosleep(&(struct timespec){0, kPeriodNs}, NULL);
  return 0;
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

  /* Samples become TAI a block at a time, while the host's history still holds them. */
  enum { kBlock = 100 };
  for (size_t first = 0; first < count && failure == 0; first += kBlock) {
    const size_t end = first + kBlock < count ? first + kBlock : count;
    for (size_t i = first; i < end && failure == 0; ++i) failure = fire_once(clock, &firings[i], &samples[i]);
    if (failure == 0) failure = cotime_to_tai_many(clock, &samples[first], end - first, &samples[first]);
  }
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
