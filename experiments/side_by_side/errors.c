/* errors SECONDS CLOCK...: each clock's true error against CLOCK_MONOTONIC_RAW, a line for each reading.
 * A reading is the narrowest of 16 bracketed reads, so its error is known to a few nanoseconds. */
#include <cotime.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

static int64_t raw(void) {
  struct timespec now;
  _mm_lfence();
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  _mm_lfence();
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

int main(int count, char** words) {
  static cotime_clock* clocks[1024];
  for (int guest = 0; guest < count - 2; ++guest) {
    if (cotime_open(words[guest + 2], &clocks[guest]) != 0) return 1;
  }
  for (const int64_t end = raw() + atoll(words[1]) * 1000000000LL; raw() < end; usleep(20000)) {
    for (int guest = 0; guest < count - 2; ++guest) {
      int64_t narrowest = 150, error = 0;
      for (int read = 0; read < 16; ++read) {
        const int64_t before = raw();
        const cotime_reading reading = cotime_now(clocks[guest]);
        const int64_t width = raw() - before;
        if (reading.status != COTIME_SYNCED || width >= narrowest) continue;
        narrowest = width;
        error = reading.time_ns - before - width / 2;
      }
      if (narrowest < 150) printf("%d %ld\n", guest, error);
    }
  }
}
