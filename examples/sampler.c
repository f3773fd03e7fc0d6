/* Samples at 50 kHz. The loop only notes a stamp; each block of them becomes readings afterwards.
 *
 *   sampler [SECONDS]
 *
 * It prints a line for each block: first and last time, widest error, and how many samples were SYNCED. */
#include <cotime.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { kPeriodNs = 20000, kBlock = 250, kBlocksPerSecond = 200 };

static void report(const cotime_reading* readings) {
  int64_t widest = 0;
  int synced = 0;
  for (int i = 0; i < kBlock; ++i) {
    if (readings[i].error_ns > widest) widest = readings[i].error_ns;
    synced += readings[i].status == COTIME_SYNCED;
  }
  printf("%" PRId64 " %" PRId64 " %" PRId64 " %d\n", readings[0].time_ns, readings[kBlock - 1].time_ns,
         widest, synced);
}

static void take_block(cotime_clock* clock, cotime_cycle* converter, cotime_stamp* stamps) {
  cotime_cycle_wait(converter, NULL); /* Passes over what came while the last block was reported. */
  for (int taken = 0; taken < kBlock;) {
    cotime_tick tick;
    cotime_cycle_wait(converter, &tick);
    for (uint64_t queued = tick.missed + 1; queued > 0 && taken < kBlock; --queued)
      stamps[taken++] = cotime_stamp_now(clock);
  }
}

int main(int argc, char** argv) {
  const double seconds = argc > 1 ? strtod(argv[1], NULL) : 1;
  if (argc > 2 || !(seconds > 0 && seconds < 1e9)) {
    (void)fputs("usage: sampler [SECONDS]\n", stderr);
    return 2;
  }
  cotime_clock* clock = NULL;
  cotime_cycle* converter = NULL; /* Stands in for one that queues a sample every 20 us. */
  int failure = cotime_open(NULL, &clock);
  if (failure == 0) failure = cotime_cycle_open(clock, kPeriodNs, 0, kPeriodNs, COTIME_UNBOUNDED, &converter);
  if (failure != 0) {
    (void)fprintf(stderr, "sampler: %s\n", cotime_strerror(failure));
    return 3;
  }
  cotime_stamp stamps[kBlock];
  cotime_reading readings[kBlock];
  for (long blocks = (long)(seconds * kBlocksPerSecond); blocks > 0; --blocks) {
    take_block(clock, converter, stamps);
    cotime_convert(clock, stamps, kBlock, readings);
    report(readings);
  }
  cotime_cycle_close(converter);
  cotime_close(clock);
}
