#include <cotime.h>
#include <stdio.h>

int main(void) {
  cotime_clock* clock = NULL;
  if (cotime_open(NULL, &clock) != 0) return 1;
  cotime_reading now = cotime_now(clock);
  printf("%ld ns +/- %ld%s\n", now.time_ns, now.error_ns, now.status == COTIME_SYNCED ? ", SYNCED" : "");
  cotime_close(clock);
}
