/* Lost files: the agent ends the old ceiling, and makes new files in a new epoch, no lower than that ceiling.
 *
 * Two members read meanwhile, and each follows once it finds its files ended. The agent may be killed at any
 * step. Its successor sees the old ceiling only if that still has its name, and otherwise starts from the
 * reference, which the old clock was ahead of. A quantum is one unit of time here; ceiling.pml has the rest.
 *
 * Checked: no handle goes back; no reading is below an earlier one of its epoch; and none is below any earlier
 * one if the agent could see the old ceiling.
 *
 * Options that plant a fault:
 *   LOOK_FIRST  the agent reads the old ceiling before it ends it
 *   NO_END      it does not end it at all
 *   NO_MARK     a handle leaves its mark behind when it follows
 *   SAME_EPOCH  the new files are in the old epoch */

#define TICKS 2
#define READS 2
#define LEAD 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef SAME_EPOCH
#define EPOCH_OF(files) 0
#else
#define EPOCH_OF(files) (files)
#endif

byte counter = 1;
byte ahead[2]; /* Of the counter, which is the reference too. */
byte ceiling[2];
bit ended[2];
bit named; /* The files that the path leads to. */
bit ceiling_has_name, killed;

/* For the checks only. */
byte highest[2];
bit started_blind;

proctype Member() {
  byte reads, mark, time, word, least[2];
  bit files;
  do
  :: atomic { reads < READS -> reads++; least[0] = highest[0]; least[1] = highest[1] };
again:
    if
    :: atomic { ended[files] && named != files -> files = named;
#ifdef NO_MARK
         time = mark; mark = 0
#endif
       }
    :: else
    fi;
    word = ceiling[files];
    atomic {
      if
      :: ended[files] -> word = ceiling[files]
      :: else -> word = MAX(word, counter + ahead[files])
      fi
    };
    atomic {
      if
      :: word > ceiling[files] && ended[files] -> word = 0; goto again
      :: else -> ceiling[files] = MAX(ceiling[files], word)
      fi
    };
    d_step {
      assert(MAX(word, mark) >= time);
      /* One that stands above the others, or on ended files, has left their epoch. */
      if
      :: word >= mark && !ended[files] ->
        assert(word >= least[EPOCH_OF(files)]);
        assert(word >= least[0] || started_blind);
        highest[EPOCH_OF(files)] = MAX(highest[EPOCH_OF(files)], word)
      :: else
      fi;
      mark = MAX(word, mark);
      time = mark; word = 0; least[0] = 0; least[1] = 0
    }
  od
}

inline replace(sees_ceiling) {
  if
  :: sees_ceiling ->
#if defined(LOOK_FIRST) || defined(NO_END)
    start = ceiling[0];
#ifndef NO_END
    ended[0] = 1
#endif
#else
    d_step { ended[0] = 1; start = ceiling[0] }
#endif
  :: else -> d_step { ended[0] = 1; start = 0; started_blind = 1 } /* By the page, or the region's claim. */
  fi;
  d_step { ahead[1] = MAX(start, counter) - counter; ceiling[1] = counter + ahead[1] };
  named = 1
}

proctype Agents() {
  byte start;
  { replace(true) } unless { killed };
  if
  :: named == 0 -> replace(ceiling_has_name)
  :: else
  fi
}

/* A program that opens the clock afresh. */
proctype Newcomer() {
  byte least;
  atomic { named == 1 -> least = highest[0] };
  assert(MAX(ceiling[1], counter + ahead[1]) >= least || (started_blind && EPOCH_OF(1) != 0))
}

init {
  atomic {
    ahead[0] = LEAD;
    if
    :: ceiling_has_name = 1
    :: skip
    fi;
    run Member(); run Member(); run Newcomer(); run Agents()
  };
  do
  :: d_step { counter <= TICKS -> counter++ }
  :: d_step { !killed -> killed = 1 }
  od
}
