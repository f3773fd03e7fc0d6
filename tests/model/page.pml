/* The clock page: Writer's publish, settle and check against Reader::try_read, of which Reader::now is a case.
 *
 * Time passes between any two steps, so the writer stalls anywhere. It may also be killed anywhere and start
 * again. The host marks the guest, in two steps while it runs, and the counter may then jump either way. A
 * model runs at 1 or 3 times the reference, so the clock may be ahead of the marker's date.
 * Checked: no reading is below one that had been returned before it began. Readers of different handles share
 * nothing, so one reader stands for all of them, with a new handle for each read. THREADS makes two share one.
 *
 * Options that plant a fault:
 *   NAIVE          two copies, and no settling
 *   LATE_OUTWAITED a handle's note that it has waited is loaded after the counter
 *   UNDATED        after a marker, readers go on with the counter
 *   NO_REACH       they stand at the marker's date itself
 *   DATE_FIRST     the host reads its time before it raises the marker
 *   LATE_DATE      with GIVE_UP, the host gives out a date that readers have stopped waiting for
 *   NO_WITNESS     an entry stands alone once it is settled, though that store may come after a marker
 *   NEW_ONLY       a reader of an unsettled entry stands by that entry alone
 *   NO_LAST_STAIR  the first model after a marker starts from the host's time as the writer saw it
 *   NARROW_WAIT    a reader of an unsettled entry waits out only a narrow gap
 *   NO_TIE         a clock that runs on after a marker cannot place the next marker's date
 * RUN_ON adds rounds without an exchange, after which the clock runs on the counter, and still follows the host.
 * GIVE_UP lets the host be held up for so long that readers stop waiting for the date.
 * handover.pml has the change from one page to another, and dates.pml has markers with no date.
 * Not modelled: weak memory ordering, the ring of entries wrapping round, error bounds, and the dropping of a
 * late flip. That only takes schedules away, and order must hold without it. */

#ifndef MARKS
#define MARKS 0
#endif
#ifndef DEATHS
#define DEATHS 0
#endif
#ifndef ROUNDS
#define ROUNDS 1
#endif
#ifndef TICKS
#define TICKS 3
#endif
#ifndef READS
#define READS 2
#endif
#ifndef STAIRS
#define STAIRS 0
#endif
#define ENTRIES (2 + ROUNDS + MARKS)
#define START 8

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HELD(g, t) (base[g] + ((t) > anchor[g] -> rate[g] * ((t) - anchor[g]) : 0))
#define GENERATION(h) ((h) / 2)
#define SETTLED(h) ((h) % 2 == 0)

byte truth;
byte counter = START;
byte marker, date, host;
bit marking, late;
byte head;
/* A rate of 0 is a clock that follows the host. `tie` is the reference's time at `anchor`. */
byte anchor[ENTRIES], base[ENTRIES], rate[ENTRIES], accounted[ENTRIES], tie[ENTRIES];
bit free[ENTRIES]; /* It runs, and follows the host. */
/* 0 if none is needed, NONE_YET, or 1 more than the marker then. */
#define NONE_YET 255
byte witness[ENTRIES];
byte outwaited; /* All that a handle remembers. */
byte life;      /* Which writer is alive. */
byte rounds;
byte highest_returned; /* For the check only. */

/* judge(): entry g, seen with counter c, marker m, date d and the host's time v. */
#ifdef UNDATED
#define MARKED(g) HELD(g, c)
#else
#ifdef NO_REACH
#define MARKED(g) MAX(MAX(base[g], d), v)
#else
#ifdef NO_TIE
#define MARKED(g) MAX(MAX(HELD(g, (free[g] -> c : anchor[g] + d - tie[g])), d), v)
#else
#define MARKED(g) MAX(MAX(HELD(g, anchor[g] + d - tie[g]), d), v)
#endif
#endif
#endif
#define JUDGE(g) (m != accounted[g] -> MARKED(g) : MAX(HELD(g, c), (rate[g] == 0 || free[g] -> v : 0)))
#ifdef NEW_ONLY
#define LEANS(g, h) false
#else
#ifdef NO_WITNESS
#define LEANS(g, h) (g == GENERATION(h) && !SETTLED(h))
#else
#define LEANS(g, h) (witness[g] != 0 && witness[g] != accounted[g] + 1)
#endif
#endif

/* judge_at(), into `most`. It belongs in a d_step. */
inline verdict(h) {
  g = GENERATION(h);
  most = JUDGE(g);
  do
  :: m != accounted[GENERATION(h)] && LEANS(g, h) -> g--; most = MAX(most, JUDGE(g))
  :: else -> break
  od;
  g = 0
}

/* Pair::look(), whose retries come to a wait for the date. */
inline look(gives_up) {
#if STAIRS
  v = host;
#endif
  c = counter;
  atomic { !marking || (gives_up && late) -> m = marker - marking; d = date }
}
#define FORGET_VIEW c = 0; m = 0; d = 0; v = 0

/* The guest can be paused between the last look at the marker and the store. */
#define COMMIT(word) \
  d_step { then = (marker == m -> (word) : head); FORGET_VIEW; g = 0 }; \
  d_step { head = then; then = 0 }
#define BEAR_WITNESS witness[GENERATION(head)] = marker + 1
#define WRITE_SPARE(value, new_rate) \
  g = GENERATION(head) + 1; \
  base[g] = value; anchor[g] = c; rate[g] = new_rate; accounted[g] = m; tie[g] = then; free[g] = 0; \
  witness[g] = NONE_YET; most = 0

