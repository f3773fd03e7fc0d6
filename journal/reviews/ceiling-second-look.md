# A second look at the ceiling: a soak, and its changed tests

The [ceiling](../ceiling.md) had been soaked for only two minutes, by its authors, and it changed about a hundred files of tests and checks. So a tester who wrote none of it soaked it and read the changes.

## The soak

A real daemon served 8 or 12 guests on three cores of a busy machine. Each guest ran three programs: as root, as a member by its group, or as an observer. Each reading lay between two of the reference.
The build had [streams](../streams.md) and the earlier entry into SYNCED.

| seed | seconds | kinds of fault | faults | readings, in millions | slowest recovery | found |
|---|---|---|---|---|---|---|
| 91001 | 70 | Agents and daemon killed, ended and stopped; pauses; marked freezes and jumps of up to 10,000 s | 197 | 5.4 | 0.27 s | 1 |
| 91002 | 70 | Those, load, and lost pages and regions | 215 | 5.4 | 0.26 s | 1 |
| 91003 | 200 | As the first, at twice the rate | 655 | 56.4 | 0.47 s | 1 |
| 91004 | 180 | Lost ceilings too | 430 | 11.2 | 0.51 s | |
| 91005 | 150 | Half of the markers by vmclock, so with no date | 598 | 20.1 | 0.45 s | 2 |
| 91006 | 150 | Pages and ceilings lost while no agent runs | 440 | 9.1 | 0.25 s | 3 |

| promise | result |
|---|---|
| SYNCED is within 1 µs, and every bound is true, for readings, stamps, UTC and TAI | Held. The worst SYNCED error that the record could prove was 398 ns |
| No thread goes back, even across epochs | Held |
| No member reads below another in the guest's epochs, under any marker | Held |
| SYNCED readings are in order among members and observers | Held |
| In the guest's epochs, nobody reads below a SYNCED reading after a dated marker | Held |
| A private epoch has no bound. A SYNCED handle is a member or an observer as its user says, also after following | Held |
| A marker adds at most 67 µs | The largest lead was 44 µs |
| The rate is within 500 ppm while SYNCED, SYNCED lasts as it said, and waits, cycles and watches judge rightly | Held |
| SYNCED returns in 3 s, and nobody drops out for another guest's fault | Held, in 606 recoveries |

1. `disruptions` does not rise as a handle leaves a private epoch. Every observer meets that after a marker. The manual says so, and the later runs allowed it. A program that watches only the count sees the first change of epoch, but not the second.
2. Twice a member read below an observer's SYNCED reading, by 728 and 37 µs, at an undated marker while the daemon was away. The manual listed that only for a jump, and there was none. Its limit is now worded for any undated marker.
3. A cut ceiling [takes the bound from young stamps](../bugs/stamps-lose-their-bound-before-a-handover.md). That was known only of the page and the region, where the soak saw it too.

Findings 1 and 3 have since been fixed, and 2 is [a proved limit](../bugs/jump-back-without-a-date.md). For 1, a bit in the handle's count notes the private epoch. The quick read already compares that count, so it has no more to do.

The soak did not try unmarked jumps, consents, alarms, snapshots or VMs.

By hand, a user who was no member could not write, cut, delete, rename or change the mode of any of the clock's files or the host's. It could not make a consent, mark the guest or save. A member's 42,120 readings meanwhile were all SYNCED.
Three containers had the clock's folder, read-only, and no `/proc` or `/dev`. They read SYNCED: one as an observer, one as a member by its group, one as root. So they did after a killed agent, and after a deleted page.

## The changed tests

| tests | as strict as before? |
|---|---|
| The table of pasts, `Terms`, `DrawnLosses`, `Leads`, `CopiedRegion`, the late alarms, the age of stamps | Stricter. Leads of 0.2 to 1 s have become about 0.2 ms, and the counter jumps under every marker |
| `LongWait` and `AfterALongWait`, and the late head in `Step` | Yes: the same death, and nothing may wait |
| Values that moved by a quantum or by 262 µs | Looser by just what the design costs |
| Those of `PATH.last`, stopped clocks and 0.4.0's agent | They went with their mechanisms |
| `Stress.ReadersFollow...` | **No.** It excused private epochs and never asked that a reader leaves one, so readers that never followed would pass. Each must now follow in each round |
| `Allowance` | **No.** It went with its class, and with it the check that a slow machine still publishes. `Step.NoneOnAMachineSoSlow...` has that again. The eight attempts cover a stall of about 11 ms each time, where the allowance grew to its maximum |
| `Questions.AreOpenedOnTheLastBound...` | **No.** It had lost the second loss, the stretch's exact start and "reported once". They are back. The stretch now ends at the restart, by the old clock's time |
| Four `Questions` of a lost region | They no longer asked that the agent calls the cut an alarm. They do again, once it has a new region |
| `EachMarkerCounts...`, `LoweredTrust...`, a handle on an unset page, a handle that met a cut region | No, and they follow changed behaviour. Each answer is still true |
| The judge's limit in a hold | Stricter, but after a SYNCED reading: 68 µs where it was 1 µs |
| The judge's order | No. Under undated markers an observer's SYNCED reading bound nobody, though other SYNCED ones are promised to be in order with it. It binds them again, and so it does the next epoch |
| The audit | Fewer excuses for leads. But it runs no older guest. It also overlooked a return to a private epoch, and now asks for a cause each time |
| `test_questioned_bounds.py`, the burst, the capture, the agent's status changes | Yes, or stricter |
| The planted overshoot, `test_operator.py` | Yes. Only the set-up changed |
| The simulator's unprivileged reader | No, but members are needed there now |
| Python's UTC bound | No longer asks for a bound at the first try. The manual does not promise one, and the truth is checked at each |
| The lucky path, now on the ring | It still shows the bug. But those 16 hosts no longer run with a lane, where they had no breach when we ran them |
| Mixed readers and releases, and the upgrade | No, as the upgrade now needs a restart. The new clock may begin 0.25 s below an old reader, in another epoch, and the upgraded guest's own dropouts are not counted |
| The application in VMs is a member | Yes for members. No observer was taken through a restore, and one now is |

The rewritten tests of consent were not read.

We tried `Stress.ReadersFollow...` with private readings held to the others again, and 70,977 of 1.9 million were lower. That was [a real loss against 0.5.0](../bugs/handles-disagree-after-a-loss.md), and is fixed.
We first took the size of those falls, up to 18 s, for a second bug. It comes from the rig, which moves the counter on by 262 µs at each publication.

## Promises that were reworded

| words | verdict |
|---|---|
| Observers get less order, members must be honest, and a marker adds up to 67 µs | They are the design, as it was decided beforehand |
| Order holds "in its epoch" | 0.5.0 also said to compare times only within an epoch. But private epochs are now common, and a handle stands in one where it ran on. So the same words cover less |
| `disruptions` does not rise as a private epoch ends | A sentence in place of a fix. It rises now |
