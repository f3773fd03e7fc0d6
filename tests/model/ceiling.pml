/* The clock page and its ceiling: the writer's check and publish against the readers' careful path.
 *
 * Time passes between any two steps, so anyone stalls anywhere. The writer may also be killed anywhere and
 * start again. The host marks the guest while it is paused, and the counter then jumps either way. A model runs
 * at 1 or 2 times the reference, and a quantum is two units of time. Every read is by a new handle, so no
 * handle's own mark hides a fault.
 *
 * Checked, against the readings that had been returned before a read began:
 *   a member reads below no member, and nobody stands before the first marker;
 *   a SYNCED reading is below no SYNCED one, whoever took them;
 *   while every marker has had a date, no reading is below a SYNCED one.
 *
 * Options that widen the search:
 *   MEMBERS, OBSERVERS  how many read at once, READS times each
 *   ROUNDS              how many models the writer offers
 *   MARKS, DEATHS, TICKS
 *   UNDATED             a marker may have no date
 *
 * Options that plant a fault, each with the rule of docs/internals/clock-page.md that it breaks:
 *   NO_RAISE        a member returns a reading that the ceiling does not cover       (cover, then return)
 *   NO_HOLD         a member stands without raising the ceiling to where it stands   (the same)
 *   LATE_OFFER      the writer commits an offer that members have got past           (one commit point)
 *   HEAD_COMMITS    readers go by the head alone                                     (the same)
 *   BLIND_RESTART   a restart stores its word, whatever has come since its look      (restart no lower)
 *   LOW_RESTART     a restart begins at the foot of the ceiling's quantum            (the same)
 *   SIGNAL_FIRST    the signal is not loaded again after the counter                 (the order of loads)
 *   NO_SECOND_LOOK  nor are the ceiling and the head                                 (the same)
 *   LATE_STORE      the writer's swap is not dropped when it comes late              (observers)
 *   BARE_DATE       the clock stands at the marker's date, and not a bound above it  (observers)
 *
 * Not modelled: weak memory ordering, the ring of entries and the tag wrapping round, the host's published
 * time, consent, lost files, which files.pml has, and order within a quantum, which latest.pml has. */

#ifndef MEMBERS
#define MEMBERS 1
#endif
#ifndef OBSERVERS
#define OBSERVERS 0
#endif
#ifndef READS
#define READS 2
#endif
#ifndef ROUNDS
#define ROUNDS 1
#endif
#ifndef MARKS
#define MARKS 0
#endif
#ifndef DEATHS
#define DEATHS 0
#endif
#ifndef TICKS
#define TICKS 3
#endif
#define ENTRIES (3 + ROUNDS + 2 * MARKS)
#define START 8
#define LEAD 1  /* An offer begins this far ahead on the counter. */
#define BOUND 1 /* A SYNCED reading is this near to the truth. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TOP(time) ((time) | 1)
#define FOOT(time) ((time) & 254)

/* A word is the top of a quantum, the held bit and a generation. */
#define WORD(time, held, generation) (TOP(time) * 32 + (held) * 16 + (generation))
#define TIME(word) ((word) / 32)
#define HELD(word) ((word) / 16 % 2)
#define TAG(word) ((word) % 16)
#define FLAGS(word) ((word) % 32)

typedef Entry {
  bit whole;
  byte marker;
  byte from, start, rate;               /* The next model, */
  byte last_from, last_start, last_rate /* and the one that holds until it begins. */
}
#define COPY(to, of) \
  to.whole = of.whole; to.marker = of.marker; to.from = of.from; to.start = of.start; to.rate = of.rate; \
  to.last_from = of.last_from; to.last_start = of.last_start; to.last_rate = of.last_rate
#define NEXT_AT(at) (e.start + e.rate * ((at) - e.from))
#define LAST_AT(at) ((at) > e.last_from -> e.last_start + e.last_rate * ((at) - e.last_from) : e.last_start)

byte truth = START, counter = START;
byte marker, date;
byte head;
short ceiling;
Entry entries[ENTRIES];
Entry blank;
byte life; /* Which writer is alive. */
byte rounds;

/* For the checks only. */
byte highest_of_members, highest_synced;
bit had_no_date;

/* Locals are zeroed once they are spent, which keeps the search small. */
#define LOOK_LOCALS Entry e; short word; byte h, g, m, d, c, time; bit held, synced
#define FORGET COPY(e, blank); word = 0; h = 0; g = 0; m = 0; d = 0; c = 0; time = 0; held = 0; synced = 0
#define AGAIN_IF(condition) atomic { if :: condition -> FORGET; goto again :: else fi }

#ifdef BARE_DATE
#define ABOVE_DATE 0
#else
#define ABOVE_DATE BOUND
#endif
#ifdef NO_RAISE
#define RAISES held
#else
#ifdef NO_HOLD
#define RAISES !held
#else
#define RAISES true
#endif
#endif

