/* The loss of a page or its region: Writer::hand_over against Reader::stays_on_page.
 *
 * Page 0 has region 0, and page 1 has region 1. The old model runs on the counter, and page.pml shows that
 * publications within one page keep order, so there are none here. The host marks the guest and jumps its
 * counter at any moment: in the new region, and in the old one until the agent has let go of it. A reader that
 * finds its page moved follows, or fails to, at each read anew. A reader that opens finds the page at the path.
 * One that gives up waiting for the stop reads in an epoch of its own, which lies between the two.
 * Checked: no reading is below an earlier one of its epoch, and none of the new epoch is below any earlier one.
 *
 * Options that plant a fault:
 *   SAME_EPOCH  the new page keeps the epoch
 *   RUNS_ON     the old page is never stopped, so a reader that cannot follow runs on its counter
 *   STOP_FIRST  the agent works out where to stop the old page before it flags it
 *   NO_WAIT     a reader that cannot follow does not wait while the page is being ended, yet keeps its epoch
 *   FROM_DATE   the new page starts at its region's marker, though the old page's readers missed that
 * Not modelled: a marker between the agent's last look and the flag that reaches only one of the regions. */

#ifndef TICKS
#define TICKS 3
#endif
#ifndef READS
#define READS 3
#endif
#define START 8
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte truth = START;
byte counter = START;
bit marked[2]; /* Each region's marker, */
byte date;     /* and its date. */
bit handing_over, let_go;

bit path; /* Which page it names. */
bit moved, ending;
bit stands[2], accounted[2];
byte base[2], anchor[2];
#define OWN 2
byte highest[3]; /* By epoch. For the check only. */

#define JUDGE(p) \
  (stands[p] -> base[p] : (marked[p] != accounted[p] -> MAX(base[p], date) : base[p] + counter - anchor[p]))
#ifdef SAME_EPOCH
#define EPOCH(p) 0
#else
#define EPOCH(p) (p)
#endif

proctype Agent() {
  byte reached;
  d_step {
    handing_over = 1;
    anchor[1] = counter;
    accounted[1] = marked[1];
    stands[1] = marked[0];
#ifdef FROM_DATE
    base[1] = (marked[1] -> date : JUDGE(0))
#else
    base[1] = MAX(JUDGE(0), (marked[1] -> date : 0))
#endif
  };
  path = 1;
#ifdef STOP_FIRST
  reached = JUDGE(0);
#endif
  ending = 1;
  moved = 1;
#ifndef STOP_FIRST
  reached = JUDGE(0);
#endif
#ifndef RUNS_ON
  d_step { base[0] = reached; stands[0] = 1 };
#endif
  d_step { ending = 0; handing_over = 0; let_go = 1 };
  /* A stair. */
  reached = JUDGE(1);
#ifndef RUNS_ON
  base[0] = MAX(base[0], reached)
#endif
}

proctype Reader(byte reads) {
  bit page, was_moved, stood, parted;
  byte least[3], value;
  do
  :: atomic { reads > 0 -> reads--; least[0] = highest[0]; least[1] = highest[1]; least[OWN] = highest[OWN];
       if
       :: page = path
       :: page = 0
       fi
     };
try:
    atomic { value = JUDGE(page); was_moved = page == 0 && moved; stood = stands[0] };
    if
    :: was_moved -> page = 1; goto try
    :: was_moved ->
#ifndef NO_WAIT
      if
      :: !ending
      :: ending -> parted = 1
      fi;
#endif
      if
      :: stands[0] != stood -> goto try
      :: else
      fi
    :: else
    fi;
    d_step {
      assert(value >= least[EPOCH(page)] && value >= least[0]);
      assert(page == 0 || value >= least[OWN]);
      least[0] = (parted && page == 0 -> OWN : EPOCH(page));
      highest[least[0]] = MAX(highest[least[0]], value);
      value = 0; least[0] = 0; least[1] = 0; least[OWN] = 0; parted = 0; was_moved = 0; stood = 0; page = 0
    }
  od
}

init {
  atomic { base[0] = START; anchor[0] = START; run Agent(); run Reader(READS) };
  do
  :: d_step { truth < START + TICKS -> truth++; counter++ }
  :: atomic { !marked[1] && !let_go -> marked[0] = 1; marked[1] = 1; date = truth;
       if
       :: counter = counter - 2
       :: counter = counter + 2
       fi
     }
  :: atomic { !marked[1] && let_go -> marked[1] = 1; date = truth;
       if
       :: counter = counter - 2
       :: counter = counter + 2
       fi
     }
  /* A leap that the old region's readers see with no marker, since nobody could reach it. */
  :: d_step { !marked[1] && !let_go && !handing_over -> marked[1] = 1; date = truth; counter = counter + 2 }
  od
}
