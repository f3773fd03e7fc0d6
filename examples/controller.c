/* A whole controller in one thread: it takes 50,000 datagrams a second, dates each by the kernel's timestamp,
 * and fires at 1 kHz from an epoll loop. A second thread stands in for the sensor, on the loopback interface.
 *
 * It runs until SIGINT or SIGTERM. After each 1,000 ticks it prints how many were on time, how many datagrams
 * came, and how many of those are SYNCED. Then come their widest bound, and the least time that any took to
 * arrive, in ns. */
#define _GNU_SOURCE /* NOLINT(bugprone-reserved-identifier,readability-identifier-naming): for recvmmsg. */
#include <cotime.h>
#include <inttypes.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <time.h>

enum { kPeriodNs = 1000000, kToleranceNs = 50000, kMaxErrorNs = 1000, kSampleNs = 20000, kBatch = 128 };
/* Our word that the guest's system clock runs within this of the reference's rate. */
enum { kLimitPpm = 100 };

typedef struct {
  int ticks, on_time, datagrams, synced;
  int64_t widest_ns, quickest_ns;
} Tally;

static cotime_clock* guest_clock;
static int sensor_socket;

static int must(int result, const char* call) {
  if (result >= 0) return result;
  if (strncmp(call, "cotime", 6) == 0) errno = -result;
  perror(call);
  _Exit(3);
}
#define MUST(call) must(call, #call)

/* Each datagram holds the time at which it was sent. */
static void* sense(void* unused) {
  enum { kAtOnce = 10 };
  cotime_cycle* cycle = NULL;
  MUST(cotime_cycle_open(guest_clock, (int64_t)kAtOnce * kSampleNs, 0, 0, COTIME_UNBOUNDED, &cycle));
  while (cotime_cycle_back_up(cycle, NULL) >= 0) {
    for (int i = 0; i < kAtOnce; ++i) {
      const int64_t sent_ns = cotime_now(guest_clock).time_ns;
      MUST((int)send(sensor_socket, &sent_ns, sizeof sent_ns, 0));
    }
  }
  return unused;
}

static int connect_sensor(void) {
  const int receiver = MUST(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  MUST(setsockopt(receiver, SOL_SOCKET, SO_TIMESTAMPNS, &(int){1}, sizeof(int)));
  MUST(bind(receiver, (struct sockaddr*)&address, sizeof address));
  MUST(getsockname(receiver, (struct sockaddr*)&address, &(socklen_t){sizeof address}));
  sensor_socket = MUST(socket(AF_INET, SOCK_DGRAM, 0));
  MUST(connect(sensor_socket, (struct sockaddr*)&address, sizeof address));
  return receiver;
}

/* The kernel has stamped them as they came, so they can wait for the next tick and lose nothing. */
static void take_samples(int receiver, cotime_bridge* bridge, Tally* tally) {
  static struct mmsghdr messages[kBatch];
  static struct iovec parts[kBatch];
  static _Alignas(struct cmsghdr) char controls[kBatch][CMSG_SPACE(sizeof(struct timespec))];
  static int64_t sent_ns[kBatch];
  static int64_t stamps_ns[kBatch];
  static cotime_reading arrivals[kBatch];
  for (int i = 0; i < kBatch; ++i) {
    parts[i] = (struct iovec){&sent_ns[i], sizeof sent_ns[i]};
    messages[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i],
                                          .msg_iovlen = 1,
                                          .msg_control = controls[i],
                                          .msg_controllen = sizeof controls[i]};
  }
  const int received = recvmmsg(receiver, messages, kBatch, 0, NULL);
  const int count = received < 0 && errno == EAGAIN ? 0 : MUST(received);
  for (int i = 0; i < count; ++i) {
    const struct timespec* stamp = (const struct timespec*)CMSG_DATA((struct cmsghdr*)controls[i]);
    stamps_ns[i] = stamp->tv_sec * INT64_C(1000000000) + stamp->tv_nsec;
  }
  MUST(cotime_from_kernel(bridge, stamps_ns, (size_t)count, arrivals));

  tally->datagrams += count;
  for (int i = 0; i < count; ++i) {
    if (arrivals[i].status != COTIME_SYNCED) continue;
    /* A real controller would use the sample here. */
    const int64_t transit_ns = arrivals[i].time_ns - sent_ns[i];
    if (tally->synced++ == 0 || transit_ns < tally->quickest_ns) tally->quickest_ns = transit_ns;
    if (arrivals[i].error_ns > tally->widest_ns) tally->widest_ns = arrivals[i].error_ns;
  }
}

int main(void) {
  sigset_t stops;
  sigemptyset(&stops);
  sigaddset(&stops, SIGINT);
  sigaddset(&stops, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stops, NULL);
  const int stop = MUST(signalfd(-1, &stops, 0));

  cotime_bridge* bridge = NULL;
  cotime_cycle* cycle = NULL;
  MUST(cotime_open(NULL, &guest_clock));
  MUST(cotime_bridge_open(guest_clock, CLOCK_REALTIME, kLimitPpm, &bridge)); /* Before the first datagram. */
  MUST(cotime_cycle_open(guest_clock, kPeriodNs, 0, kToleranceNs, kMaxErrorNs, &cycle));
  const int receiver = connect_sensor();
  pthread_t sensor = 0;
  errno = pthread_create(&sensor, NULL, sense, NULL);
  must(-errno, "pthread_create");

  const int loop = MUST(epoll_create1(0));
  const int bell = MUST(cotime_cycle_fd(cycle));
  MUST(epoll_ctl(loop, EPOLL_CTL_ADD, stop, &((struct epoll_event){EPOLLIN, {.fd = stop}})));
  MUST(epoll_ctl(loop, EPOLL_CTL_ADD, bell, &((struct epoll_event){EPOLLIN, {.fd = bell}})));
  for (Tally tally = {0};;) {
    struct epoll_event event;
    if (epoll_wait(loop, &event, 1, -1) != 1) continue;
    if (event.data.fd == stop) return 0;
    /* A real actuator would fire here. */
    if (cotime_cycle_wait(cycle, NULL) == COTIME_ON_TIME) ++tally.on_time;
    take_samples(receiver, bridge, &tally);
    if (++tally.ticks < 1000) continue;
    printf("%d %d %d %" PRId64 " %" PRId64 "\n", tally.on_time, tally.datagrams, tally.synced,
           tally.widest_ns, tally.quickest_ns);
    MUST(fflush(stdout));
    tally = (Tally){0};
  }
}
