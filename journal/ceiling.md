# A clock page whose readers leave a record

**Superseded in part** by [the members' exact order](read-cost.md#members-that-share-a-word), which made a read dearer than is measured here. The protocol stays.

## The problem

Up to release 0.5.0, readers wrote nothing that another program could see. So after a jump of the counter, everybody had to guess how far the clock had got.
Ties, leads, witnesses, waits for unsettled entries, `PATH.last` and stopped clocks all served that guess. [clock-page.md](clock-page.md), [order-without-marks.md](order-without-marks.md) and [unseen-counters.md](unseen-counters.md) tell how they grew.

We knew that the design was the limit, because three batches of fixes each added a rule and left another case open. Seven known issues still broke order, and six left the clock standing up to seconds ahead.
A read could wait 50 ms. It took 1.7 times as long as `clock_gettime`, and 40 times as long when 16 threads shared a handle.

**The decision: readers share one word, the ceiling, and the guess goes.** [docs/internals/clock-page.md](../docs/internals/clock-page.md) has the protocol.
The agent's side is in [ceiling-model.md](reviews/ceiling-model.md), [lost-files.md](lost-files.md), [consent.md](consent.md) and [ceiling-upgrade.md](ceiling-upgrade.md).

## Trials made beforehand

A prototype of 540 lines had the ceiling, with no stamps, vmclock, UTC, lending, following or upgrade, and with a toy servo. These are its figures, on a Xeon.

| trial | result |
|---|---|
| Order among members under stalls, kills, markers with and without dates, alarms, outages and reverts | Never broken, in 20,000 histories of each |
| The same after a jump back with no marker | Broken by 65 µs at most. Threads on one handle differed by up to 59 µs, which 0.5.0 did not allow. We accepted that |
| Live, with 4,248 agents killed and readers forbidden all system calls | 218 million reads, none false or backward |
| A read, over `clock_gettime`, with 1 to 16 threads on a handle | 1.2 to 1.3, and 1.8 if it raises the ceiling |
| Cycles | `rdtsc` 50, with a fence 68, `clock_gettime` 84, the read 103. Inlining it saved 9, which is not worth fixing the layout in applications |
| An observer, when a bend came late | Out of order by up to 0.74 µs. So the product still drops a late swap |
| Standing at a marker's bare date | Below an observer's SYNCED reading in 2 histories of 20,000, and in none with 1 µs more |

| option that lost | why |
|---|---|
| System V memory, which cannot be cut or deleted by name | A container would need the host's IPC namespace. An agent that is PID 1 takes it along, and killed programs leak segments |
| A sealed memfd that a keeper process holds | The keeper dies with its container or unit, and every opening needs it |
| A ceiling that anybody may write | A liar broke order by 8 µs, and could keep the guest out of SYNCED |
| A mark for each CPU or thread | It needs owners for the slots, a scan, and a barrier for reads in flight. Late publications would remain |
| A lease that the agent raises | To ride out 30 s with no agent, the clock would have to stand 30 s ahead at a marker |
| A swap of a shared word in every read | 7 to 8 times `clock_gettime` with four threads |
| No following: a lost file is final | It breaks programs that follow the manual, and leaves a handle SYNCED on lost files for 30 s |

## Where the product departs from the prototype

| | the prototype | the product | why |
|---|---|---|---|
| A stair under a clock with no bound | Holds the clock, and the agent restarts it | Lifts it to the *foot* of a quantum, with no hold | Each restart is a disruption, and would throw away the round's exchanges. A foot keeps order by itself if the host's time is taken away: the model is then either below the ceiling's quantum, and held, or above the stair. A top would not |
| Old entries | 2,048, for stamps | Two slots. Each entry lists the generations that were found wrong | A stamp is a whole reading, so it needs no old model. It now converts at any age, and a handle locks 64 KiB in place of 560 |
| The question about earlier bounds | None | Inside the entry | It then comes into force with the same swap, and a killed agent leaves nothing half done |
| A ceiling that does not fit its page | Members mend it to a held one | It is a lost file | One rule less. A mended word would also look like a jump back, and have right readings called wrong |
| A read between a marker and its date | Not covered | Stands at the counter's time, if no other marker has come since the entry | The guest is running, so the counter is sound. Waiting for the date was the last wait in a read |
| A thread's last time | Threads that collide share a word, by plain stores | The first owns it. Others swap a second word | A stalled thread could lower the shared one |
| The mark, on following | Not covered | It belongs to one set of files, and is ended and copied | The quick read then has one pointer to load, and no thread can raise an old mark after the copy |
| Releasing handles with a sound clock | Not covered | A consent like any other | No ids of consents are needed. The generation of the last one says whether a mark is older |

We thought of letting a new bend replace one that has not yet begun. An observer then cannot tell which model it may have read, so such a model is dropped. That takes two rounds within 262 µs.

## What the drawn histories found

`tests/clock/histories` runs the product's own reader and writer. It plants faults by lying to a thread about one word, so the product has no switches for them. All ten are caught, the slowest in history 132.
The first draft passed 200 histories of half of the kinds. These were its real faults.

| first shown in history | fault | fix |
|---|---|---|
| 37 | The counter was read between two looks at the signal, but vmclock was looked at only once. A restart could pair its new marker with the old counter, and take a leap of 12 s | Both markers are seen on both sides of the counter |
| 92 | An agent that ran between a marker and its date got SYNCED, and the date then counted as a new marker, 2 ms in the past | The date of a known marker is no news |
| 260 | The next running marker then did not trust the counter, because the count of markers had risen since the entry | The entry counts the marker that is under way |
| 24 | A new agent moved the head with a plain store, and erased the flag that ends a page | It swaps |
| 2,484 | One thread of an observer saw that a bend was on time, and moved the mark on, while another finished its quantum on the old model | The mark moves on only if its quantum ends before the bend |
| 4,026 | A thread counted a disruption on the old files after another had copied the count | The follower spoils that swap |
| 2,865 of a fresh 20,000 | Files were lost while a bend was pending and the clock on a stair. The new page's model began below its own stand | It starts no lower |

Three of those needed thousands of histories, so 200 in the usual run guard only against gross faults. Run 20,000 after any change to the protocol.

The histories missed two faults that the live scenarios and the tests with real files found. A page that was cut short has a count of 0, so a handle that had met a disruption did not count the loss. And a handle that had never read said UNSYNCED after a cut.

UndefinedBehaviorSanitizer found a third: the quick read added signed words from a page that was being cut, before it found that out.

Our own wrong guesses were in the checks. A step of up to 450 ns between two SYNCED readings was a quick slew in HOLDOVER that no reader had happened to see.
A lead of 1.5 ms was a clock that had lost its rate with its page. And leads do add up, by a quantum for each marker that comes before the last is paid back: the most was 0.35 ms.

With those fixes, 20,000 fresh histories of each of 16 kinds, with and without members, gave this. They made 450 million reads. Another 20,000 of each, after the last change of the rules, passed at the first try.

| | most |
|---|---|
| A false bound, or a thread that went back | none |
| A member below another, or a handle back, under any marked jump | none |
| The same under jumps with no marker | 65.0 µs |
| A SYNCED reading below another, under any marked jump | none |
| The same if nothing drops a late swap | 0.6 µs, among observers only |
| Any reading below a SYNCED one, where every marker has a date | none |

## Speed

`bench_reads` ran against a real daemon and agent, on four cores of a busy AMD EPYC VM, where `clock_gettime` takes 25 to 28 ns and an ordered `rdtsc` 17.5.
It alternated with release 0.5.0, three times each. A cell is the median, with the range. Times are multiples of `clock_gettime` unless they say otherwise.

| | 0.5.0 | the ceiling | target |
|---|---|---|---|
| A read, 1 thread | 1.67 (1.62 to 1.69) | 1.08 (1.05 to 1.10) | 1.25 |
| 4 threads on a handle | 11.5 (11.2 to 11.9) | 1.10 (1.08 to 1.11) | 1.25 |
| 16 threads | 39 (38 to 41) | 1.09 (1.09 to 1.10) | 1.25 |
| A read and its UTC, 1 thread | 6.1 (5.7 to 6.3) | 1.62 (1.44 to 1.69) | 1.7 |
| 16 threads | 122 (118 to 124) | 1.60 (1.58 to 1.62) | 1.7 |
| p99.99 of a read, 1 thread, ns. `clock_gettime` has 210 to 380 | 371 (351 to 451) | 280 (230 to 300) | |
| 16 threads, ns | 51,000 (46,000 to 52,000) | 721 (681 to 741) | |
| Converting stamps in bulk, ns each | 9.9 (9.9 to 10.1) | 1.03 (1.01 to 1.50) | 5 |
| A reader at 50 kHz, ns more than `clock_gettime` | 20 | 10 | |
| A reader at 1 kHz, likewise | 90 (20 to 100) | 90 (80 to 120) | |

The last two rows time single calls, in steps of 10 ns. At 1 kHz the caches are cold, and the neighbours decide the figure: `clock_gettime` itself took from 50 to 530 ns.
Three later runs gave up to 1.13 for a read and 1.69 with UTC. In one of them the machine was so busy that both p99.99 figures were 9 µs. An observer, in one run, took 1.13 to 1.20, and up to 1.70 with UTC. We have not found why it is slower.

| change | what it gains by itself |
|---|---|
| No recovery point in the quick read. If `mmap` fails in the handler of `SIGBUS`, the faulting load is skipped, by a table of such instructions | From 1.63 (1.60 to 1.64) to 1.07 (1.06 to 1.13), in three alternating runs. The recovery point cost a locked instruction and a `setjmp` |
| A mark that is written once in a quantum | That is the rest: 0.5.0's 39 with 16 threads |
| UTC from the handle's copy of the open segment, with no second read and no checksum | From 4.5 to 1.44, in one run each |
| One word in the slot from which all stamps are sound, so that converting needs no careful read | From 170 ns to 36 for a single stamp, in one run each |

The prototype suggested AVX2 for converting stamps. A stamp that is already a reading needs no arithmetic, so a plain loop does.

## What it costs

- A handle whose page is cut short stands if there is neither agent nor daemon. It used to run on alone.
- A member that reads a leap which nobody marked now takes the whole guest along, where it used to stand alone. That is what order among members means.
- A model takes over 262 µs after it is made, and a restart starts up to 67 µs ahead.
- The code shrank less than we hoped. `src/clock/page` and `src/clock/publish` had 6,270 lines, and the aim was 3,000. They now have 4,430, and 1,260 more have moved to `src/library/api`. The reader, the writer and their rules went from 2,720 lines to 2,100. Opening, following, sandboxes and the care of the files hardly shrank.

## After it was put in place

Apart from those with packages and VMs, the first whole run of the tests had no failure that we could trace to the protocol. Four tests had leaned on the old page:

| test | cause |
|---|---|
| The planted overshoot | It needs a clock that is ahead, and a marked leap no longer leaves one. The clocks now drift ahead in an outage |
| A jump with the ceiling lost, in one run of two | The next page keeps the old bound, so it is SYNCED before any exchange, and the test read the log too soon. With the daemon held back it failed 2 times of 6, and the line came later in both |
| A jump with the region cut, once | It waited for a line that an agent had to write in the 50 ms before it was killed. We infer that from the times, since the log was not kept. Both tests now raise a marker after the exchange, and wait for that line |
| No reader of the simulator is root | Two of the three now are, so as to be members |

| what was lost, or missing | what we did | what lost |
|---|---|---|
| A handle that cannot follow stood still | The agent raises each ended ceiling to a quantum below the one in force. Readers needed no change | Running on by the counter. The handle sees no marker, so it would take a leap of an hour, and stand for that long after following |
| A wrong stretch on a lost page | [The question is kept beside the ceiling](bugs/lost-page-hides-a-wrong-stretch.md) | Reusing the lost page's scale for the TSC. A member could then make a bound false |
| A forked child shared its parent's private epochs, but not its mark | A handler for `fork` renames them | |
| `disruptions` does not rise as a handle leaves a private epoch | The manual says so | Counting it. An observer's first trusted wait after each marker would be UNTRUSTED |
| With no timer, a stall in the hypervisor at the swap could put a clock back for observers, by 50 ns for each second | Every bend has a timer, set as late as is harmless | The same early timer for all: see below |

This is the CPU time of a sleep of 1 ms and one timer, in µs, in three runs on a VM that was very busy.

| no timer | made afresh, due in 87 µs | afresh, in 0.9 s | kept, in 87 µs | kept, in 0.9 s |
|---|---|---|---|---|
| 21, 30, 40 | 78, 60, 57 | 33, 28, 35 | 41, 37, 39 | 31, 33, 26 |

So a thread now keeps its timer. In 11 s from the start, a real agent set it to under 1 ms 5 times in 536 on a shared oscillator, and twice in 3,395 on its own.
We also looked for a way with no timer. An observer could read the lower of the two models while an offer is pending, but it cannot tell whether the offer was there in time, and would step back if it was not.
The histories used to take every stall for one that the kernel sees. A new kind has stalls of up to 30 s that only the timer shows.
At first it passed without the late timer too, since all its models had one rate. With drawn rates, it fails without that timer by history 78.

With these changes, 20,000 fresh histories of each of the 17 kinds passed. Two soaks of 50 s, with six guests, observers and 311 faults, had no wrong or backward reading.
They still showed young stamps that lose their bound at a loss, and the private epoch whose end is not counted. A read took 1.07 times `clock_gettime` in one run.

## Tests that changed with the page

The rig lets 262 µs pass after each publication, and a held clock stands at the top of a quantum. Many expected values moved by those amounts. These changes went further.

| | tests |
|---|---|
| Stricter | Leads after alarms and markers: 67 µs to 0.2 ms, where up to 2.7 s was allowed. The counter jumps under every drawn marker. Order under undated markers. Stamps at any age. No read may wait for a dead agent |
| Gone with their mechanisms | Those of stopped clocks, `PATH.last`, allowances, and an earlier agent on the same page. The models of the page and of handovers |
| Weaker, and since made as strict again | Questions on a lost page. A handle that cannot follow, in the audit too. One disruption for threads that follow at once |
| Still weaker | A reading in a private epoch is held only to its own handle's. An observer's binds others only if it is SYNCED. A handle with no agent need not run on alone. One that has met a cut of the region does not see a later marker's date. A hold after a SYNCED reading may lead by 68 µs, where it was 1 µs and 1% of the time since. An upgrade whose old page is lost holds nothing up |

## Why it is not 3,000 lines

We went through both folders again for a mechanism that could go, and found only the list of used consents. What was won back added more than that took away. Each of the larger parts that are left keeps a promise of the manual.

| part | lines, roughly | what would go with it |
|---|---|---|
| Loans, read-only mounts and the count of filters | 500 | Containers and sandboxes that have only the clock's folder |
| Following, and new files under a running agent | 800 | Applications that outlive a lost file with no restart |
| Questions and retractions | 300 | `found_wrong`, and stamps that lose a false bound |
| Summaries and the quick read | 300 | A read that costs what `clock_gettime` does |

It would take about three of the four to get to 3,000.
