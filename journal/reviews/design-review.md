# The design review

A model that had written none of the code read `src/`, `include/`, `bindings/` and `examples/` against the rules of style and the design.
It read the timing path first. It did not read the simulator's report or all of its scenario parser, and read tests only where it changed
them. Faults were found by reading, except where the table says otherwise.

## Faults

Each has a test. All but the two about contradictions were seen to fail before the fix.

| fault | cause | now |
|---|---|---|
| With the daemon dead, the agent went on feeding chrony along the host clock's last line, for up to `max_unchecked_s`. After a fast slew, that line is soon far off, and chronyd steps to whatever it is fed | The feed asked only for SYNCED, which used to end 1.5 s after the daemon. A shared oscillator made that 30 s | It also needs a look at the host's clock since its last sample. Asking for a bounded translation was rejected: that ends after 20 ms, so a busy host would make the state flicker, and with a declared limit it never ends |
| A guest on a new timescale, or back on its host, did not use its stored calibration, though `started_from` said that it had | The timing thread took an offer only if its checksum had changed. It could also take one just before the new timescale voided it | Offers are numbered, and taken after the round has read the timescale |
| A host that lied about its stamps could make the clock run backwards, at 11 and 34 times real speed in 2 of 20,000 seeds | A stalled round updated the Kalman filter without confining its frequency, and a clock without evidence runs at that frequency. A property test met it during the review | The special case is deleted, and both seeds are pinned |
| A stretch that was found wrong kept its bounds if the next publication was dropped | The contradiction was handed to the page once | It is counted until the page shows it |
| An agent killed just after a contradiction left a successor that kept the refuted model SYNCED | Evidence is kept before its model is published | Evidence that is younger than the page's model counts as a contradiction |
| The agent's timing thread allocated four times when its region was replaced | It worked out the file's name itself | The main thread does, and a test counts allocations |
| The control socket now and then answered an oversized request with a broken pipe | It hung up while the client still wrote. Its test failed once during the review | It reads to the end of the line first |
| `transport` read a clock of the machine | A fix made during the review marked deleted regions there. The test of the boundaries caught it | The tool does the marking |

The first two are of one kind. Each feature was right alone, and leaned on something that another then changed.

## Structure

| found | now |
|---|---|
| Words of our own: course, notice (which meant three things), sight, probation, scatter, belief | Clock model, host status, snapshot, hold-down, delay variation. `identity_of` named both a hash and an inode, and the second is now `file_identity` |
| `timespec` was converted in ten places. Socket addresses, blocked signals, random words, the installed prefix, the walk of `/proc`, a guest's region by name, and the complaint that is logged once each stood two to four times | One small header each |
| Fields that were still written and no longer read: a report's `host_time` and `has_vmclock`, the region header's timescale, the services' host id | Deleted, with one unused function |
| civetweb and curl were needed to build, since prometheus-cpp's CMake package asks for them | It is found by pkg-config |
| `platform/process` had four jobs, and `platform/mapping` two | Split |

A search for repeated lines found none of this: its 24 pairs only had the same shape, mostly lists of constants or options. The copies were
too short for it. Linking with `--gc-sections` at `-O0` found two unused functions, one of which tests need. It cannot see a field that is
only written, and cppcheck's 27 reports were all but one false.

## Left as it is

