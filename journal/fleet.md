# Twenty separate machines

**The question.** Simulated disks, one kernel and one-minute runs could all hide something. Do the promises hold on separate machines, with real
power cuts and a real Prometheus?

**The run.** Twenty 4-core cloud VMs (AMD EPYC; speeds may differ between them), each a host with 24 guest processes, for 600 s, on the installed programs of
`f6740ee`. A further machine ran Prometheus 2.42 with the shipped configuration and rules. Each host recorded and checked its own readings with `tests/audit`.
It was run once.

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

Herds were not looked for here. The full disk refused 258 saves by name.

**All 76 late recoveries had one cause,** on three of the simulated hosts, which no one-minute run had met. Agents made the regions while there was no daemon,
or just after a power loss, and a rogue wrote over them before any daemon had seen them whole. Its own agent then refused its region with exit code 2. On one
host, so did all 23 other agents on the ring when they were next restarted. The simulator does not launch a failed agent again, so they stayed away until a
later fault did. `tests/audit/scenarios/unvouched-regions.toml` shows it in 12 s, and there the daemon refuses the ring too.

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
