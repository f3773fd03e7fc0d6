// Cancels threads within the calls that `cotime run` replaces. It is in C, since C++ survives no asynchronous
// cancellation of its own.
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { kPeriod = 500000, kSecond = 1000000000 };
enum { kReads, kSleeps, kAsks, kWaits, kWays };

static int timer;
static int way;
static int type;
static atomic_bool begun;

static void* call_for_ever(void* unused) {
  struct itimerspec time = {0};
  long word = 0;
  (void)clock_gettime(CLOCK_MONOTONIC, &time.it_value);
  pthread_setcanceltype(type, NULL);
  for (begun = 1;;) {
    time.it_value.tv_sec += (time.it_value.tv_nsec + kPeriod) / kSecond;
    time.it_value.tv_nsec = (time.it_value.tv_nsec + kPeriod) % kSecond;
    if (way == kReads && read(timer, &word, sizeof word) < 0) _exit(1);
    if (way == kSleeps && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time.it_value, NULL) != 0)
      _exit(1);
    if (way == kAsks && timerfd_gettime(timer, &time) != 0) _exit(1);
    if (way == kWaits) syscall(SYS_futex, &word, FUTEX_WAIT, 0, NULL);
  }
  return unused;
}

static void cancel_after(useconds_t pause) {
  pthread_t thread = 0;
  begun = 0;
  pthread_create(&thread, NULL, call_for_ever, NULL);
  do usleep(pause);
  while (!begun);
  pthread_cancel(thread);
  pthread_join(thread, NULL);
}

int main(void) {
  const struct itimerspec setting = {{0, kPeriod}, {0, kPeriod}};
  alarm(50);
  timer = timerfd_create(CLOCK_MONOTONIC, 0);
  if (timerfd_settime(timer, 0, &setting, NULL) != 0) return 1;
  for (int round = 0; round < 200; ++round) {
    way = round % kWays;
    type = way <= kSleeps && round % 3 == 0 ? PTHREAD_CANCEL_DEFERRED : PTHREAD_CANCEL_ASYNCHRONOUS;
    cancel_after(way <= kSleeps ? 4000 : 100);
  }
  return 0;
}
