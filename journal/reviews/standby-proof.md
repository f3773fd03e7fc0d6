# Does a stop at any instruction do harm?

The daemon and its standby write the same words, and either may be stopped anywhere and go on much later. Random stops of the real programs had shown no wrong reading.
But the dangerous places are a few instructions wide, in a tick of 7.8 ms, and most need a step of a clock in the same stop. So random stops say little about them.

Two searches found seven faults, which are fixed. A plain stop, with nothing else happening, showed none. The checks were not written by the standby's author.

## Stepped histories

`tests/daemon/standby` runs the product's own machine code: four responders of each process, with their `Server`, `ReferenceWatch` and `SystemClockWatch`, on two guests' regions.
They are coroutines in one process. The linker gives them virtual clocks and sleeps, and a counter file stands in for the TSC.

A *place* is an access to the notes or a region, which `AccessTrap` catches, or either side of a read of a clock. A stop at any other instruction looks to everyone else like a stop at the next place.
At each place the test forks, and the fork tells one history: it stops the process or the thread there, lets something happen, and has it go on.

A witness in each region exchanges, stamps every 2 ms, and converts its last 80 ms of stamps again through the library's `Translator`. It looks at the region at each read of a clock by anyone. It complains of:

| complaint | meaning |
|---|---|
| step back | the host's time fell with no alarm |
| false time, false exchange | it is not what the reference read, as the guest knows the reference since its last alarm |
| false TAI | a stamp is outside its bound. The manual's 20 ms after a step are excused only until the page has shown a later look |
| lost TAI | a stamp has no bound, at once or in hindsight. Only histories with no step and the same settings ask this |
| no alarm | a process that can serve has run for a tick after a step of the reference |
| served unfit, trouble ended | a standby served, or ended a trouble, where only a daemon may |
| kept time lost, no recovery | the time that an alarm had kept went back; service did not return |

| search | histories from places | drawn histories | core-seconds |
|---|---|---|---|
| in CI | 7,031 | 120 | 35 |
| `COTIME_WIDE_SEARCH=1` | 45,250 | 10,000 | a few minutes |

Both pass. A serving tick has about 11,200 places, nearly all of them the same few in the loop that listens. CI tries about 180 of them: each instruction twice at each address, and a few words of each copy.
The wide search tries about 500: every word, and eight turns of each loop. It also tries 47 more lengths of a stop of the daemon, up to three ticks. No stamp lost its TAI in any of them.
A drawn history has twelve random acts, so both processes are often stopped at once, each at a place of its own.

**The restartable sequence** cannot be stepped, since each signal aborts it. Replacing it with a model would have left its machine code untested. So the test unregisters its thread from the kernel, and does the kernel's part itself at a stop:
it clears the pointer, and moves a thread that is inside the sequence to the abort label. Leaving that out gives a stall of the host's hypervisor for nothing. One small test shows that the real kernel aborts the real copy.

**Left out:**

- The main threads are stand-ins, since `Lookout` and `Shift` read the machine's files. The briefing, the sleep hook, markers, admission and a step that begins a new timescale are not stepped. The stand-in never ends a shift, which is the worst case.
- Threads take turns, so two never run in the same microsecond. The models cover that, for the words that they have.
- The ring, streamed exchanges, real-time priorities, leap seconds and PTP devices. On `tai` no step moves the translation, so only `raw` tests that.
- The agent and the clock page, which have their own histories. The witness checks what they are given.

## The models

Each process may stop between any two steps, any number of times. Neither model has weak memory ordering, or more than one guest and one thread of each process.

`host_time.pml` has the signal and the time, the standing, the evidence, exchanges, one step back, a failed read, and a restart with other notes or another reference. It has no steering.
`translations.pml` has `SharedState`, the page's two copies and its turn, and the unfinished translation. It has no history of segments, and no deleted notes.

| model | options | states | in CI |
|---|---|---|---|
| `host_time` | `ROUNDS=1 RESTARTS=1 EXCHANGES` | 2,019,521 | yes |
| | `ROUNDS=1 RESTARTS=1 EXCHANGES FAILURES=1` | 6,959,205 | |
| | `ROUNDS=3 FAILURES=1` | 9,107,972 | |
| | `RESTARTS=1 EXCHANGES` | 21,020,600 | |
| `translations` | | 100,138 | yes |
| | `LOOKS=5` | 5,292,460 | |
| | `STALL LOOKS=4` | 15,361,918 | |

All hold. Each of the 14 faults that the two files list breaks its model. CI runs one for each, since compiling a model takes longer than breaking it.

## The faults that were found

Each has a test that fails without its fix, and a planted defect that takes the fix out again.