| what | why |
|---|---|
| `Asymmetry` has over a dozen thresholds, against the rule that one rule beats five | It moves only the estimate, never the bound. [asymmetry.md](../asymmetry.md) has its trials. It is the first place to simplify |
| A reader that is out of descriptors, and must map a new region, makes a child process inside `cotime_now` | Without the region it would lose order at the next marker. A sandbox that kills on `clone` would kill it there |
| The timing threads make system calls: a timer around some publications, and `open` and `mmap` for a replaced region | None waits for a disk or for another thread |
| An idle agent looks for a deleted region only every 900 ms, unless that was voided | A wake-up costs as much as a round. An outage that loses the regions is that much longer, and is not among those that are promised to cost no dropout |
| The daemon reads the timescale's record from its state folder before it serves, if the one beside the regions is gone | Otherwise it might serve under a new epoch for nothing. A hung disk holds up that one start |
| The narrowest of several brackets is chosen in the daemon, the chrony feed, `qualify` and the simulator | Each is a few lines on other clocks, and the last two must not share code with what they check |
| The words `floor` and `ramp` | They are in settings and scenario files |
| Virtual time models the page and the daemon's I/O | All that decides anything is shared. The two can drift apart, and only live runs would show it |
| The library reads the boot id itself, as does `platform` | It compares the raw bytes with the page's, and must fail with an errno |
| Two ways to print a span | The report keeps whole nanoseconds up to 10 µs, where the promises' limits lie. The tool wants three digits in a narrow column |
| A hand-written edit distance, and systemd's one datagram | Each is about a dozen lines. Linking libsystemd would tie every build to systemd's packages |
| A `--state` that cannot be used does not stop a program | Time comes first. It is logged, and saves fail |

## What the checker may excuse

These are from the review of 0.2.0, and still hold.

- An unbounded clock that merely holds, while the truth passes it, has not overshot. A crossing is also excused if a freeze or jump came between its two readings.
- A pause excuses one spell outside SYNCED, and not everything until a SYNCED that lasts. The wider excuse had booked a real dropout as recovery time.
- A guest whose readers never opened the clock breaks the recovery promise. It used to pass, having no reading to be wrong.
- Hidden delay excuses a recovery only above 1,300 ns. The synchronizer's own tests suggested 1,400, and virtual time held there. Live, on 0.2.0, one run of 8 guests each:

  | hidden delay, ns | median bound, ns | SYNCED again within 3 s |
  |---|---|---|
  | 1,000 | 703 | held |
  | 1,200 | 719 | held |
  | 1,300 | 863 | held |
  | 1,400, by default and on the ring alone | 911 | broken in both |

  The limit is thus set by what this product proved on one machine, not by physics alone. A machine with a slower round trip may break the promise below it, and the checker will say so.

## The review of 0.4.0

A model that had written none of it read the responders, the rounds, the cycle and the waiter, the clock page's readers and writer, and the rescuer.
For each it asked what happens if one thread stalls between two instructions while the others go on. It also read every test that this release changed or deleted.
It did not read the simulator, the synchronizer's mathematics, the Python binding or the packaging scripts.

### Faults

| fault | cause | now |
|---|---|---|
| A reader could go back, or read a torn entry, when its page was ended by an agent that lost its CPU | The stop's generation was the last one plus 2^58, which is the same slot. So the stop showed as soon as it was written, even if its store was then dropped for coming late | It takes the next slot. `Loss.AStopThatComesLateLeavesTheEntryInForceAlone` failed before |
| A guest could be SYNCED and wrong while the reference misbehaved | One responder raised the alarm while another went on answering, for up to 250 µs. A guest could rebuild its bound from that, and later troubles in the same hold-down raise no alarm | No Follow_Up is sent unless the reference's standing is fine after the last stamp |
| A responder that had slept through a trouble published a time that nothing vouched for | Its proof began again, and a proof's first check cannot fail | It serves nothing for a hold-down of its own |
| An alarm could date a new timescale with the old one's time | The time and the timescale were loaded one after the other | The timescale is loaded on both sides. This one has no test |
| The sweep of every lane, once in each tick, could be lost. A newcomer on a used port counted as one rejected message | Both rested on what a single thread had known | The responders share them |
| A crashed daemon took over 0.8 s to end if a real-time loop held one of its cores, and kept its lock meanwhile | A responder was confined to that core, and a thread must run to end | A starved responder is moved, and may then use any core |

The first was found in a fix that was minutes old. The next four are of one kind: a rule that one thread had kept by its order of work alone.

The last took two tries. We killed a daemon on three cores, with a `SCHED_FIFO` loop on one of them, and counted the runs in which it ended only when the kernel's throttle gave it a turn:

