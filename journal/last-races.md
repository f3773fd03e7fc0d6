# Cut regions, and the last races

**Superseded** by [the ceiling](ceiling.md) and [one rule for lost files](lost-files.md). The page that had these races is gone.

Two seeds of the live random faults failed, and the manual still listed four races. [page-and-region.md](page-and-region.md) has the design that this builds on.

## An overshoot that was none

A frozen pause in a guest's first 100 ms gave "overshoots" of up to 2.7 ms, in 3 of 20 runs on two cores. We suspected the tie of an unbounded clock, and were wrong.
A log of each crossing showed one pattern. The clock had a bound, but a frequency known only to 1%, so it stood 0.03 to 0.9 ms ahead of the marker's date.
The reader then got no core for 6 to 17 ms. The truth passed the standing clock, and the next reading was bounded and behind. No correction had moved the clock down.

| Option | Outcome |
|---|---|
| A smaller lead | Order needs it. At 500 ppm a pause of 100 ms still needs 50 µs, and the checker watches from 10 µs |
| Aim ahead after a marker | A reader that last saw the standing clock *behind* the truth then sees a real overshoot |
| Give no bound until the error is under 250 ns | It passes the check by hiding what the agent knows |
| Let the checker start its watch at the first bounded reading, if the truth has passed the held value | Chosen. The audit already had this rule, in a wider form. 0 of 48 runs then failed |

This is a changed check, and weaker in that one case.

## A region that is cut short

Whoever found such a file replaced it, so the next marker went where no reader looked.

| Option | Outcome |
|---|---|
| Another epoch for its readers, and nothing else | Enough if the agent is dead. With the agent paused, time still goes back across the epochs |
| Regrow the file in place, and mark it | It reaches only readers that have not touched the cut, since the others have zeros there. And the region has forgotten its reference, so there is no date |
| That, with the reference noted in `daemon.lock`, and a second mapping that nobody touches until `madvise` says that it is whole | Chosen. Every reader sees the marker, confined or not |

The private epoch is needed as well, because a cut erases a marker that the agent has not seen. A handle that stood at it and one that was idle then differ by the whole pause.
An epoch shared by all such handles would not do, for the same reason.

We first thought that this was all. Of 432 random seeds, three then showed a confined reader that stayed on the cut region after the next agent had replaced it, and took a marked leap of 0.5 s for good.
So the next agent now ends the old page as a living one does, once it has a time. That also ends the UNSYNCED of a confined handle on a page that was never set.

**Not closed.** A cut just after a marker, before the living agent has had an exchange, went back by up to 296 ms across epochs, in 3 of 3 runs that aimed at it. The date is gone, and only handles that happened to read know it.

## The four races

| Race | Closed by | What else was weighed |
|---|---|---|
| A store of the agent's lands after a marker | The witness | Looking at the markers again afterwards leaves the same gap before the repair. Any plain store has it, since the clock must not fall from one state to the next, and bounds must tighten. A timer does not help, because a frozen pause stops it too. Only an instruction that carries the signal with it can tell before from after |
| The date comes after readers have stopped waiting | A prompt store, and a fresh marker | Dating it ahead would add to every marker's lead. Leaving it undated would lose order across a jump. Readers that gave up also lost an earlier marker's date, so the region keeps that one |
| The stop comes after readers have stopped waiting | A private epoch | Stopping 2 µs ahead puts the old page above the new one, if a marker follows at once |
| The copy comes after readers have stopped waiting | A private epoch, so **only within an epoch** | Giving the copy both entries needs a protocol of its own for dropped publications, each step of which can come late again. We did not build it |

The witness first made the agent withhold the copy of an entry that a cut had wiped. Readers of the copy gave up waiting and went back, in 8 of 53 stress runs on two cores. After the fix, none of 59 did.

`movsq` is atomic against a pause, but not against another core. If a guest is marked while it runs, its store must become visible before the host has raised and dated the marker and a reader has seen that. That takes several transfers of a cache line, against one. Spin does not model this.

In Spin, the look at the marker and the store are now two steps. The old rule then breaks (`NO_WITNESS`), as does a late date (`LATE_DATE`). `BLIND_FLIP` is gone: with a witness, order no longer rests on that look.
The copy and the cut region have tests, but no model.

## Three more that came to light

**A lift in the middle of a catch-up.** One seed in 768 leapt 57 ms ahead as the agent handed over. The clock was catching up after a pause, and the new region's time lifted it.
That moved both of the model's lines, so the target went past the truth. The target now rises only as far as the lifted value.

**A new region with no reference.** With the daemon dead and the folder remounted, the agent's new region could not date a marker, and a jump back cost 42 ms. The agent now copies the reference across.

**One lost page, counted twice.** The first test of threads that follow at once soon hit the window that the earlier fix had left. They now agree on the new count, rather than each add one.

**A stair to the wrong edge.** A clock stood 12 ms ahead at a marker, so the agent aimed at the interval's upper edge. It was then descheduled for 22 ms, and the truth passed the clock.
The last stair rose to that edge, and with the daemon dead the clock ran on 1% fast, to 17 ms ahead. Such a model is now dropped, and the next round plans from behind.

**A guest that nobody vouches for** went back by 128 ms, and by 20 s, when its counter jumped back unmarked and its agent was late. The host's time reveals that only against a bound, and this guest had none.
Never reading below the host's time would have cured it, but would put stairs into a clock that is merely slewing up. The entry now keeps the bound in a field that no reader reports, for this one check.
That left 466 ns: a counter below the model's start was lifted to the host's time, and one above it to just below. Such a guest now gets the second in both cases.
A bounded clock keeps the first, since it also holds order after a jump with no pause at all. It has the dip, but only where whoever vouched was wrong.

## What stays

If the page and the region are both lost while no agent and no daemon runs, a SYNCED handle learns nothing until its bound lapses. No file that it maps can be reached without root, and a SYNCED read may make no system call.
