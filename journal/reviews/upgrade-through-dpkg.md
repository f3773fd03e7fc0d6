# A host and its guest, upgraded through dpkg

The claim is that a host and a guest go from 0.7.0 to 0.8.0 through dpkg, in either order, with no wrong reading and nothing stored lost.
The tests show the guest's side, and the host's package alone. None has dpkg upgrade the host that serves a judged guest, or looks at that host's stored data afterwards.

The claim held in all six runs of this trial, and the changelog's steps needed no change. The packages were those of 9da0c2ea (0.7.0) and 5ea81a05 (0.8.0).
Later commits changed the daemon's event log and the servo's acquisition, and were not tried.

## Method

[`trial.py`](../../experiments/dpkg_upgrade/trial.py) boots one emulated machine with systemd, and installs 0.7.0. The packaged agent is a process guest of the packaged daemon.
A reader, built against 0.7.0's header and library, sleeps for 1 ms between readings. It checks each against the machine's `CLOCK_MONOTONIC_RAW`, which is the reference, and against the reading before.

1. The agent is stopped for 3 s and the daemon for 33 s, to fill the logs. A calibration is saved.
2. dpkg upgrades one side, with `cotime-tools` and `libcotime0`. Over 5 s later it upgrades the other side.
3. A second copy of the reader starts, and so gets the new library. The first still has the old one mapped.
4. The daemon is stopped for 5 s. Exchanges must go on, which shows that the standby serves.

The state folders are copied out before the upgrade and after each half of it, and [`compare.py`](../../experiments/dpkg_upgrade/compare.py) checks them.

## Readings

No reading of any step was outside its bound, unbounded, or earlier than the one before. Each run kept one epoch and had no disruption.

| first | vCPUs | readings in the host's upgrade | in the guest's | in step 4, old and new library | SYNCED | widest bound |
|---|---|---|---|---|---|---|
| host | 3 | 12,353 | 9,116 | 5,009 and 4,646 | all | 347 ns |
| host | 3 | 15,094 | 7,827 | 4,661 and 4,133 | all | 336 ns |
| guest | 3 | 12,187 | 9,373 | 4,791 and 4,484 | all | 335 ns |
| guest | 3 | 10,108 | 9,496 | 4,387 and 3,857 | all | 319 ns |
| host | 1 | 8,248 | 6,571 | 7,452 and 7,334 | none | 31 µs |
| guest | 1 | 7,680 | 7,094 | 7,350 and 7,244 | none | 33 µs |

With one vCPU the daemon and the agent never run at once, so the guest was not SYNCED on 0.7.0 either. Those two runs judge bounded readings only.
As a control, each run ended with a reader whose reference was 100 µs off. It found over 99% of its readings outside their bounds.

## Stored data

These held in all six runs. The counts are those of the four with three vCPUs, before the upgrade.

| what | count | afterwards |
|---|---|---|
| the settings | 4 files | the same hashes |
| the calibration | 2 copies | both `ok`, with the same names, and the saved version or a later one |
| the guest's log | 5 to 8 events | the earlier bytes and events, then the new agent's start |
| the host's log | 1 or 2 dropouts | the earlier bytes and events |
| the roll | 2 stretches | each one kept or lengthened |
| the two records of SYNCED time | 6 to 11 stretches each | each one kept or lengthened |

Either copy of the calibration would be repaired from the other, which could hide a loss. So the second run of each order also checked that both databases kept their inodes.
The comparison failed, as it should, when the roll or either log was emptied in a copy.

## What this does not show

- The guest is a process, so no carrier, libvirt hook or host's pass took part. The reader does not judge UTC or TAI.
- An emulated machine takes long over a reading, which widens the bracket around it. An error smaller than that bracket passes.
- The image has no record of Debian's own packages, so dpkg ran with `--force-depends`. That also let one machine hold both releases between the two halves. apt would upgrade them together.

Two earlier attempts ended before any upgrade, through the trial's own set-up. An agent that ran as root made the regions' files first, and the daemon could not open them.
With `User=cotime`, 0.7.0's unit still gave the state folder to root. So the trial's drop-in also replaces that unit's `ExecStartPre`. 0.8.0's unit follows `User` itself.