/* Gives `time` and `held`, under the entry `e` of generation `g`. A member leaves `word` in the ceiling. */
inline look(member) {
  h = head;
  word = ceiling;
  d_step {
#ifdef HEAD_COMMITS
    g = h;
#else
    g = (TAG(word) == h + 1 && entries[h + 1].whole -> h + 1 : h);
#endif
    COPY(e, entries[g])
  };
#if MARKS > 0
  d_step { m = marker; d = date };
#endif
  d_step {
    c = counter;
    time = (c >= e.from -> NEXT_AT(c) : LAST_AT(c));
    held = m != e.marker || HELD(word) || c < e.last_from || time < FOOT(TIME(word));
    synced = OBSERVERS > 0 && !held && time <= truth + BOUND && truth <= time + BOUND;
    time = (held -> TOP(MAX(TIME(word), (m != e.marker && d != 0 -> d + ABOVE_DATE : 0))) : time);
    d = 0
  };
#if MARKS > 0 && !defined(SIGNAL_FIRST)
  AGAIN_IF(marker != m);
#endif
#ifndef NO_SECOND_LOOK
  AGAIN_IF(FLAGS(ceiling) != FLAGS(word));
  AGAIN_IF(head != h);
#endif
  atomic {
    if
    :: member && RAISES && WORD(time, held, TAG(word)) != word ->
      if
      :: ceiling == word -> word = WORD(time, held, TAG(word)); ceiling = word
      :: else -> FORGET; goto again
      fi
    :: else
    fi
  }
}

proctype Reader(bit member) {
  LOOK_LOCALS;
  byte reads, least, least_synced;
  do
  :: atomic {
       reads < READS -> reads++;
       least = (member -> highest_of_members : 0);
       least_synced = highest_synced
     };
again:
     look(member);
     d_step {
       assert(time >= least);
       assert(!held || marker > 0);
       assert(time >= least_synced || (had_no_date && !synced));
       highest_of_members = (member -> MAX(highest_of_members, time) : highest_of_members);
       highest_synced = (synced -> MAX(highest_synced, time) : highest_synced);
       least = 0; least_synced = 0; FORGET
     }
  od
}

#ifdef LOW_RESTART
#define RESTART_AT FOOT(time)
#else
#define RESTART_AT TOP(time)
#endif
#ifdef LATE_OFFER
#define IS_PASSED false
#else
#define IS_PASSED (TIME(word) > e.start)
#endif
/* The look at the counter and the swap are one step, since the kernel abandons them if it interrupts them. */
#if defined(LATE_STORE) || OBSERVERS == 0
#define IS_LATE false
#else
#define IS_LATE (counter >= e.from)
#endif

/* No word ever named a void offer, so the next one takes its number and its slot. */
inline offer() {
  entries[g + 1].whole = 0;
  d_step { COPY(entries[g + 1], e) }
}

/* The writer keeps nothing from one look to the next, so a successor just carries on. */
inline write() {
  LOOK_LOCALS;
again:
  do
  :: marker != entries[head].marker || HELD(ceiling) || TAG(ceiling) != head || rounds < ROUNDS ->
    look(true);
    if
    :: g != h -> d_step { head = g; FORGET } /* The last writer died before this. */
    /* An exchange that refutes the model restarts it too. That model's readings were not truly SYNCED. */
    :: atomic { g == h && (held || (OBSERVERS == 0 && rounds < ROUNDS)) -> rounds = rounds + !held };
      d_step {
        e.marker = m; e.rate = 1; e.last_rate = 1;
        e.from = c; e.last_from = c; e.start = RESTART_AT; e.last_start = e.start;
        m = 0; c = 0; time = 0
      };
      offer();
      atomic {
        if
#ifdef BLIND_RESTART
        :: true -> ceiling = WORD(e.start, 0, g + 1)
#else
        :: ceiling == word -> ceiling = WORD(e.start, 0, g + 1)
        :: else -> FORGET; goto again
#endif
        fi
      };
      d_step { head = g + 1; FORGET }
    :: atomic { g == h && !held && rounds < ROUNDS && c >= e.from ->
        rounds++;
        e.last_from = e.from; e.last_start = e.start; e.last_rate = e.rate;
        e.from = c + LEAD; e.start = LAST_AT(e.from); e.rate = 3 - e.rate;
        m = 0; c = 0; time = 0
      };
      offer();
swap:
      atomic {
        if
        :: HELD(word) || IS_PASSED || IS_LATE -> FORGET; goto again
        :: else
        fi;
        if
        :: ceiling == word -> ceiling = WORD(TIME(word), 0, g + 1)
        :: else -> word = ceiling; goto swap
        fi
      };
      d_step { head = g + 1; FORGET }
    :: atomic { g == h && !held && (rounds == ROUNDS || c < e.from) -> FORGET }
    fi
  od
}

proctype FirstWriter() provided (life == 0) { write() }
proctype SecondWriter() provided (life == 1) { write() }

init {
  byte started;
  atomic {
    if
    :: entries[0].rate = 1
    :: entries[0].rate = 2
    fi;
    /* At either end of a quantum. */
    if
    :: entries[0].start = START - 1
    :: entries[0].start = START
    fi;
    entries[0].whole = 1; entries[0].from = START; entries[0].last_from = START;
    entries[0].last_start = entries[0].start; entries[0].last_rate = entries[0].rate;
    ceiling = WORD(entries[0].start, 0, 0);
    run FirstWriter();
#if DEATHS > 0
    run SecondWriter();
#endif
    do
    :: started < MEMBERS + OBSERVERS -> run Reader(started < MEMBERS); started++
    :: else -> break
    od
  };
  do
  :: d_step { truth < START + TICKS -> truth++; counter++ }
  :: d_step { life < DEATHS -> life++ }
  :: atomic { marker < MARKS -> marker++;
       if
       :: date = truth
#ifdef UNDATED
       :: date = 0; had_no_date = 1
#endif
       fi;
       if
       :: counter = counter - 2
       :: counter = counter + 3
       fi
     }
  od
}
