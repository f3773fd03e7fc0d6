/* The clock page: Writer::publish, hold and settle against Reader::try_read, of which Reader::now is a case.
 *
 * Time passes between any two steps, so the writer stalls anywhere. It may also be killed anywhere and start
 * again, and the counter may jump back once, with a marker. Checked: no reading is below one that had been
 * returned before it began, and no reader ever blocks.
 *
 * Options that plant a fault: NAIVE (two copies, no settling), NO_MARKS, NO_OFFERS, LATE_CLEARED.
 * Not modelled: weak memory ordering, the ring of entries wrapping round, error bounds, and the dropping of a
 * late flip. That only takes schedules away, and order must hold without it. */

#ifndef JUMPS
#define JUMPS 0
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
#define LONGEST_WAIT 2
#define ENTRIES (1 + 2 * (ROUNDS + JUMPS) + DEATHS)

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HELD(g, t) (base[g] + ((t) > anchor[g] -> rate[g] * ((t) - anchor[g]) : 0))
#define GENERATION(h) ((h) / 2)
#define SETTLED(h) ((h) % 2 == 0)

byte counter;
byte marker;
byte head;
byte anchor[ENTRIES], base[ENTRIES], rate[ENTRIES], accounted[ENTRIES];
bit rebased[ENTRIES];
byte offered[2], given[2];
byte cleared; /* The two readers are threads of one handle. */
byte life;    /* Which writer is alive. */
byte rounds;
byte highest_returned; /* For the check only. */

#define WRITE_SPARE(from, value, new_rate, markers, is_rebased) \
  d_step { \
    g = GENERATION(head) + 1; \
    anchor[g] = from; base[g] = value; rate[g] = new_rate; accounted[g] = markers; rebased[g] = is_rebased \
  }

inline settle() {
  d_step { g = GENERATION(head); now = counter; most = HELD(g - 1, now) }
#ifndef NO_MARKS
  if
  :: rebased[g] || most > HELD(g, now) + LONGEST_WAIT ->
#ifdef NO_OFFERS
    seen = given[0];
    seen = MAX(seen, given[1]);
#else
    seen = MAX(offered[0], given[0]);
    seen = MAX(seen, MAX(offered[1], given[1]));
#endif
    d_step { most = (rebased[g] || seen < most -> seen : most); seen = 0 }
  :: else
  fi;
#endif
  now = counter; /* Waiting is just a later read. */
  if
  :: HELD(g, now) >= most -> head = 2 * g
  :: else ->
    WRITE_SPARE(MAX(now, anchor[g - 1]), most, rate[g - 1], accounted[g - 1], rebased[g - 1]);
    head = 2 * g
  fi;
  d_step { now = 0; most = 0 }
}

inline write() {
  byte g, now, most, seen, next_rate;
  if
  :: !SETTLED(head) -> settle()
  :: else
  fi;
  do
  :: atomic { marker != accounted[GENERATION(head)] -> seen = marker };
    now = counter;
    WRITE_SPARE(now, HELD(g - 1, now), 1, seen, 1);
    head = 2 * g + 1;
    settle()
  :: atomic { rounds < ROUNDS -> rounds++; now = counter };
    atomic {
      if
      :: next_rate = 1
      :: next_rate = 3
      fi;
      WRITE_SPARE(MAX(now, anchor[g - 1]), HELD(g - 1, now), next_rate, accounted[g - 1], 0);
      next_rate = 0
    }
#ifdef NAIVE
    head = 2 * g
#else
    head = 2 * g + 1;
    settle()
#endif
  od
}

proctype FirstWriter() provided (life == 0) { write() }
proctype SecondWriter() provided (life == 1) { write() }

#define STATE (1 + h + 2 * ENTRIES * (m + 2 * disrupted))
/* Locals are zeroed once they are spent, which keeps the search small. */
#define TRY_AGAIN_IF(changed) \
  if \
  :: changed -> h = 0; own = 0; was_cleared = 0; t = 0; m = 0; value = 0; most_offered = 0; most_given = 0; \
     disrupted = 0; goto again \
  :: else \
  fi

proctype Reader(byte me, reads) {
  byte floor, h, own, was_cleared, t, m, value, most_offered, most_given;
  bit disrupted;
#define G GENERATION(h)
next:
  atomic { if :: reads == 0 -> goto done :: else -> floor = highest_returned fi }
again:
  atomic { h = head; own = given[me]; was_cleared = cleared }
  t = counter;
  atomic {
    TRY_AGAIN_IF(head != h);
    m = marker;
    value = HELD(G, t);
    disrupted = m != accounted[G] || t < anchor[G] || (SETTLED(h) && value < own);
#ifdef LATE_CLEARED
    was_cleared = cleared;
#endif
    if
    :: value < own || ((disrupted || !SETTLED(h)) && (was_cleared != STATE || t < anchor[G])) -> was_cleared = 0
    :: else -> own = 0; t = 0; was_cleared = 0; disrupted = 0; goto offer
    fi
  }
  if
  :: atomic {
      !disrupted && !rebased[G] && HELD(G - 1, t) <= value + LONGEST_WAIT && HELD(G - 1, t) >= own &&
      HELD(G, counter) >= HELD(G - 1, t) -> value = 0
    }
    atomic { cleared = STATE; TRY_AGAIN_IF(true) }
#ifdef NO_MARKS
  :: skip
#else
  :: d_step { most_given = MAX(own, given[1 - me]); most_offered = MAX(most_given, offered[1 - me]); value = 0 }
#endif
  fi;
  atomic { TRY_AGAIN_IF(counter < t); value = HELD(G, counter); t = 0; own = 0 }
  atomic {
    cleared = (most_offered <= value -> STATE : cleared);
    value = MAX(value, most_given);
    most_offered = 0; most_given = 0; disrupted = 0
  }
offer:
  offered[me] = value;
  atomic { TRY_AGAIN_IF(marker != m || head != h); h = 0; m = 0 }
  atomic {
    given[me] = MAX(given[me], value);
    assert(value >= floor);
    highest_returned = MAX(highest_returned, value);
    reads--; floor = 0; value = 0;
    goto next
  }
done:
  false
}

proctype World() {
  byte ticks, jumps, deaths;
  do
  :: d_step { ticks < TICKS -> ticks++; counter++ }
  :: d_step { jumps < JUMPS && counter >= 2 -> jumps++; counter = counter - 2; marker++ }
  :: atomic { deaths < DEATHS -> deaths++; life = 1; run SecondWriter() }
  od
}

init {
  atomic { rate[0] = 3; run Reader(0, READS); run Reader(1, 1); run FirstWriter(); run World() }
}

/* The readers have pids 1 and 2. */
never {
  do
  :: assert(_nr_pr < 3 || ((enabled(1) || Reader[1]@done) && (enabled(2) || Reader[2]@done)))
  od
}
