# One order for calibration records

**Superseded in part** by [upgrades from 0.7.0 only](upgrades-from-0.7.0.md#two-things-that-are-still-written-for-070). A mailbox's old form is still written, but is no longer read.

An acknowledged record must outrank every record that was drafted before it, whichever disk comes back empty, old or restored.

## Why versions cannot give the order

A save that fails leaves a version on one disk. While that disk is away, nobody knows that the number is taken, so a later, acknowledged save may get a lower one.

| Option | Verdict |
|---|---|
| Let a lone copy get only one version ahead, and let the host win ties | Not tried. It covers one host. A guest that moves has a disk on each host, and any of them may hold the lone draft |
| The guest's own clock | No: it goes back with a snapshot just when the guest's disk does |
| The date of the draft, by the host's UTC | Chosen. A draft is also dated after every record that its agent knows, in case that clock was set back |

If the later record has the lower version, it is renumbered above the other, so versions still only rise. Releases before 0.5.0 rank by version, and so agree with the result.

## Two flushes for a save

Dates alone fail if a host's clock is set back. So a draft is first stored as tentative, and ranks just above the record that it follows. Only when both disks have it is it stored again with its own rank, and only then acknowledged.
A failed draft is thus either tentative, and below any later confirmed record, or known to both disks, so that the next draft is dated after it. It costs twice the flushes, and the daemon's budget for each guest is doubled to match.

Records that have lost their dates are the subject of [undatable-failed-save-outranks](bugs/undatable-failed-save-outranks.md).

## One merge

`Ledger` holds the newest record for each region, guest and host, and both programs use it. A sync merges the disk, memory and the fresh records, and so only adds. The limit of 16 displaced records for each region stays.

## Beside earlier releases

The date takes the seven high bytes of the format field, which no release reads. A mailbox keeps its old form in its old place, and the whole beside it in spare room. A reader believes the whole only if its start matches.
So going back loses only the dates. tests/storage/store/test_releases.py runs the real programs of two releases through every mix, with either disk lost at each step.

## The property test

`DrawnHistories` in tests/storage/store/histories_test.cpp draws saves, failed saves, kills, moves, changes of identity, and disks that are wiped or put back in mid-run.
Built against the store of 0.4.0 (5f774ca), with only its calls adapted, it failed on 123 of its 160 seeds, and all seven chosen histories beside it failed too. It now passes on all.

## Versions and automatic saves

An agent's first save takes the host's UTC in milliseconds as its version, or adds a million if that would be no higher. Later ones add 1. If the loser of a merge has as high a version, the winner is given the next one.
A repair takes seconds if the damage changes a file's size or time, and otherwise up to ten minutes.

The agent also saves by itself while it is SYNCED: within seconds if nothing is stored, and afterwards only when a value has moved. To spare
the disks, such saves grow rarer, down to one in 10 minutes. A host's guests take turns, so each waits up to 1 s for every hundred guests.

`save` waits up to 3 s for the agent to measure the values. If it cannot, it saves the stored values again, or fails if there are none.

A stored value changes only on evidence from the path. A restarted agent goes on with what the one before it had learned.
The part of a stored asymmetry that [fades out of use](../docs/internals/synchronization.md) is saved again as it was, so `cotime status` may show a smaller value than `show` does.
