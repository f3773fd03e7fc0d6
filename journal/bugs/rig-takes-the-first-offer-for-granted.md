# Tests of the clock failed when their thread was held up

**Found by** a full run of CI on a new machine.

**How it showed.** `KeptConsents.OneThatWasUsedNeverStandsAgain` failed in 1 to 2% of runs, and `DrawnLosses.WithMarkersAllHandlesOfAnEpochAreInOrder` once. The first looked like a spent consent that stood again, and the second like a false bound.

**Cause.** The tests' counter stands still, but the timer that drops a late publication ran in real time. A hold-up of about 90 µs made the writer drop its offer, and make another with twice the lead.
The rig then moved the counter by one lead, so the model had not taken over. The test's next publication was refused for that, and the rig ignored the refusal. The product did right throughout.

**Fix.** The writer asks its fault points how long a span of the counter takes, and a rig whose counter stands says that it takes an hour.
We first meant to move the counter to wherever the model takes over. But six tests compare exact times, and would still have failed after a hold-up.

**Test.** This forces the hold-up at each publication:

    strace -f --seccomp-bpf -o /dev/null -e trace=timer_settime -e inject=timer_settime:delay_exit=150 build/tests/guest_test

Two tests of `KeptConsents` failed under it before, and none does now. The test of `DrawnLosses` passes under it too.

**Elsewhere.** tests/clock/histories has a stand-in for the timer. Tests whose counter runs keep the real deadline, which is what they are about.

**Cost.** One virtual call in each publication.