inline write() {
  byte g, c, m, d, v, then, most;
  do
  :: !SETTLED(head) && marker == accounted[GENERATION(head)] ->
    look(false);
    if
    :: m == accounted[GENERATION(head)] ->
      most = JUDGE(GENERATION(head) - 1);
      atomic { HELD(GENERATION(head), counter) >= most || marker != m -> most = 0 };
      BEAR_WITNESS;
      COMMIT(2 * GENERATION(head))
    :: else -> d_step { FORGET_VIEW }
    fi
  :: marker != accounted[GENERATION(head)] ->
    look(false);
    d_step { verdict(head); WRITE_SPARE(most, 0) };
    atomic {
      if
      :: marker == m -> FORGET_VIEW
      :: else -> FORGET_VIEW; g = 0
      fi
    };
    if
    :: g != 0 -> d_step { head = 2 * g; g = 0 }; BEAR_WITNESS
    :: else
    fi
#ifdef RUN_ON
  :: atomic { rounds < ROUNDS && SETTLED(head) && rate[GENERATION(head)] == 0 -> rounds++ };
    look(false);
    if
    :: m == accounted[GENERATION(head)] ->
      d_step { then = MAX(d, v); most = JUDGE(GENERATION(head)); WRITE_SPARE(most, 1); free[g] = 1 };
      COMMIT(2 * g + 1)
    :: else -> d_step { FORGET_VIEW }
    fi
#endif
  :: atomic { rounds < ROUNDS && SETTLED(head) -> rounds++; v = host };
    /* The exchanges, which tell the reference's time at a value of the counter. */
    d_step { c = counter; then = truth };
    atomic { !marking -> m = marker; d = date };
    if
    :: m == accounted[GENERATION(head)] ->
      atomic {
#ifdef NO_LAST_STAIR
        most = JUDGE(GENERATION(head));
#else
        most = MAX(JUDGE(GENERATION(head)), then);
#endif
        if
        :: WRITE_SPARE(most, 1)
        :: WRITE_SPARE(most, 3)
        fi
      }
#ifdef NAIVE
      COMMIT(2 * g)
#else
      COMMIT(2 * g + 1)
#endif
    :: else -> d_step { FORGET_VIEW; then = 0 }
    fi
  od
}

proctype FirstWriter() provided (life == 0) { write() }
proctype SecondWriter() provided (life == 1) { write() }

/* Locals are zeroed once they are spent, which keeps the search small. */
proctype Reader(byte reads) {
  byte least, h, g, c, m, d, v, most;
  bit waited;
  do
  :: atomic { reads > 0 -> reads--; least = highest_returned; h = head };
try:
#ifndef LATE_OUTWAITED
    waited = outwaited == h;
#endif
    look(true);
#ifdef LATE_OUTWAITED
    waited = outwaited == h;
#endif
    atomic {
      if
      :: head != h -> h = head; waited = 0; FORGET_VIEW; goto try
      :: else
      fi
    };
    if
    :: !SETTLED(h) && !waited && m == accounted[GENERATION(h)] ->
      d_step {
        most = JUDGE(GENERATION(h) - 1);
#ifdef NO_LAST_STAIR
        /* Without that stair, the gap is wider than a reader waits for. */
        most = (rate[GENERATION(h) - 1] == 0 -> 0 : most);
#endif
#ifdef NARROW_WAIT
        most = (most > HELD(GENERATION(h), c) + 1 -> HELD(GENERATION(h), c) + 1 : most);
#endif
        FORGET_VIEW
      };
      /* A counter that has jumped ends the wait too. */
      atomic { HELD(GENERATION(h), counter) >= most || marker != accounted[GENERATION(h)] -> most = 0 };
      outwaited = h;
      h = head;
      goto try
    :: else ->
      d_step {
        verdict(h);
        assert(most >= least);
        highest_returned = MAX(highest_returned, most);
#ifndef THREADS
        outwaited = 0;
#endif
        least = 0; most = 0; h = 0; waited = 0; FORGET_VIEW
      }
    fi
  od
}

proctype Host() {
  byte read;
  do
  :: atomic { marker < MARKS -> marker++; date = truth;
       if
       :: counter = counter - 2
       :: counter = counter + 2
       fi
     }
#ifdef DATE_FIRST
  :: atomic { marker < MARKS -> read = truth };
    d_step { marker++; date = read; read = 0 }
#else
  :: atomic { marker < MARKS -> marker++; marking = 1 };
again:
    read = truth;
    atomic {
#ifndef LATE_DATE
      /* Readers wait anew for the marker that takes its place. */
      if
      :: late -> late = 0; read = 0; goto again
      :: else
      fi;
#endif
      date = read; marking = 0; late = 0; read = 0
    }
#endif
  od
}

init {
  atomic {
    anchor[0] = START;
    if
    :: rate[0] = 1
    :: rate[0] = 3
    fi;
    run FirstWriter();
#if DEATHS > 0
    run SecondWriter();
#endif
    run Reader(READS);
#ifdef THREADS
    run Reader(1);
#endif
    run Host()
  };
  do
  :: d_step { truth < TICKS -> truth++; counter++ }
  :: d_step { STAIRS && host < truth -> host = truth }
#ifdef GIVE_UP
  :: d_step { marking -> late = 1 }
#endif
  :: d_step { life < DEATHS -> life++ }
  od
}
