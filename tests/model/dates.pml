/* The dates of markers: HostStatus::begin_marker against Pair::look and last_date().
 *
 * A clock stands at the date of the last marker that has one. ceiling.pml takes the date as given. Here the
 * host may raise one without, and may be killed between any two stores. The guest may raise its own at any
 * time, and a reader may stop waiting for a date.
 * Checked: no reader finds an earlier date than one that had been found before it began.
 *
 * Options that plant a fault:
 *   NO_KEEP    a marker takes the place of the last date, and none is kept
 *   KEEP_LATE  the last date is kept only after the marker is raised
 *   KEEP_BLANK a marker with no date takes the place of the one that is kept
 * Not modelled: weak memory ordering, and other timescales than the clock's. */

#define MARKS 4
#define READS 2

/* A SharedDate. Its timescale is 1, or 0 for none. */
typedef Date {
  bit timescale;
  byte time
}

Date marked, before;
byte marker;
bit marking, killed;
byte highest_found; /* For the check only. */

/* A time of 0 is no date. */
inline store(place, value) {
  if
  :: place.timescale != (value != 0) -> place.timescale = 0
  :: else
  fi;
  place.time = value;
  place.timescale = (value != 0)
}

inline load(place, value) {
  value = place.timescale;
  value = (value -> place.time : 0);
  value = (place.timescale -> value : 0)
}

inline keep() {
  load(marked, date);
  if
#ifdef KEEP_BLANK
  :: true -> store(before, date)
#else
  :: date > (before.timescale -> before.time : 0) -> store(before, date)
  :: else
#endif
  fi
}

/* Markers are numbered in order, so a marker's number serves as its date. */
proctype Marking() {
  byte date, own;
  {
#if !defined(NO_KEEP) && !defined(KEEP_LATE)
    if
    :: !marking -> keep()
    :: else
    fi;
#endif
    atomic { marker++; marking = 1; own = marker };
#ifdef KEEP_LATE
    keep();
#endif
    if
    :: date = own
    :: date = 0
    fi;
    store(marked, date);
    atomic { marking = (marker == own -> 0 : marking) }
  } unless { killed }
}

active proctype Reader() {
  byte reads, least, seen, date, kept;
  bit was_marking;
  do
  :: atomic { reads < READS -> reads++; least = highest_found };
again:
    atomic { seen = marker; was_marking = marking; date = 0 };
    if
    :: !was_marking -> load(marked, date)
    :: else
    fi;
    load(before, kept);
    if
    :: marker != seen || marking != was_marking -> goto again
    :: else
    fi;
    atomic {
      date = (date != 0 -> date : kept);
      assert(date >= least);
      highest_found = date;
      least = 0; seen = 0; date = 0; kept = 0; was_marking = 0
    }
  od
}

/* The lock in the folder of regions admits one marking process at a time. */
init {
  do
  :: atomic { marker < MARKS && _nr_pr == 2 -> killed = 0; run Marking() }
  :: atomic { _nr_pr > 2 -> killed = 1 }
  :: atomic { marker < MARKS -> marker++ }
  od
}
