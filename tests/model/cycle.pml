/* The claim of a tick: Cycle::step, look and move_on, with Hold.
 *
 * Time counts whole periods, so tick n is due once `now` is n. A thread may stall at any step for any time. A look
 * reads the clock and each word of the schedule in steps of their own, so it may be stale or torn. A disruption
 * may come at any moment. Checked:
 *   once, in order   each deadline is above the one before;
 *   counted          `missed` is the number of ticks between the two;
 *   never early      no trusted tick comes before its time;
 *   alone            no tick is given while another is held;
 *   told             no tick is trusted if a disruption came before its reading and after that of the last tick;
 *   free             only a live thread that has a tick, or is deciding on one, has the hold. So a thread that
 *                    stalls anywhere else, or has ended, keeps nobody waiting.
 *
 * Options: THREADS, TICKS, MARKS, EXITS.
 * Options that plant a fault: NO_SECOND_LOOK, PLAIN_TAKE (a load and a store), NO_HOLD (let go before the action),
 * ANY_DONE (by a thread that holds nothing), NO_EXIT_HOOK, RESTART_BEHIND (forget an UNTRUSTED tick), KEEPS_HOLD
 * (after a try that found nothing due).
 * Not modelled: weak memory ordering, epochs, forks. UNTRUSTED ticks may come at any pace, which covers the real one. */

#ifndef THREADS
#define THREADS 2
#endif
#ifndef TICKS
#define TICKS 3
#endif
#ifndef MARKS
#define MARKS 1
#endif
#ifndef EXITS
#define EXITS 0
#endif
#define NONE 0

byte now = 1, disruptions;
byte holder, next, last, noted;
bool begun;

/* For the checks only. */
byte given, given_disruptions, acting, entitled, exits;
#define BIT(n) (1 << (n))

inline look() {
  d_step { time = now; seen = disruptions }
  trusted = !begun;
  trusted = trusted || seen == noted;
  d_step {
    deadline = (trusted -> time : (last == NONE || last >= time -> time + 1 : time));
    missed = (last == NONE || deadline <= last -> 0 : deadline - last - 1);
    if
    :: !trusted && last > time -> deadline = NONE
    :: else
    fi
  }
  d_step { starts = trusted && next == NONE; due = !trusted || time >= next }
}

inline forget() { d_step { time = 0; seen = 0; trusted = 0; deadline = 0; missed = 0; starts = 0; due = 0 } }

inline release() {
  d_step {
    entitled = entitled & ~BIT(me);
#ifdef ANY_DONE
    holder = 0
#else
    holder = (holder == me -> 0 : holder)
#endif
  }
}

proctype Waiter(byte me) {
  byte time, seen, deadline, missed;
  bool trusted, starts, due;
wait:
  release();
spin:
  forget();
  look();
  if
  :: !due -> goto spin
  :: else
  fi;
#ifdef PLAIN_TAKE
  holder == 0;
  d_step { holder = me; entitled = entitled | BIT(me) }
#else
  if
  :: d_step { holder == 0 -> holder = me; entitled = entitled | BIT(me) }
  :: holder != 0 -> goto spin
  fi;
#endif
#ifndef NO_SECOND_LOOK
  look();
#endif
  if
#ifdef KEEPS_HOLD
  :: !due -> entitled = entitled & ~BIT(me); goto spin
#else
  :: !due -> goto wait
#endif
  :: else
  fi;

  if
  :: !trusted -> next = NONE
#ifdef RESTART_BEHIND
  :: else -> next = deadline + 1
#else
  :: else -> next = (last > deadline -> last : deadline) + 1
#endif
  fi;
  last = (starts || deadline == NONE -> last : deadline);
  noted = seen;
  begun = true;
  if
  :: starts -> goto wait
  :: else
  fi;

  d_step {
    assert(acting == 0);
    acting = me;
    assert(!trusted || deadline <= now);
    assert(!trusted || given == NONE || seen == given_disruptions);
    given_disruptions = seen;
    if
    :: deadline != NONE ->
       assert(deadline > given);
       assert(missed == (given == NONE -> 0 : deadline - given - 1));
       given = deadline
    :: else
    fi
  }
#ifdef NO_HOLD
  release();
#endif
  forget();
  if
  :: acting = 0; goto wait
  :: d_step { exits < EXITS -> exits++; acting = 0 }
  fi;
#ifdef NO_EXIT_HOOK
  entitled = entitled & ~BIT(me)
#else
  release()
#endif
}

init {
  byte thread;
  atomic {
    for (thread : 1 .. THREADS) { run Waiter(thread) }
  }
  do
  :: d_step { now <= TICKS -> now++ }
  :: d_step { disruptions < MARKS -> disruptions++ }
  :: d_step { holder != 0 && (entitled & BIT(holder)) == 0 -> assert(false) }
  od
}
