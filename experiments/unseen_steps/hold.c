// `hold COMMAND` stands in for systemd's store of descriptors, with a timer that any step cancels.
// `hold --step MS` steps the system clock.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/timerfd.h>
#include <sys/timex.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc == 3 && strcmp(argv[1], "--step") == 0) {
    const long ms = atol(argv[2]) + 1000000;
    struct timex step = {.modes = ADJ_SETOFFSET, .time = {ms / 1000 - 1000, ms % 1000 * 1000}};
    return adjtimex(&step) < 0;
  }
  const int timer = timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK);
  const struct itimerspec never = {.it_value = {.tv_sec = 1L << 33}};
  if (argc < 2 || timerfd_settime(timer, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, NULL) != 0)
    return 1;
  char number[16];
  snprintf(number, sizeof number, "%d", timer);
  setenv("COTIME_STEP_TIMER", number, 1);
  return execvp(argv[1], argv + 1);
}
