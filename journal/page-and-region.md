# A page and its region belong together

**Superseded** by [one rule for lost files](lost-files.md). A page still belongs to its region, but the copies, ties and stopped pages are gone.

## The problem

A reader's time depends on the region that it sees: one that sees a marker stands, and one that does not runs on. Release 0.3.0 let a page change its region,
and let a deleted page be copied back, all in one epoch. So every reader had to find the new file at the same instant. Four mechanisms chased that instant: a cloned
child for readers with no descriptor, a back-off, stairs that the agent led, and a deleted page that was kept current. Chosen sequences of faults got past each.
A guest was SYNCED and 2 s wrong, because a fresh tmpfs gave the new region the old one's inode. One handle read 30 s behind another.

## Options

| Option | Outcome |
|---|---|
| Keep the epoch, and patch each hole | Rejected. A reader that may not open, connect or clone can never find the file, so some readers always disagree. |
| Keep the epoch for handles that follow, and give a private one to those that cannot | Gentler, but a handle that follows late would see its first epoch come back. And following costs a reading that is not SYNCED either way, so no dropout is saved. |
| A new page in a new epoch, reached by the code of `cotime_open` | Chosen. |
| A page in a sealed memfd, which nobody can shrink or delete | It has no name, so it dies with the agent, and loaded 0.3.0 libraries cannot open it. Files on tmpfs refuse seals. |

The identity that ties the two is in each entry, not in the page's header. A 0.3.0 agent writes zero there, so after a downgrade new readers go by inodes again, as that agent does.

## The reader that cannot follow

It sees no marker. If it runs on the counter, a marked leap of an hour puts it an hour ahead, and it goes back when it follows (Spin: `RUNS_ON`). If it stands, every sample gets one time.
So the agent stops the old page and raises it in each round. Stopping is a store that lowers the clock, and so has the trap of [order-without-marks.md](order-without-marks.md):
it can be late. The cure is the marker's own. Flag first, read the clock afterwards, and let a reader between the two wait (`STOP_FIRST`, `NO_WAIT`). Only readers that have failed to follow wait.
We guessed that 50 ms of waiting was enough. On a full host the agent was descheduled for longer, and a reader went back by 1.9 ms. The stop is now also a prompt store, which leaves 2 µs.
Stopping 2 µs ahead would close that, but put the old page above the new one whenever a marker followed at once.

The new page may not start at its region's marker, though that is the truth. The old page's readers may have read a leap that the marker never told them of (`FROM_DATE`).

## No agent, no order

The next agent cannot know where readers stand: at a marker in a region that it cannot open, or on a counter that leapt. Continuing the old model was what put one handle 30 s behind.
So its page starts unset, in an epoch with random top bits. The guests of one host share their first epoch, so the agent must know that its page is not the boot's first.

We guessed that the region's claim would do. The independent check lost both files, and the first epoch came back; hence the note in the state folder. It then wiped that too and left a copy of the page,
so any remnant now counts, and the note is written again whenever it is missing. The note was first a symbolic link, to need no data block. A dangling link broke copies of the state folder.

An unset page made new handles UNSYNCED in mid-boot, so it gets its name only when it is set. Handles that stood at a marker on the lost page then stood until the daemon was back: 12.8 s in one run.
So the marker's date may set the new page. Handles that had run on would go back to it by the length of the outage, so a handle follows to such a guess only once it is no lower.

## No system call

0.3.0 called `stat` four times a second once the agent was silent, since a new agent could not reach a deleted page. The region can carry that news instead: a claim for another page.
`stat` remains only when nobody writes to either file, and then never in a SYNCED read.

A read cannot know whether a filter will kill it, short of a system call. Filters that forbid sockets are common, and `/proc` counts a thread's filters, so a read connects only under those that `cotime_open` has survived.
If both files are lost with no agent and no daemon, old handles stay SYNCED on a region that no name reaches. `cotime mark` took a running agent for proof that they had followed, and exited 0; the check caught it missing a marker.
It now goes by the claim, and as root reaches the old region through `/proc/PID/map_files`.

A filter that kills for `openat` still kills a reader whose files are lost. The only cure would be never to follow.

## A file that is cut short

| Where a reader finds its last model | Outcome |
|---|---|
| Nowhere: it reads UNSYNCED | Time goes to 0 with the agent alive. |
| A copy in the handle | One slow read for each publication, and idle handles hold older models than busy ones, so they disagree. |
| A copy in the region | 32 more stores a round to memory that may be uncached. |
| A copy in a second file | Chosen. It costs a read nothing. |

The first version flagged the ending only in the page, which these readers no longer have. The check saw them go back by 0.68 ms, and by 6.9 ms on a full host.
The copy was also written just after each flip, with no settling. Under ThreadSanitizer, which widens that window, 7 of 35 stress runs went backwards. Its readers now wait until the entry is settled.

## Ties

0.3.0 tied an unbounded clock to the host's time whenever that had changed, however stale it was, and cleared the tie at every disruption. The first gave a leap of 0.87 s, and the second one of 4.9 s.
Any time that the host has passed is a true tie, so one rule replaces both: keep the tighter.

That alone left a lead of 60 ms after 6 s, because readers age a tie by 1%, and loaded libraries fix that figure. The agent now carries the tie along itself at 0.1%, which gives a tenth of that.
With a tie that survives a marker, the clock can also run again without a daemon (`RUN_ON`, `NO_TIE`).

## The late flip

Readers waited out 2 ms of gap at most, and a flip 8 ms late at the start of a half-speed slew leaves 4 ms. Any limit fails for some lateness (`NARROW_WAIT`), so there is none now.
Keeping the limit where the agent has both its guards was the other choice. It would rest order on a timer being punctual. The price of none is a longer spin if the agent dies within those few instructions.

## Cost

One mapping holds the page, the region and vmclock at fixed offsets, so a read needs one pointer where it needed four. Five alternating runs of `bench/reads`, one thread:

| | 0.3.0 | now |
|---|---|---|
| `cotime_now` over `clock_gettime`, median and range | 0.975 (0.935 to 0.989) | 0.981 (0.959 to 0.987) |
| `cotime_stamp_now` | 12.2 ns | 12.3 ns |

A review expected the redesign to delete 500 lines. It added about 430. The four mechanisms went, but three things came that the review had not counted:
the ending of a page in order, surviving a cut file, and knowing that a boot has had a page. The agent's side then moved to `src/clock/publish`, because it needs
glibc 2.35 and had been built into every libcotime.
