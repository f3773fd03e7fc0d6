# Judging readings across lost files

## The problem

Random faults broke nothing in 500 million readings of 0.3.0, while chosen sequences of deleted and replaced files did. The simulator had one such fault: a daemon that came back to new regions.
Drawing more of them was easy. The difficulty was the checker, which kept one latest time for each guest, and so knew nothing of epochs.

## What the checker compares

| option | result |
|---|---|
| one latest time for the guest, as before | It accuses a confined reader. That reader stays in the old epoch, on stairs that lag the new page |
| a latest time for each epoch | It misses a step back from one epoch to the next, which is promised not to happen while the agent lives |
| **one for each epoch, and a reading must also pass those of earlier epochs** | Chosen. The second rule is dropped only where no agent lived through the loss |

A first version also let a handle read UNSYNCED for a while after its page was truncated. The library turned out not to need that, so the allowance was deleted.

A scenario key for confined readers was tried first. `--random-faults` would have had to append a `[[group]]`, which TOML refuses after an inline `group = [...]`.
Now every guest that can lose a file has one confined reader, and there is no key.

## The rules in force

When a guest loses its clock page or its region, it gets a new page in a new epoch. The checker then goes by these rules.

| what | rule |
|---|---|
| order within an epoch | always holds |
| one handle's own order | always holds, across epochs too |
| order among handles, from one epoch to the next | holds, but for the known bug `handles-disagree-after-a-loss`. That covers the one epoch begun by a loss that no agent lived through, and a private epoch taken within 3 s of a cut. The report names it, and gives its size as `disorder_after_loss_ns` |
| an observer's SYNCED reading | binds every later SYNCED one, and every other if markers have dates. A later epoch is excused after a loss that no agent lived through, or a cut once the regions' folder has been lost. A private one is excused after any loss |
| a reader whose clock has never been set | breaks order if it reads UNSYNCED after another has had a time. After a loss that no agent lived through, that is the same known bug: for 3 s, or for good if the reader is confined |
| a reader that stays in the old epoch | is not compared with readings of the new one. A confined reader's time outside SYNCED counts until the first loss |
| dropouts | count, with the cause `lost_file`, until the guest has run freely for 3 s. They are not avoidable, since a handle must map the new page |
| recovery | the 3 s run from the loss |

## What it found

- On the code from before pages and regions were paired, `scenarios/cases/lost-files.toml` killed three readers with SIGBUS, stopped two agents from starting, and took one clock back by 390 ms.
- After the pairing, one fault remained, in 4 of 32 random runs of 30 s. An agent moved to a new region before the host had vouched in it. It rightly gave up its bound, but counted no disruption,
  so `cotime_synced_until` was not kept.
- One of those 32 runs showed a fault of the checker. A reader that took its first reading just after a marker did not know that the clock was held, and called its standing still a breach.
