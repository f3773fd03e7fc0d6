/* libcotime: a guest's clock, with a proved bound on its error.
 *
 * An open handle keeps working when the agent or the host daemon restarts. A read that returns SYNCED needs
 * neither of them to run. It makes no system call, but to look for lost files once both are silent. In a
 * sandbox, cotime_open waits for the agent for 1 s at most. So does a read that finds its files lost, for
 * 2 ms at most. No other read waits for it. Every call but cotime_close may be made by many threads at once
 * on one handle. */
#ifndef COTIME_H
#define COTIME_H

#include <errno.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct cotime_clock cotime_clock;

enum { COTIME_UNSYNCED = 0, COTIME_HOLDOVER = 1, COTIME_SYNCED = 2 };
#define COTIME_UNBOUNDED INT64_MAX

typedef struct {
  int64_t time_ns;      /* On the host's reference timescale; 0 while UNSYNCED. */
  int64_t error_ns;     /* |time_ns - reference| is at most this; may be COTIME_UNBOUNDED. */
  int32_t status;       /* UNSYNCED only until the guest's first sync after it boots. */
  uint32_t disruptions; /* Rises when the counter froze or jumped, the reference failed or a file was lost. */
  uint64_t epoch;       /* Names one run of the clock; times compare only within one. */
} cotime_reading;

/* Returns 0 or a negative errno. A null path means $COTIME_CLOCK, else /run/cotime/clock.
 * -ENOENT: no agent has run. -EINVAL: not a clock page. -EPROTO: a page of another layout version.
 * -ESTALE: a page from an earlier boot. -ENODEV: the guest's region or vmclock device is hidden or closed to
 * this user, and no agent is running to lend it. -EAGAIN: the limit on locked memory is reached.
 * The first call installs a SIGBUS handler for the library's own files, which passes on any other fault. */
int cotime_open(const char* path, cotime_clock** clock);
void cotime_close(cotime_clock* clock);

/* As cotime_open, but the handle is an observer even if its user could be a member. Its reads do not write
 * the word that members write at every read, so threads with one each do not slow each other. */
int cotime_open_observer(const char* path, cotime_clock** clock);

/* What a negative result of any of these calls means, in a few words. */
const char* cotime_strerror(int result);

/* Never earlier than this handle's last reading, or for a member than one that any member of this guest took
 * before, in the same epoch. SYNCED readings are in order whoever takes them. */
cotime_reading cotime_now(cotime_clock* clock);

/* 1 if this handle raises the guest's ceiling, and so keeps order with every other member through any marked
 * jump; 0 for an observer. A member is root, the agent's user, or in the group that the agent admits. */
int cotime_is_member(cotime_clock* clock);

/* ON_TIME: the clock reads between the deadline and tolerance_ns after it. LATE: it reads later.
 * UNTRUSTED outranks both, and returns early: error_ns passed max_error_ns, a disruption or a new epoch came,
 * or the clock is unset or held after a pause. -EINTR on a signal, and -EINVAL for a negative limit. After
 * anything but ON_TIME, re-arm from a fresh reading. `woke` may be null. */
enum { COTIME_ON_TIME = 0, COTIME_LATE = 1, COTIME_UNTRUSTED = 2 };
int cotime_wait_until(cotime_clock* clock, int64_t deadline_ns, int64_t tolerance_ns, int64_t max_error_ns,
                      cotime_reading* woke);

/* Code that has slept is cold, and getting back to it takes microseconds. So a call of cotime_wait_until is
 * compiled as the loop below, which spins in the caller's own function. Nothing else should use these. */
typedef struct {
  int64_t deadline_ns;
  int64_t tolerance_ns;
  int64_t max_error_ns;
  uint64_t opaque[4]; /* Zero at first. */
} cotime_wait;

/* Judges `reading`, and sleeps if there is time. Returns COTIME_WAITING to ask for a fresh one. */
enum { COTIME_WAITING = 3 };
int cotime_wait_step(cotime_clock* clock, cotime_wait* wait, cotime_reading* reading);

