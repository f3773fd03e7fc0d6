# The first epoch's id is used again once every trace of the clock is lost

**Found by** the audit.

**How it shows.** The page, `PATH.last`, the region and the state folder are all deleted while no agent runs. The next agent starts the boot's first epoch again. A new handle may then read below what an old one read under that id. In 0.4.0 the old handle fell too, by up to 31 s.

**It needed no loss of the state folder just after a boot,** while `last-page` had yet to be written. In five starts with no state folder, the clock was SYNCED after 0.03 to 0.05 s, and the note came after 1.82 to 1.84 s. In five with an empty folder, both came after 0.04 to 0.06 s.
By the code, the calibration store makes the folder, the first attempt to write the note comes before that, and the agent tries again only at a later look, every 0.9 s. The first note now makes the folder itself, which `Order.TheBootIsNotedAtOnceThoughTheStateFolderDoesNotExistYet` shows.

**Cause, and why it stays open.** The agent sees just what it sees at a boot. At a boot it must use the timescale's own id, since the guests of one host compare times by it. A random id would end that for every guest.

**What was closed.** The old handle stands at its mark, in a private epoch, until the new clock has passed it. The agent also writes `last-page` again within a second if it is deleted, so the losses must all fall in one outage.
Our first proof overlooked `PATH.last`, which outlasted the page and was deleted unread. It now counts as a trace too. No other file of the agent's says whether the clock was set, and a further one could be deleted with the rest.

**Tried, and undone.** For a guest that is a process, `daemon.lock` says whether a lost region of its name may be in use. Drawing the epoch's id in that case was built, in 484b0a3, and closed this bug on real programs.
But a guest that is simply removed while the daemon is down leaves the same entry, and without root nothing ends it. A tester showed that every later guest of that name then had a drawn id, and could not compare times with its neighbours.
That breaks a promise in plain use, to keep one after four losses at once.

**Tried: only if a search finds a holder.** With experiments/lost_files/search-first.patch, root's agent searches all processes before it chooses, if that record lists a lost region of its name. Each case ran once on the real programs, beside 600 processes on three loaded cores.

| case | the epoch's id | SYNCED after | without the patch |
|---|---|---|---|
| An application outlives every file | drawn, which closes the bug | 0.87 s | 0.09 s |
| A plain removal and relaunch | the timescale's | 1.77 s | 0.14 s |
| The same among 24 guests | the timescale's | 6.52 s | 0.15 s |
| The same as a neighbour's application holds a destroyed page | drawn, for no reason | 1.38 s | 0.18 s |

The search is paced so that a crowd of agents takes one core, and the first reading must wait for it. So plain use would miss the 3 s. A search with no pauses might not, but the last case would stay.

**Nothing is left to try.** If `daemon.lock` is lost too, or the guest is a VM, every file is as at a boot, which must use the timescale's id. Otherwise the only witness is a search, and it cannot tell a holder of this guest's destroyed page from a holder of a neighbour's.
It would also be a new mechanism for lost files, on the way to each relaunch's first reading.

**Test.** `Order.AHandleThatOutlivesEveryTraceOfItsPageKeepsItsOrder` asserts the closed part, and expects the rest to fail. `Order.TheCopyAloneKeepsTheFirstEpochFromBeingUsedAgain` has the copy.
