# Twenty separate machines

**The question.** Simulated disks, one kernel and one-minute runs could all hide something. Do the promises hold on separate machines, with real
power cuts and a real Prometheus?

**The run.** Twenty 4-core cloud VMs (AMD EPYC; speeds may differ between them), each a host with 24 guest processes, for 600 s, on the installed programs of
`f6740ee`. A further machine ran Prometheus 2.42 with the shipped configuration and rules. Each host recorded and checked its own readings with `tests/audit`.
That is the first run. [The repeat](#the-repeat), after the fixes, is at the end.

The simulator has every kind of fault but keeps its state in memory, and a run by hand has real disks but only signals. So we used both:

| hosts | how | what was done to the machine |
|---|---|---|
| 8 | the simulator's random faults: one on the ring alone, two in `windows` mode | nothing |
| 6 | by hand, with random kills, hangs, pauses and reboots; one in `windows` mode | 9 power cuts on four of them, three of which were saving up to 30 times a second. One disk was held to 20 operations a second for 285 s and one was full for 220 s, each through a cut. One host was frozen for 5 s |
| 1 | by hand | frozen whole for 115 s |
| 1 | by hand | its wall clock stepped by +1, -2 and +1 hours; cut off from Prometheus for 130 s |
| 1 | by hand, with one fault each for guests 7, 13 and 19 | nothing |
| 3 | by hand, with no fault; one in `windows` mode | nothing |

## The promises

| promise | checks | broken |
|---|---|---|
| Never backwards | 13,682,345,145 | 0 |
| SYNCED means 1 µs | 13,410,506,761 | 0 |
| HOLDOVER is honest | 254,354,209 | 0 |
| Within 500 ppm while SYNCED; never below half speed | 13.4 and 13.6 billion | 0 |
| No step | 13.4 billion | 1 |
| No overshoot | 35,008,609 | 0 |
| SYNCED again within 3 s | 20,673 | **76** |
| SYNCED through 400 ms without the daemon or agent | 7,108 | 0 |
| Calibration is durable, of 102,840 acknowledgements | 207,557 | 0 |
| It is used at the next start | 147,823 | 0 |
| Waits, stamps and UTC | 2.3, 63 and 65 million | 0 |
| No program ends by itself | | 28 agents, from the cause below |

Herds were not looked for here. The full disk refused 258 saves by name.

**All 76 late recoveries had one cause,** on three of the simulated hosts, which no one-minute run had met. Agents made the regions while there was no daemon,
or just after a power loss, and a rogue wrote over them before any daemon had seen them whole. Its own agent then refused its region with exit code 2. On one
host, so did all 23 other agents on the ring when they were next restarted. The simulator does not launch a failed agent again, so they stayed away until a
later fault did. `tests/audit/scenarios/unvouched-regions.toml` showed it in 12 s, and there the daemon refused the ring too. Since `e88f174`, whoever makes a region vouches for it.

**The step** was a leap of 6.4 µs, 60 ms after a frozen pause, that made just over half of what was left to correct.

## The worst guest of the worst machine

| | the 12 hosts run by hand | the 8 simulated hosts |
|---|---|---|
| dropouts | 0 | 5, in `windows` mode: four of under 1 ms after a daemon's restart, and one of 40 ms on a saturated ring |
| true error while SYNCED, p99 | 96 ns | 844 ns on the ring alone; 164 ns otherwise |
| true error while SYNCED, worst | 324 ns | 963 ns |
| recovery | 0.22 s | 14.7 s from the cause above; 0.99 s on the other five |

Errors are at the far end of brackets up to 150 ns wide. The simulated faults include one-way hidden delay, under which the clock gives up accuracy to stay SYNCED.

## One machine's trouble, and the alerts

The three untouched hosts had no dropout and no alert, and a worst error of 169 ns. The host whose wall clock was stepped and whose network was cut had no dropout either.

704 alerts fired. Each had a possible cause in the records of the guest or host that it named, and none of the 366 that the records required was missing. Under random faults
nearly every guest has a cause, so the quiet hosts are the real test. There, `CotimeGuestSilent` named guest 7, `CotimeGuestDroppedOut` guests 7 and 13 (a 50 ms
pause), `CotimeGuestRebooted` guest 19, and a 200 ms crash of the daemon raised nothing. `CotimeHostUnreachable` named the frozen host and the one that was cut off, and no other.

## The repeat

The same 20 hosts' scenarios and seeds, on fresh machines with the programs of `e88f174`. The 8 simulated hosts had the very same faults as before, and the machines
the same kinds of trouble at nearly the same times, with 9 power cuts. It was run once.

| promise | checks | broken |
|---|---|---|
| Never backwards | 13,707,982,716 | 0 |
| SYNCED means 1 µs | 13,465,182,463 | **799 readings** of one guest, from a defect of the simulator |
| HOLDOVER is honest | 225,237,431 | 0 |
| Within 500 ppm while SYNCED; never below half speed | 13.5 and 13.7 billion | 0 |
| No step | 13.5 billion | 0 |
| No overshoot | 29,776,272 | 0 |
| SYNCED again within 3 s | 20,731 | 0 |
| SYNCED through 400 ms without the daemon or agent | 7,148 | 0 |
| Calibration is durable, of 103,552 acknowledgements | 208,747 | 0 |
| It is used at the next start | 149,023 | 0 |
| Waits, stamps and UTC | 2.3, 63 and 65 million | 0 |
| No program ends by itself | | 0 |

On the three hosts that had been late, the slowest recoveries were now 0.55, 0.62 and 0.67 s. The step was not seen again, but nothing was changed for it, and
a step shows only if a burst of reads spans it. The full disk refused only 1 save this time, so it was the weaker test.

| worst guest | the 12 hosts run by hand | the 8 simulated hosts |
|---|---|---|
| dropouts | 0 | 4 of up to 10 ms, 0.3 s after the start, in `windows` mode. Two other guests had any: one of 151 ms after a resume, and two of up to 34 ms after a daemon's restart |
| true error while SYNCED, p99 | 187 ns | 847 ns on the ring alone; 142 ns otherwise |
| true error while SYNCED, worst | 335 ns | 975 ns |
| recovery | 0.18 s | 1.01 s |

The simulator's own judge, whose rules differ, gave the worst guest of every simulated host 1 to 3 dropouts.

708 alerts fired, and none of the 366 required was missing. The three untouched hosts had none, and the named guests and hosts were the same as before. One alert had no cause
in the planned faults: `CotimeGuestAssumptionFalse`, for the guest below. It was right.

### The bound that missed

On the host with seed 111, guest 15 resumed at 534.961 s from a frozen pause in which its oscillator was to step by 24.2 ppm. Its bound then shrank from 132 ns to 12 ns,
which no path here allows. For 21 ms it was SYNCED with the truth up to 52 ns outside that bound, though within about 120 ns of its time. The simulator's judge saw it too.

One edge of the interval had crept by about 1 ppm, so the proved frequency was wrong. We first suspected evidence kept from before the pause, or an oscillator past 500 ppm.
It was neither. The simulator puts such a step 10 ms before the resume, but a live counter is a table of straight segments, and in a 600 s run each was 52 ms long.
The guest's counter file had +15.5 ppm from 534.933 s and +24.2 ppm only from 534.985 s: an unmarked step of 8.7 ppm, 23 ms after the resume, where the envelope allows 0.25.
The guest did what the manual says of a false envelope: an exchange contradicted it 0.14 s later, and it started afresh. The first run had the same faults, and no such breach.

`5a15209` makes those segments 6.5 ms long, and the same file then has the whole step by 534.952 s.

To test the explanation, 8 guests got 48 frozen pauses of 0.5 s in their first 100 s, each with a step of 24 ppm, and only the run's length or the simulator was changed:

| simulator | length | segment | SYNCED readings outside their bound |
|---|---|---|---|
| before | 100 s | 6.5 ms | 0 |
| before | 215 s | 26 ms | 0 |
| before | 430 s | 52 ms | 9,639 |
| `5a15209` | 430 s | 6.5 ms | 0 |

The host with seed 111 was then run once more on `5a15209`, alone, on 4 cores of another machine. Every promise held, in 681,737,859 readings and 1,139 recoveries.
The other 19 were not run again.

Finer segments only moved the limit, to runs of 14 minutes and pauses of a few milliseconds; a pause that struck late could also have its step before it. So the table no longer
holds those steps, and the simulator rewrites it while the guest is stopped. `scenarios/cases/brief-migrations.toml`, with pauses of 0.2 and 1 ms, had 160 readings outside their
bound before that and none after, in one run each.