static __inline__ __attribute__((always_inline)) int cotime_wait_here(cotime_clock* clock,
                                                                      int64_t deadline_ns,
                                                                      int64_t tolerance_ns,
                                                                      int64_t max_error_ns,
                                                                      cotime_reading* woke) {
  cotime_wait wait = {deadline_ns, tolerance_ns, max_error_ns, {0, 0, 0, 0}};
  cotime_reading reading = {0, COTIME_UNBOUNDED, COTIME_UNSYNCED, 0, 0};
  int result = !clock || tolerance_ns < 0 || max_error_ns < 0 ? -EINVAL : COTIME_WAITING;
  while (result == COTIME_WAITING) {
    reading = cotime_now(clock);
    result = cotime_wait_step(clock, &wait, &reading);
  }
  if (woke) *woke = reading;
  return result;
}
#define cotime_wait_until(...) cotime_wait_here(__VA_ARGS__)

/* For a language whose runtime takes signals on any thread, and tells of them through a descriptor. While
 * `fd` can be read, the calling thread's waits end with -EINTR where they would sleep. -1 undoes it. */
void cotime_interrupt_on(int fd);

/* A periodic schedule. Its ticks fall where the clock's time, modulo period_ns, is phase_ns, so guests agree
 * unaided. -EINVAL unless 0 <= phase_ns < period_ns <= 366 days, and neither limit is negative. Close it when
 * no thread waits on it, and before its clock. */
typedef struct cotime_cycle cotime_cycle;
typedef struct {
  int64_t deadline_ns; /* Rises within an epoch. 0 if UNTRUSTED and the clock has no next tick to use up. */
  uint64_t missed;     /* Ticks since the last one given out that nobody got; 0 for the first of an epoch. */
  cotime_reading woke;
} cotime_tick;
int cotime_cycle_open(cotime_clock* clock, int64_t period_ns, int64_t phase_ns, int64_t tolerance_ns,
                      int64_t max_error_ns, cotime_cycle** cycle);
void cotime_cycle_close(cotime_cycle* cycle);

/* A cycle whose ticks fall on the host's UTC or TAI, so that guests of different hosts agree. deadline_ns is
 * on that timescale, and max_error_ns includes the translation's error; `woke` stays a reading of the
 * reference. While the daemon is away, the cycle keeps to the line that the host's clock was on, with a bound
 * that grows by the host's steering_limit_ppm. A step or a broken limit, once seen, is a disruption, and so
 * is a leap second in UTC. Deadlines then start afresh, as in a new epoch. With no translation it is
 * UNTRUSTED. */
enum { COTIME_REFERENCE = 0, COTIME_UTC = 1, COTIME_TAI = 2 };
int cotime_cycle_open_on(cotime_clock* clock, int timescale, int64_t period_ns, int64_t phase_ns,
                         int64_t tolerance_ns, int64_t max_error_ns, cotime_cycle** cycle);

/* A cycle of exactly `hz` ticks in each second of the timescale, for rates such as 4800 that have no period
 * in whole nanoseconds. Tick k of a second falls floor(k * 1e9 / hz) + phase_ns into it. -EINVAL unless
 * 1 <= hz <= 1e9 and 0 <= phase_ns < 1e9 / hz. */
int cotime_cycle_open_hz(cotime_clock* clock, int timescale, int64_t hz, int64_t phase_ns,
                         int64_t tolerance_ns, int64_t max_error_ns, cotime_cycle** cycle);

/* The present on the cycle's timescale, with the bound and the disruptions that its waits go by. */
cotime_reading cotime_cycle_now(cotime_cycle* cycle);

/* On the cycle's timescale: up to when, with no more help from the agent or the daemon, the bound stays
 * within max_error_ns, the clock stays SYNCED and no leap second disrupts it. 0 if that is not so now. */
int64_t cotime_cycle_trusted_until(cotime_cycle* cycle);

