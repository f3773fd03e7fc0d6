/* Publishes 4,800 samples in each second of TAI, as a merging unit does on a 60 Hz grid under IEC 61869-9.
 *
 *   sampled_values [SECONDS]
 *
 * Subscribers pair the samples of different publishers by smpCnt, which must be 0 at the top of each second.
 * The period, 208,333.33 ns, is no whole number, so the cycle is opened by its rate.
 *
 * A line stands in for each frame: the sample's time in ns, smpCnt and smpSynch. The host must know its TAI
 * offset, and declare steering_limit_ppm. smpSynch is 0 unless the host follows a source closely. */
#include <cotime.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { kHz = 4800, kSecondNs = 1000000000, kToleranceNs = 50000, kMaxErrorNs = 1000, kMostSeconds = 86400 };
enum { kReceiversLimitNs = 4000 }; /* The error that they allow in all. This is IEC 61850-5's class T4. */

/* A deadline is rounded down to the nanosecond, so its number is found by rounding up. */
static int sample_count(int64_t deadline_ns) {
  return (int)((deadline_ns % kSecondNs * kHz + kSecondNs - 1) / kSecondNs);
}

/* A tick that is on time is close to the host's clock. Only the host's quality tells what that clock follows.
 */
static int synch_of(cotime_clock* clock, int outcome) {
  cotime_quality quality;
  if (outcome != COTIME_ON_TIME || cotime_host_quality(clock, kMaxErrorNs, kReceiversLimitNs, &quality) != 0)
    return COTIME_SMP_SYNCH_NONE;
  return quality.smp_synch;
}

/* A real publisher would read its converters, and send a frame. */
static void publish(int64_t time_ns, int count, int synch) {
  printf("%" PRId64 " %d %d\n", time_ns, count, synch);
}

int main(int argc, char** argv) {
  const double seconds = argc > 1 ? strtod(argv[1], NULL) : 1;
  if (argc > 2 || !(seconds > 0 && seconds <= kMostSeconds)) {
    (void)fputs("usage: sampled_values [SECONDS], for up to 86400\n", stderr);
    return 2;
  }
  cotime_clock* clock = NULL;
  cotime_cycle* cycle = NULL;
  int result = cotime_open(NULL, &clock);
  if (result == 0) { /* The cycle would wait for TAI without saying that the host has none. */
    cotime_reading now = cotime_now(clock);
    result = cotime_to_tai(clock, &now, &now);
  }
  if (result == 0)
    result = cotime_cycle_open_hz(clock, COTIME_TAI, kHz, 0, kToleranceNs, kMaxErrorNs, &cycle);

  for (int64_t left = (int64_t)(seconds * kHz); left > 0 && result >= 0; --left) {
    cotime_tick tick;
    result = cotime_cycle_wait(cycle, &tick);
    /* smpCnt comes from the deadline, so a missed tick leaves a gap and shifts no later sample. A sample that
     * was late, or was taken by an untrusted clock, is sent too, but is marked. */
    if (tick.deadline_ns != 0)
      publish(tick.deadline_ns, sample_count(tick.deadline_ns), synch_of(clock, result));
  }
  cotime_cycle_close(cycle);
  cotime_close(clock);
  if (result < 0) {
    (void)fprintf(stderr, "sampled_values: %s\n", cotime_strerror(result));
    return 3;
  }
}
