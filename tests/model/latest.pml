/* The word that keeps exact order within one quantum: members' quick and careful reads of it.
 *
 * The counter may go back with no marker, and the ceiling's file may be cut short, so that the word reads as
 * zero. A read that finds the file lost stands at the top of the quantum.
 *
 * Checked: no reading is below one that had been returned before its read began.
 *
 * Options that plant a fault:
 *   LOST_FIRST    the quick read loads the word after its last look for a loss
 *   QUICK_LOWERS  the quick read goes on below the word
 *   NO_RETRY      a reader gives up when another has swapped in a lower time
 *
 * Not modelled: other quanta, which ceiling.pml has, and other epochs, in which the word may fall. */

#define READERS 2
#define READS 2
#define JUMPS 1
#define TOP 4

byte counter = 1, latest;
bit lost;
byte highest; /* For the check only. */

inline note() {
  do
  :: atomic {
       if
       :: lost -> break
       :: !lost && latest == given -> latest = time; break
#ifdef NO_RETRY
       :: !lost && latest != given -> break
#else
       :: !lost && latest != given && latest >= time -> break
       :: !lost && latest != given && latest < time -> given = latest
#endif
       fi
     }
  od
}

inline careful_if(condition) {
  if
  :: condition -> goto careful
  :: else
  fi
}

active [READERS] proctype Member() {
  byte reads, least, given, time;
  do
  :: atomic { reads < READS -> reads++; least = highest };
     time = counter;
#ifdef LOST_FIRST
     careful_if(lost);
     given = latest;
#else
     given = latest;
     careful_if(lost);
#endif
#ifndef QUICK_LOWERS
     careful_if(given > time);
#endif
     if
     :: note(); goto give
     :: true /* Any other check may fail too. */
     fi;
careful:
     given = latest;
     time = counter;
     time = (lost -> TOP : (given > time -> given : time));
     note();
give:
     atomic {
       assert(time >= least);
       highest = (time > highest -> time : highest);
       least = 0; given = 0; time = 0
     }
  od
}

active proctype World() {
  byte jumps;
  do
  :: d_step { counter < TOP -> counter++ }
  :: d_step { jumps < JUMPS && counter > 1 -> jumps++; counter = 1 }
  :: d_step { !lost -> lost = 1; latest = 0 }
  od
}
