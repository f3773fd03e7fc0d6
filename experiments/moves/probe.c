// A loop at 1 kHz that says where its time goes at a live migration. split.py runs it in the VM.
//
//   probe plain|axis|watched PRIORITY
//
// `plain` calls no cotime, and prints each wake-up that is over 4 ms late. `axis` fires on TAI, and prints
// each such stop, with the CPU time that it and cotime.slice had meanwhile. `watched` adds a thread at
// priority 90, which sees the clock recover even while the axis does not run, but takes some of the vCPU
// itself. Times are in milliseconds of the VM's own running. It prints when it gets SIGTERM.
#include <cotime.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kMostStops = 1000 };

struct usage {
  double own, queued, agent;
};

static struct stop {
  double from, to, synced, tai;
  struct usage used;
} stops[kMostStops];

static cotime_clock* page;
static _Atomic double synced_at, tai_at;
static volatile sig_atomic_t ending;

static double raw_ms(void) {
  struct timespec time = {0, 0};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static void take_priority(int priority) {
  const struct sched_param wanted = {priority};
  if (priority > 0 && pthread_setschedparam(pthread_self(), SCHED_FIFO, &wanted) != 0) abort();
}

static void* watch(void* unused) {
  take_priority(90);
  for (int was_synced = 1, had_tai = 1;; usleep(4000)) {
    cotime_reading now = cotime_now(page), tai;
    const int synced = now.status == COTIME_SYNCED;
    const int has_tai = cotime_to_tai(page, &now, &tai) >= 0 && tai.error_ns <= 1000;
    if (synced && !was_synced) synced_at = raw_ms();
    if (has_tai && !had_tai) tai_at = raw_ms();
    was_synced = synced;
    had_tai = has_tai;
  }
  return unused;
}

static struct usage usage_of(int schedstat, int agent) {
  char text[80] = "", slice[80] = "";
  if (pread(agent, slice, sizeof slice - 1, 0) < 0) abort();
  if (pread(schedstat, text, sizeof text - 1, 0) < 0) abort();
  char* rest;
  const double own = strtoll(text, &rest, 10) / 1e6;
  return (struct usage){own, strtoll(rest, NULL, 10) / 1e6,
                        strtoll(slice + strlen("usage_usec"), NULL, 10) / 1e3};
}

static void end(int number) { ending = number; }

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const int plain = strcmp(argv[1], "plain") == 0;
  const int agent = open("/sys/fs/cgroup/cotime.slice/cpu.stat", O_RDONLY);
  cotime_cycle* cycle = NULL;
  if (!plain && (cotime_open(NULL, &page) < 0 ||
                 cotime_cycle_open_on(page, COTIME_TAI, 1000000, 0, 1000000, 1000, &cycle) < 0))
    return 1;
  pthread_t watcher;
  if (strcmp(argv[1], "watched") == 0) pthread_create(&watcher, NULL, watch, NULL);
  signal(SIGTERM, end);
  mlockall(MCL_CURRENT);
  take_priority(atoi(argv[2]));
  const int schedstat = open("/proc/thread-self/schedstat", O_RDONLY);
  struct usage before = usage_of(schedstat, agent);
  double last = raw_ms();
  int count = 0;
  for (int fired = 0; !ending && count < kMostStops;) {
    cotime_tick tick;
    if (plain) usleep(1000);
    if (!plain && cotime_cycle_wait(cycle, &tick) == COTIME_UNTRUSTED) continue;
    const double now = raw_ms();
    const int stopped = now - last > 5;
    if (stopped || ++fired % 20 == 0) {
      const struct usage after = usage_of(schedstat, agent);
      const struct usage used = {after.own - before.own, after.queued - before.queued,
                                 after.agent - before.agent};
      if (stopped) stops[count++] = (struct stop){last, now, synced_at, tai_at, used};
      before = after;
    }
    last = now;
  }
  for (const struct stop* s = stops; s < stops + count; ++s) {
    printf(
        "{\"ago\":%.0f,\"stop\":%.0f,\"synced\":%.0f,\"tai\":%.0f,\"own\":%.0f,\"queued\":%.0f,\"agent\":%."
        "0f}\n",
        last - s->from, s->to - s->from, s->synced > s->from ? s->synced - s->from : -1,
        s->tai > s->from ? s->tai - s->from : -1, s->used.own, s->used.queued, s->used.agent);
  }
  return 0;
}