| the daemon | loop began | runs that waited |
|---|---|---|
| 0.3.0 | 0.15 s before | 2 of 8 |
| each responder on its own share of the cores | 0.15 s before | 4 of 4 |
| a starved one is allowed all cores | 0.65 s before | 6 of 8 |
| it is also moved | 0.65 s before | 3 of 16 |

We had guessed that a wider mask would be enough. But the kernel does not move a runnable thread whose core is still allowed, and on this machine no balancer did.
In the three runs that remain, no responder was on the loop's core. Another thread had last slept there, as with 0.3.0.

No fault was found in the cycle, the waiter or the rescuer.

### Tests that this release changed

| test | verdict |
|---|---|
| The lead before a deadline may leave 1% of wake-ups late, where 0.5% was allowed | **Restored** to 0.5%, which it meets |
| A burst's spinning for a dead daemon was bounded on two paths, and then only on one | **Restored.** The limit itself rose from 0.39 to 1.2 ms, since a guest now spins for a glance |
| A region with no name and no descriptor could be either voided or reported | **Restored.** The test now works out which of the two its user can do |
| Three tests wait 150 ms after they kill an agent, before they ask for its status | **Weaker,** by a choice: `status` no longer waits for a round that is not yet due. What it says meanwhile is still true of the applications. The changelog says so, and a unit test holds the rule |
| A guest may be wrong for 2.25 s in `not-shared`, where 2 s was allowed | **Weaker, and the old limit was luck.** Of 1,000 fresh guests, 14 exceed 2 s, and 9 with 0.3.0. The worst are 2.13 and 2.25 s. Nine in ten are still held to 2 s |
| The agent's background threads may wake twice a second, and the rescuer as often again | **Weaker,** by the rescuer, which a guest beside a real-time task needs. The other limits stand |
| An own oscillator need not learn a ramp, and `hidden-asymmetry` need not hold over by second 23 | Both demands were withdrawn. Their replacements are strict, and so is `slow-path`. No test is an expected failure |
| The tests of rounds, of changing cores and of a daemon that keeps to one core | They went with their mechanisms. The tests of glances and responders hold the same promises |
| An own oscillator slows down after three late rounds, not one | The test is new in this release, and still asserts the exact period of each round |
| `cotime_cycle_here` is not exported, and `cotime_cycle_step` has no manual page | As for their twins in `cotime_wait_until` |
| The tests of readers that follow a new region, and of version 1 | Version 1 is withdrawn. The others became the tests of losses and confined readers, which allow a new epoch and check order across it |
| A reader whose agent is silent makes four loads from the device, not three | Only in the closer look that it takes four times a second |
| The doctor no longer warns of a host's unsynchronized clock if no steering limit is declared | Required: a healthy host gets no advice. With a limit, it still warns |
| The check for herds passes guests that mostly keep their phases | Required: guests that slow down in their own places were taken for a herd. **Slightly weaker:** it misses a herd that under half of them join, and slow guests that move by whole ticks |
| A wait must sleep only if it lasts four times the machine's median wake-up lateness | New in this release, and the promise holds only where wake-ups allow it. A prompt machine is tested as before |
| A clock that is set from stalled samples must never be ahead, where it had to keep its first error | It now starts at the interval's early edge, by design. Stricter on overshoot; its drift is checked only against its bound |
| The slice is judged by the share of a CPU that the daemon is denied, not by its mean wait | New in this release, and stricter: under 5%, and a quarter of 0.3.0's |
| Two tests skip under ThreadSanitizer | It allows no thread after a fork. They run in every other build |
| The independent checker | Stricter: its excuses for lost order are gone. A reader that cannot open a new page is excused from following it, and tests plant a breach beside each excuse |

### Size

| lines outside `src/sim` | 0.3.0 | 0.4.0 |
|---|---|---|
| `clock`, and `publish`, which came out of it | 3,469 | 4,342 |
| `host` | 2,837 | 3,244 |
| `guest` | 2,732 | 3,081 |
| `vm` | 1,437 | 1,691 |
| `platform` | 1,306 | 1,560 |
| `cli` | 3,481 | 3,730 |
| `sync` | 2,710 | 2,575 |
| the rest | 6,368 | 6,712 |
| all | 24,340 | 26,935 |

