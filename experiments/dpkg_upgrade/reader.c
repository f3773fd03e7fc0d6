// Judges each reading against CLOCK_MONOTONIC_RAW. On SIGUSR1 it prints a tally of those since the last.
// An argument shifts that reference by so many nanoseconds, to show that the judge can fail.
#include <cotime.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

struct tally {
  long readings, synced, unbounded, outside, backwards, widest_ns;
};

static volatile sig_atomic_t tally_wanted;

static void want_tally(int number) { tally_wanted = number; }

static long reference_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void judge(struct tally* tally, long before, cotime_reading reading, long after) {
  ++tally->readings;
  if (reading.status == COTIME_UNSYNCED || reading.error_ns == COTIME_UNBOUNDED) {
    ++tally->unbounded;
    return;
  }
  const int synced = reading.status == COTIME_SYNCED;
  tally->synced += synced;
  tally->outside += reading.time_ns + reading.error_ns < before ||
                    reading.time_ns - reading.error_ns > after || (synced && reading.error_ns > 1000);
  if (reading.error_ns > tally->widest_ns) tally->widest_ns = reading.error_ns;
}

int main(int argc, char** argv) {
  const long shift_ns = argc > 1 ? atol(argv[1]) : 0;
  cotime_clock* clock;
  if (cotime_open(NULL, &clock) != 0) return 1;
  signal(SIGUSR1, want_tally);
  struct tally tally = {0};
  for (long latest_ns = 0;; usleep(1000)) {
    const long before = reference_ns() + shift_ns;
    const cotime_reading reading = cotime_now(clock);
    judge(&tally, before, reading, reference_ns() + shift_ns);
    tally.backwards += reading.time_ns < latest_ns;
    latest_ns = reading.time_ns;
    if (!tally_wanted) continue;
    tally_wanted = 0;
    dprintf(STDOUT_FILENO,
            "{\"readings\": %ld, \"synced\": %ld, \"unbounded\": %ld, \"outside\": %ld, \"backwards\": %ld, "
            "\"widest_ns\": %ld, \"epoch\": %lu, \"disruptions\": %u}\n",
            tally.readings, tally.synced, tally.unbounded, tally.outside, tally.backwards, tally.widest_ns,
            reading.epoch, reading.disruptions);
    tally = (struct tally){0};
  }
}