/* ON_TIME, LATE or UNTRUSTED, as for cotime_wait_until, or a negative errno. A disruption since the last tick
 * is UNTRUSTED too. While the clock cannot be trusted it still returns once a period, paced by the counter,
 * so that a loop can stop its axis. A caller that is behind gets the newest tick that is due, and never a
 * burst.
 *
 * Several threads may wait on one cycle, each on its own CPU. A tick goes to the first that gets there: at
 * most once, in order, and never while another is held. A thread holds its tick until it waits again, calls
 * cotime_cycle_done, or ends. `tick` may be null. */
int cotime_cycle_wait(cotime_cycle* cycle, cotime_tick* tick);
void cotime_cycle_done(cotime_cycle* cycle); /* Does nothing if this thread holds no tick. */

/* The same wait for a second thread, at less CPU. It hardly spins, and takes only a tick that is 10 us
 * overdue. */
int cotime_cycle_back_up(cotime_cycle* cycle, cotime_tick* tick);

/* For a caller that may have been held up since its wait: judges the tick that it holds again, by a fresh
 * reading, which goes into `woke`. UNTRUSTED if it was so before, or if this thread does not hold that tick.
 */
int cotime_cycle_recheck(cotime_cycle* cycle, cotime_tick* tick);

/* For event loops: a descriptor that is readable from shortly before each tick, or a negative errno. Then
 * call cotime_cycle_wait, which spins for the rest and sets it again. Neither read it nor close it. The first
 * call starts the schedule. */
int cotime_cycle_fd(cotime_cycle* cycle);

/* cotime_cycle_wait too is compiled as a loop in the caller's function. Nothing else should use these. */
typedef struct {
  uint64_t backup;
  uint64_t opaque[4]; /* Zero at first. */
} cotime_cycle_turn;
int cotime_cycle_step(cotime_cycle* cycle, cotime_cycle_turn* turn, cotime_tick* tick);

static __inline__ __attribute__((always_inline)) int cotime_cycle_here(cotime_cycle* cycle, uint64_t backup,
                                                                       cotime_tick* tick) {
  cotime_cycle_turn turn = {backup, {0, 0, 0, 0}};
  cotime_tick given = {0, 0, {0, COTIME_UNBOUNDED, COTIME_UNSYNCED, 0, 0}};
  int result = cycle ? COTIME_WAITING : -EINVAL;
  while (result == COTIME_WAITING) result = cotime_cycle_step(cycle, &turn, &given);
  if (tick) *tick = given;
  return result;
}
#define cotime_cycle_wait(cycle, tick) cotime_cycle_here(cycle, 0, tick)

/* The clock's time up to which it stays SYNCED with no more help from the agent or the daemon; 0 if it is not
 * SYNCED. Only a disruption or a broken assumption can make that time earlier. */
int64_t cotime_synced_until(cotime_clock* clock);

/* For event loops: a descriptor for poll or epoll. It is a timer, so it works with the agent dead. It is
 * readable at first, then notice_ns before SYNCED would end, when it does end, and every interval_ns, which
 * is how soon a disruption is seen. A watch is for one thread at a time, and is closed before its clock. */
typedef struct cotime_watch cotime_watch;
int cotime_watch_open(cotime_clock* clock, int64_t notice_ns, int64_t interval_ns, cotime_watch** watch);
void cotime_watch_close(cotime_watch* watch);
int cotime_watch_fd(const cotime_watch* watch);

/* Says how things stand, and sets the timer again; there is no need to read the descriptor.
 * STEADY: SYNCED for more than notice_ns. ENDING: for less, unless help comes. DISRUPTED: there has been a
 * disruption or a new epoch since the last check. Or a negative errno. Either pointer may be null. */
enum {
  COTIME_WATCH_STEADY = 0,
  COTIME_WATCH_ENDING = 1,
  COTIME_WATCH_NOT_SYNCED = 2,
  COTIME_WATCH_DISRUPTED = 3
};
int cotime_watch_check(cotime_watch* watch, cotime_reading* reading, int64_t* synced_until_ns);

/* For sensor streams: note the moment now, and turn many stamps into readings later. */
typedef struct {
  uint64_t opaque[4];
} cotime_stamp;

cotime_stamp cotime_stamp_now(cotime_clock* clock);

