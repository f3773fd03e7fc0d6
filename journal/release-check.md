# The check before release 0.6.0

A tester who wrote none of the product extended [the independent check](independent-check.md) to what is new since 0.5.0, to 512 guests, and to the way in which systemd runs the programs.

## What is promised, and what checks it

[tests/audit/README.md](../tests/audit/README.md) has the whole list, with each rule. These were new:

| promise | checked by |
|---|---|
| Members keep one order. An observer keeps its own, and that among SYNCED readings | `never_backwards`, as before. Who is a member is the library's own word |
| A kernel timestamp is converted with a true bound | `bridge` |
| A cycle's descriptor rings shortly before each tick | `cycle_descriptor` |
| A cycle on UTC or TAI has a true bound, keeps its schedule, and is trusted for as long as it said | `cycle_bound`, `trusted_until`, `polled_tick_early`, `polled_tick_result` |
| `cotime run` keeps a loop in phase, never sets its clock back, and signals each loss of trust | `run_phase`, `run_clock`, `run_signal` |
| `cotime wait` ends once the clock is SYNCED, or at its timeout | `wait_command` |
| Python's readings, waits, stamps, translations and bridges mean what C's do | the same checks, on a Python program's record |
| The host's source is the time daemon's word, and fresh | `source_true`, `source_fresh` |
| `cotime audit` calls no time good in which a reading was not SYNCED, and knows calm time | `audit_good`, `audit_bad`, `audit_knows` |
| A hung disk holds up neither the watchdog nor a restart | `signs_of_life`, `recovery_3s` |

`tests/audit/test_features.py` shows each new check failing on a made-up record.

**Not checked:** trusted ticks on TAI, since the machine has no TAI offset; ptp4l as the source; a daemon or an agent with real-time priority, since the machine refuses to raise that limit;
`cotime wait --margin`; the report of `cotime run`, and its runs on UTC; cycles in Python; and the order between Python's readings and other processes'. A run by hand cannot freeze or move the counter.

## The old rig, judged

Its method is sound: it brackets every call, and shares no code with the product. It had these gaps.

| gap | now |
|---|---|
| It never set `NOTIFY_SOCKET`, and it killed whole process groups, so `cotime-disk` never ran | `packaged = true` does as the units do |
| It excused disorder between epochs after any loss with no agent. Since [the bequest](bequest.md), the manual allows that only after a cut, or if the ceiling goes with both page and region or after a jump | It excuses just those |
| Faults that were due during a slow boot were dropped, with no word | They are dealt late |
| An observer may be in another epoch for 3 s after any disruption, where the manual says until the clock has a bound | Unchanged |

**The simulator's judge is still wider than the manual.** `Timeline::orphaned` covers every loss with no agent, and `Check::kUnset` lets a confined reader go back to UNSYNCED, which no page allows.
We did not narrow them. Its live tests draw fresh seeds, so a narrower rule needs a soak first.

## Fuzzers

| parser added since 0.5.0 | fuzzer |
|---|---|
| The record and ledger of events, and the daemon's handover | `events`, as before |
| Replies of ptp4l and chronyd | `source`, as before |
| Streamed corrections | `server` writes over them. `tests/transport/stream_test.cpp` tries every damage to two adjacent bytes |
| Times, windows, periods and signals on command lines; `time_source`; the ELF and `#!` headers that `cotime run` reads; QEMU's arguments in a definition | `commands`, new |
| `COTIME_RUN`, and the ledger that a program can write | `run`, new |
| The ceiling, the region's note, `last-page`, 0.5.0's copy of the last entry, and lines of `/proc` | `clock_files`, new. It damages the note, and forges none with a right checksum |
| A whole page of 0.5.0, and the deputy's reply | none |