| | what happened | found by | the fix |
|---|---|---|---|
| 1 | A responder was stopped after its check, the other process published later times, and the reference stepped back. The first took that later time for one that the guest had written, and **put its own older time there, with no alarm** | 10 of 181 places | It checks the reference again behind its loads of the signal and the time: once for each different time that it finds, and at each 0 |
| 2 | With the notes deleted, the two do not share their troubles. A stopped standby went on after the daemon's alarm and recovery, and **published a time 0.65 s ahead of the reference** | 10 of 187 places | The same. My first fix checked only in the standby. Drawn seed 3359 then showed the daemon following the standby's alarm |
| 3 | In a stall that the kernel cannot see, the version was checked only before a page's first word. A whole old translation landed, and **stamps from just after a step of the system clock had a false bound again**, however long ago that was, until the next look | 26 of 188 places | The sequence checks the version before each word, so one stale word lands at most |
| 4 | A standby slept through a whole trouble, and the daemon then died and the reference stepped. The standby began its proof again, and after 200 ms **served the stepped reference with no alarm** | 37 of 41 places | Its hold-down counts only while a daemon runs. Taking up the daemon's evidence would keep it fit, but the two may have different tick scales |
| 5 | A process that was stopped inside an alarm later **stored its old time over the one that a later alarm had kept**. Cycles on TAI and `alarm_unless_evidenced` go by that time | 10 of 127 places | It is swapped |
| 6 | A standby with deleted notes answered guests in a trouble that only the daemon had. A step in that trouble owes no second alarm, so **the guest had exchanges from both sides of it** | drawn seed 1350 | The standby answers no guest whose time is 0. My first fix looked before the Follow_Up, and the model showed that it must look before the stamps |
| 7 | A daemon with no evidence read the time, and only then began its proof. After a step in between, it **published a time that no check had vouched for** | the model | The proof begins when the watch is made |

I had guessed 1 to 5 from reading the code, and not 6 or 7. The code of 1, 5 and 7 was much the same in 0.7.0, among the daemon's own threads.

## What is left

These cost a bound, and give no false one. The first was measured, the second was seen in a history, and the others come from reading.

- **A stall of the host's own hypervisor can lose a bound for good,** and not only until the next look. By the code, a stale word can tear the page's present copy, whose segment then never reaches the history.
  With stalls of 30 and 38 ms, 2 and 14 of 522 places lost some stamp's TAI. At 12 of the 14 it was still lost a tick later. Stamps from 10 ms after the stall were all bounded. A swap of each word would mend it, at a locked instruction for each of 31 words, each guest and each tick.
  A stale turn can also show the look before the last, which is within the manual's 20 ms.
- A process that is stopped inside a check, for a whole trouble, finds the same step when it goes on. That costs a second hold-down of 200 ms.
- One that is stopped inside an alarm raises it for one guest when it goes on. If no daemon runs then, that guest waits for one.
- If the daemon dies within 200 ms of a standby's learning of a trouble, that standby serves nobody until a daemon is back, though it reports that it is ready.

## Planted defects

`defects.py` copies eight source files, with a switch for each defect, into a test program of their own. All 22 are caught, in 8 core-seconds.

| defect | caught as | in |
|---|---|---|
| the time is swapped without the signal | false time | a stop before the first time after a warning |
| the standby publishes over a time of 0 | false time | a stop of a daemon that is changing the reference, with no notes |
| it ignores the region's timescale | false time | a restart on another reference, with no notes |
| it ignores its dismissal | served unfit | a restart with a lower limit |
| it ends a trouble | trouble ended | a daemon that never goes on |
| it raises no alarms | no alarm | the same |
| a thread that is stuck in the translations keeps the others out | lost TAI | a stop of one thread |
| plain stores to the page | false TAI | a step of the system clock |
| the version is checked for each word, but in no restartable sequence | lost TAI | a plain stop |
| no check of the version | lost TAI | a plain stop |
| no catching up of the unfinished translation | lost TAI | a plain stop |
| a commit into the present place | lost TAI | a plain stop |
| a commit over a later one | lost TAI | a plain stop |
| any Follow_Up fits any Sync | false exchange | a plain stop, with a guest that is held up after its Sync |
| fault 1 | step back | a step of the reference |
| fault 2, as two defects: a new time is trusted, or a time of 0 | false time | deleted notes and a step |
| faults 3 to 7 | false TAI, step back, kept time lost, served unfit, step back | their own tests |

Three of my plantings taught me something:

- *No catching up* passed at first. The witness asked for TAI only from the stop on, and the gap lies in the tick before it.
- *Equal Sync ids* pass, and rightly: an agent also pairs a Follow_Up with its Sync by their timestamp. The defect that drops both took its place.
- *No check of the version* gives a lost bound here, and no false one. The page takes a segment from the past for a reference that was set back, and claims nothing for 20 ms.