/* Each reading bounds the moment of its stamp, also across a disruption. A stamp that was taken while the
 * clock could not be trusted, or comes from a stretch that has since been found wrong, or from a page that
 * was lost with no agent, is HOLDOVER and unbounded. */
void cotime_convert(cotime_clock* clock, const cotime_stamp* stamps, size_t count, cotime_reading* readings);

/* Between the clock and one of the guest kernel's: CLOCK_REALTIME, _TAI, _MONOTONIC, _MONOTONIC_RAW or
 * _BOOTTIME. limit_ppm is the caller's word on how far that clock's rate is from the reference's; 0 means the
 * kernel's own limit: 500 ppm for _MONOTONIC_RAW, and 22.6% for the others. -EINVAL for any other clock, or
 * unless 0 <= limit_ppm < 1000000. A bridge is for one thread at a time, and is closed before its clock. */
typedef struct cotime_bridge cotime_bridge;
int cotime_bridge_open(cotime_clock* clock, int kernel_clock, double limit_ppm, cotime_bridge** bridge);
void cotime_bridge_close(cotime_bridge* bridge);

/* Each call pairs the two clocks afresh, as opening does, and the last 1024 pairs are kept. A time that no
 * two sound pairs enclose is only estimated, and is unbounded: a deadline yet to come, or a stamp from
 * between two pairs that had a disruption between them. A step or a broken limit ends the bounds of all
 * earlier times, and of those that come twice. While the clock is UNSYNCED, so are the results. Both return 0
 * or -EINVAL. */
int cotime_from_kernel(cotime_bridge* bridge, const int64_t* kernel_ns, size_t count,
                       cotime_reading* readings);
int cotime_to_kernel(cotime_bridge* bridge, int64_t time_ns, cotime_reading* on_kernel_clock);

/* The same moment in nanoseconds since 1970, as the host's CLOCK_REALTIME or CLOCK_TAI has it. The error
 * grows by the translation's own, and the result is SYNCED only if that leaves 1 us or less, which needs the
 * host's steering_limit_ppm. Unlike the reference, these may step. The result may be `reading` itself.
 * -ENODATA: the reading is UNSYNCED, the host has published nothing, or, for TAI, its TAI offset is unset.
 * -ESTALE: the reading's epoch is not the host's. -ERANGE: the time is beyond the year 2116. */
int cotime_to_utc(cotime_clock* clock, const cotime_reading* reading, cotime_reading* utc);
int cotime_to_tai(cotime_clock* clock, const cotime_reading* reading, cotime_reading* tai);

/* The other way: the reference's time when the host's clock shows this, as a deadline for cotime_wait_until.
 * The error and the status are the translation's alone. A repeated leap second gives the first of the two.
 * Not for a time from the guest's own system clock, however right that seems: use a bridge. */
int cotime_from_utc(cotime_clock* clock, int64_t utc_ns, cotime_reading* reading);
int cotime_from_tai(cotime_clock* clock, int64_t tai_ns, cotime_reading* reading);

/* The same for arrays. One that fails comes out UNSYNCED, the rest are done, and the first failure is
 * returned. */
int cotime_to_utc_many(cotime_clock* clock, const cotime_reading* readings, size_t count,
                       cotime_reading* utc);
int cotime_to_tai_many(cotime_clock* clock, const cotime_reading* readings, size_t count,
                       cotime_reading* tai);
int cotime_from_utc_many(cotime_clock* clock, const int64_t* utc_ns, size_t count, cotime_reading* readings);
int cotime_from_tai_many(cotime_clock* clock, const int64_t* tai_ns, size_t count, cotime_reading* readings);

/* SUSPENDED: the host's clock broke its steering_limit_ppm, and has not kept it for long enough since. */
enum { COTIME_LIMIT_NONE = 0, COTIME_LIMIT_IN_FORCE = 1, COTIME_LIMIT_SUSPENDED = 2 };

