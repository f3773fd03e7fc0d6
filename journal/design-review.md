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
| `Asymmetry` has over a dozen thresholds, against the rule that one rule beats five | It moves only the estimate, never the bound. [asymmetry.md](asymmetry.md) has its trials. It is the first place to simplify |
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