The release was meant to delete about as much as it added, and it did not: it added 6,407 lines and deleted 3,812. `src/clock/page` alone is smaller than it was, at 3,299 lines, but only because
the writer has moved out. The growth is features: the cycle, the rescuer, the responders, transient VMs, and surviving a file that is cut short.

The review found almost nothing to delete. Linked with `--gc-sections` at `-O0`, the three programs and the library leave no function of the product unused. A search for fields that are
only written found none, and the search for repeated lines found only like shapes. What it did change:

| found | now |
|---|---|
| `Writer` also kept and stopped the pages that it had handed over from | `EndedPages`. That made the first fault above testable |
| Examining a file stood five times, and pinning a thread three times | `platform/file_facts.h`, and `keep_on` |
| `Snapshot` and `Standing` each had several meanings, as had `Devices`, `Timescale`, `Launch`, `Loan`, `Record` and a dozen nested or local names. "Watchdog" was a process and a timer | What a guest sees is a `View`, a prompt store has a deadline, and the others have names of their own |
| Includes that nothing used, and one compiler warning | Gone |

### Left as it is

| what | why |
|---|---|
| One responder at a time updates the translation to UTC, so one that is starved in there holds up the others' updates | Its model has a single history. Readers age the bound, so UTC goes to HOLDOVER and is not wrong. The watchdog did not notice one hung responder among four, until [0.5.0](../bugs/one-hung-responder-goes-unnoticed.md) |
| A daemon that crashes within half a second of a real-time loop's start still waits for the throttle | The starving has not been noticed by then. Keep the daemon off cores whose tasks never yield |
| Each responder has its own rate limit for a guest, so four may take four times as much | Only one listens at a time, and a shared count would cost each request a cache miss |
| `Reader` is not split further | Mapping went to `Pair`, following to `Tracker` and sleeping to the waiter. What remains makes readings and stamps, which share one fast path |
| `Options`, `Service`, `Server`, `Arguments` and `Round` each name more than one type | Each has the same meaning in its own program, command or class |
| The simulator has names that the product has too, such as `Verdict` | They are in another program's namespace. Its `Outcome` means what the library's does |

## A second reading, for size

Another model that had written none of it read `cli`, `config`, `control`, `monitor`, `platform`, `qualify`, `store`, `vm` and the agent's services, looking for what could go.
It did not read `clock`, `publish`, `sync` or `rounds`, and read only parts of `host` and `transport`. It took out 76 lines, and a fix put 23 back. **The release is still about 3,000 lines larger than 0.3.0.**

| found | now |
|---|---|
| `cotime new-epoch --all` stopped at a guest that had ruined its region, and left the later ones without consent | It goes on, as `mark --all` and `attach --all` do. This has a test |
| The manual said that a guest's counts start again only when it boots. They also do if its page or region is lost while no agent runs | The manual and the runbook say so |
| The control socket let commands come and go under a lock, counted the running calls of each, and waited half a second for one to appear. Each service removed its own | The commands are fixed before it listens, and it ends before the services do |
| `Mapping` moved itself by swapping seven fields, and examined files by hand | A `unique_ptr`, and `facts_of` |
| Listing a folder that may be missing stood three more times, the help of `--connect` three times, and the check of chrony's socket path twice | Once each |

Linked with `--gc-sections` at `-O0`, the programs leave only eight methods of `config::Table` unused, which the simulator needs. A count of every name in the headers found no unused field.
The search for repeated lines again found only like shapes, and boilerplate.

### Left as it is

| what | why |
|---|---|
| Those methods, and `clock::PageModel`, serve only the simulator and the tests | Each belongs beside the code whose rules it shares. Moving them would only change the count |
| Four places write a draft and then give it its name | They differ in what matters: whether they replace a file, flush it, or keep its owner |
| `platform/placement` and `platform/scheduling` have one job between them | Joining them would save only their headings |
| `StatusChanges::observe` is a chain of special cases | Each is a documented cause in the guest's log. We found no one rule for them |