enum {
  COTIME_SOURCE_UNKNOWN = 0, /* The host asks nobody, or this guest has had no answer for 4 s. */
  COTIME_SOURCE_FOLLOWING = 1,
  COTIME_SOURCE_LOST = 2,   /* The time daemon follows nothing. */
  COTIME_SOURCE_SILENT = 3, /* It does not answer. */
  COTIME_SOURCE_BAD_REPLY = 4,
  COTIME_SOURCE_UNREACHABLE = 5 /* It does not run, or may not be asked. */
};
enum { COTIME_PROGRAM_NONE = 0, COTIME_PROGRAM_PTP4L = 1, COTIME_PROGRAM_CHRONYD = 2 };

/* What the host's time daemon says that it follows. None of it is proved, and no bound rests on it. */
typedef struct {
  int16_t state;       /* A COTIME_SOURCE_ value. The last three fields are 0 unless it is FOLLOWING. */
  int16_t program;     /* A COTIME_PROGRAM_ value: who was asked. */
  int32_t clock_class; /* The grandmaster's, or chronyd's stratum. */
  uint64_t id;         /* The grandmaster's identity, or chronyd's reference id. */
  int64_t offset_ns;   /* As last measured. Positive if the host was ahead. */
} cotime_source;

/* How the host's system clock stands. A translation is bounded against that clock, not against true UTC. */
typedef struct {
  int32_t synchronized;       /* 1 if the host's time daemon says that it follows a source. */
  int32_t tai_offset_s;       /* TAI - UTC, or 0 if it is unset. */
  int32_t leap;               /* 1 if a second is about to be inserted, -1 if deleted, or 0. */
  int32_t limit;              /* A COTIME_LIMIT_ value. */
  int64_t leap_at_ns;         /* The midnight in UTC that the leap belongs to, or 0. */
  int64_t max_error_ns;       /* From true UTC, as the time daemon states it; else COTIME_UNBOUNDED. */
  int64_t estimated_error_ns; /* Likewise. */
  int64_t age_ns;             /* Since the host last looked; COTIME_UNBOUNDED if the guest cannot tell. */
  double rate_ppm;            /* Of the system clock against the reference. */
  double steering_limit_ppm;
  uint64_t steps;    /* Of the system clock, since the host's boot. */
  uint64_t breaches; /* Of the steering limit, likewise, steps aside. */
  cotime_source source;
  uint64_t utc_dropouts; /* Times that the host's translations left SYNCED, likewise. */
} cotime_standing;

/* Returns 0, or -ENODATA if the host has published nothing. */
int cotime_host_standing(cotime_clock* clock, cotime_standing* standing);

/* The values of IEC 61850's smpSynch. */
enum { COTIME_SMP_SYNCH_NONE = 0, COTIME_SMP_SYNCH_LOCAL = 1, COTIME_SMP_SYNCH_GLOBAL = 2 };

/* How good the host's time is, by the word of its time daemon and its grandmaster. NONE OF IT IS PROVED. */
typedef struct {
  int32_t smp_synch;         /* A COTIME_SMP_SYNCH_ value. */
  int16_t clock_class;       /* The grandmaster's, and never a stratum. 0 if none is known. */
  int16_t clock_accuracy;    /* Its accuracy, in IEEE 1588's code. 0xFE if that is unknown. */
  uint64_t grandmaster;      /* Its identity, or 0. */
  int64_t accuracy_ns;       /* What that code means, or COTIME_UNBOUNDED. */
  int64_t unproved_error_ns; /* An estimate of the host's distance from its source, or COTIME_UNBOUNDED. */
} cotime_quality;

/* own_error_ns bounds the caller's samples against the host's system clock: the error_ns of a translation, or
   the max_error_ns of a cycle on TAI that is on time. limit_ns is the error that their receivers allow.
   smp_synch is LOCAL if own_error_ns + unproved_error_ns is within that limit. It is GLOBAL if the sum is
   within it with accuracy_ns too, and the class is 6 or 7. It makes no more system calls than cotime_now.
   Returns 0, or -EINVAL. If the host has published nothing, all is unknown and smp_synch is NONE. */
int cotime_host_quality(cotime_clock* clock, int64_t own_error_ns, int64_t limit_ns, cotime_quality* quality);

#ifdef __cplusplus
}
#endif

#endif /* COTIME_H */
