# Watching the reference, and naming its timescale

**Problem.** The daemon checked its reference against CLOCK_MONOTONIC_RAW. The default reference is that same clock, so a change of clock source, a withdrawn TSC and
a 12 s suspend all passed with no alarm. And an epoch's id was a hash of the boot and the choice of reference, so `tai`, `raw`, `tai` brought the first id back.

**Two watchers.** The timing thread now checks the reference against the TSC, with the proof that guests use. That is quick: in the test, RAW falling 5 µs behind is caught.
But it cannot name a cause, and it misses a suspend through which both stood still. The main thread reads the clock sources and BOOTTIME less MONOTONIC four times a second.

The second watcher is the slower, which left a gap on paper: the timing thread sees trouble, sits out its 200 ms, and serves again before guests have been told that the timescale or
the clock source is another. We could have moved those decisions into the timing thread, but they need system calls. So it serves again only after the main thread has looked twice.

**No threshold for a suspend.** BOOTTIME and MONOTONIC differ by exactly the time slept. Reading them in one order gives an upper limit on it, and in the other a lower one. A lower limit
above an earlier upper one proves a suspend, however short, and no delay between the reads can fake one.

**Before the suspend.** Nothing that runs after a resume can beat an application that reads at once. So a sleep hook leaves a file in the folder and then holds the alarm in every region.
The first draft waited for the daemon to stop answering, and then raised an ordinary alarm; a held one needs no daemon and no wait. The daemon clears an alarm only if it finds no file after it
has seen the alarm, which is the reverse of the hook's order.

**Where the id lives.**

| Place | Lost when |
|---|---|
| The regions' headers | They are recreated, and there are none before the first guest |
| The folder of regions | That is deleted |
| The state folder | The disk is wiped or fails, and a slow one must not hold up a restart |

So it is in both folders, with the disk's copy written from another thread and never flushed: it is of no use after a reboot. With both gone, the id is drawn anew.

Release 0.3.0 derived it from the boot's id and the host's identity instead, since for `raw` the times do still compare. But a record of another identity counted as no record, so going from A to B and back
brought back A's epoch, and so could the loss of both records. Telling "another identity" from "another boot" would have needed a new field and cured only the first. An epoch that ends needlessly is harmless, and one that returns is not.

**When a timescale ends.** A new id for every step would end an epoch over 5 µs, which a guest slews away unnoticed. So the limit is the second that guests will slew, in either direction. It is judged against
BOOTTIME, which nobody can set, from a pair of readings in the record, so a step while the daemon is down counts too.

**Tests** preload a stand-in for the two files in `/sys` and for the clocks. No real suspend or change of clock source has been run.
