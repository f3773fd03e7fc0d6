/* The host's time and its alarms: a responder of the daemon against one of the standby. See Responder::publish,
 * ReferenceWatch::check, ReferenceStanding, HostStatus and alarm_unless_evidenced.
 *
 * Either may be stopped between any two steps, for any time. The reference may step back once, and one read of
 * it may fail. The daemon may be killed at any step, and the next may have other notes or another reference.
 * Checked: the host's time never goes back without an alarm, and is on the region's timescale. No time and no
 * exchange from before the step follows an alarm that came after it. Between two alarms, all that the guest is
 * given comes from one side of the step.
 *
 * Options: ROUNDS, RESTARTS and FAILURES. With EXCHANGES, a round may answer a request in place of publishing.
 * Options that plant a fault:
 *   NO_SIGNAL     the time is swapped without the signal
 *   NO_RECHECK    the reference is not checked again behind the loads of the signal and the time
 *   OVER_ZERO     the standby publishes over a time of 0
 *   ANY_TIMESCALE the standby does not look at the region's timescale
 *   ANSWER_ZERO   the standby answers a guest whose time is 0
 *   SETTLE_ALONE  the standby's hold-down needs no daemon
 *   NO_EVIDENCE   a daemon that finds no evidence warns nobody
 *   LATE_PROOF    its proof begins only at its first check
 * Not modelled: weak memory ordering, several guests or threads, steering, and the time that an alarm keeps. */

#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef FAILURES
#define FAILURES 0
#endif
#define NEITHER 2 /* Side of the step: 0 is before it, and 1 after. */
#define OTHER 20  /* The other reference reads more than this. It only goes forward. */

typedef Notes {
  byte troubles;
  bit troubled, owed;
  byte terms = 1;
  byte evidence /* The side that has been proved, on timescale 1. */
}

Notes notes[2];
byte reference = 4, failures = FAILURES;
bit stepped, killed;
byte alarms, time = 4, timescale = 1;
bit asked, vouched = 1; /* The standby's hold-down has begun, and the daemon has checked and served since. */
byte least_side, given_side; /* For the check only: since the last alarm. */

#define N notes[own]
#define READ (scale == 1 -> reference : OTHER + reference + 6 * stepped)
#define SIDE (scale == 1 -> stepped : 1)
#define FIT (settled && (!standby || vouched))

inline alarm() {
  atomic { alarms++; time = 0; least_side = stepped; given_side = NEITHER }
}

inline give(side) {
  assert(scale == 2 || (side >= least_side && (given_side == NEITHER || given_side == side)));
  given_side = side
}

inline begin_again() {
  seen = N.troubles; proved = found; settled = 0; fine = 0;
#ifndef SETTLE_ALONE
  asked = (standby -> 1 : asked); vouched = (standby -> 0 : vouched)
#endif
}

/* It leaves `fine` true if the standing that it loaded is fine, and the reference is as proved. */
inline check() {
  atomic { loaded = N.troubles; fine = !N.troubled; owed = N.owed };
  atomic {
    found = SIDE;
    if
    :: loaded != seen -> begin_again(); seen = loaded
    :: else -> proved = (proved == NEITHER -> found : proved)
    fi;
    if
    :: failures > 0 -> failures--; broken = 1
    :: broken = (found != proved)
    fi
  };
  atomic {
    if
    :: broken -> N.owed = N.owed || !N.troubled; N.troubled = 1; N.troubles++; owed = N.owed; begin_again()
    :: !broken && !standby && settled && !fine && !owed && N.troubles == loaded -> N.troubled = 0
    :: !broken && fine && FIT && scale == 1 -> N.evidence = found
    :: else
    fi;
    broken = 0; found = 0; loaded = 0
  }
}

inline publish() {
  signal = alarms;
  before = time;
  if
  :: N.troubles != seen || N.troubled -> goto done
  :: else
  fi;
#ifndef OVER_ZERO
  if :: standby && before == 0 -> goto done :: else fi;
#endif
#ifndef ANY_TIMESCALE
  if :: standby && timescale != scale -> goto done :: else fi;
#endif
  if :: before >= now && before <= READ -> goto done :: else fi;
#ifndef NO_RECHECK
  check();
  if :: !fine -> goto done :: else fi;
#endif
  atomic {
#ifdef NO_SIGNAL
    signal = alarms;
#endif
    if
    :: alarms == signal && time == before ->
      assert(now > before && timescale == scale);
      give(side);
      time = now
    :: else
    fi
  }
}

/* The guest drops an exchange in which its signal or its timescale has changed. */
inline answer() {
  signal = alarms;
#ifndef ANSWER_ZERO
  if :: standby && time == 0 -> goto done :: else fi;
#endif
  side = SIDE;
  check();
  atomic {
    if
    :: fine && alarms == signal && timescale == scale -> give(side)
    :: else
    fi
  }
}

inline rounds() {
  do
  :: atomic { round < ROUNDS -> round++; now = READ; side = SIDE; answers = !standby && asked; settled = 1 };
    if :: standby && N.terms != scale -> goto done :: else fi;
    check();
    if
    :: owed ->
      if :: N.owed -> alarm() :: else fi;
      atomic { N.owed = (N.troubles == seen -> 0 : N.owed) }
    :: else
    fi;
    if :: !fine || !FIT -> goto done :: else fi;
    if
    :: publish()
#ifdef EXCHANGES
    :: answer()
#endif
    fi;
    vouched = vouched || answers;
done:
    atomic { now = 0; side = 0; signal = 0; before = 0; fine = 0; owed = 0; answers = 0 }
  od
}

#define LOCALS byte round, seen, loaded, proved, found, now, side, signal, before; bit fine, owed, broken, answers, settled

active proctype Standby() {
  bit standby = 1, own;
  byte scale = 1;
  LOCALS;
  rounds()
}

proctype Daemon(bit own; byte scale; bit first) {
  bit standby;
  LOCALS;
  {
    if
    :: !first ->
      N.terms = scale;
      if
      :: timescale != scale -> alarm(); timescale = 0; atomic { assert(time == 0); timescale = scale }
      :: else
      fi;
      atomic { proved = (scale == 1 -> N.evidence : NEITHER); seen = (N.troubled -> 255 : N.troubles) };
#ifndef NO_EVIDENCE
      if :: proved == NEITHER && scale == 1 -> alarm() :: else fi;
#endif
#ifndef LATE_PROOF
      proved = (proved == NEITHER -> SIDE : proved)
#endif
    :: else
    fi;
    rounds()
  } unless { killed }
}

init {
  byte restarts;
  atomic { notes[1].evidence = NEITHER; run Daemon(0, 1, 1) };
  do
  :: atomic { reference < (stepped -> 3 : 6) -> reference++ }
  :: atomic { !stepped -> stepped = 1; reference = 1 }
  :: atomic { restarts < RESTARTS && _nr_pr == 3 -> killed = 1 }
  :: atomic {
      killed && _nr_pr == 2 -> killed = 0; restarts++;
      if
      :: run Daemon(0, 1, 0)
      :: run Daemon(0, 2, 0)
      :: run Daemon(1, 1, 0)
      :: run Daemon(1, 2, 0)
      fi
    }
  od
}
