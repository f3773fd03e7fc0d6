# Order across a jump, with readers that write nothing

**Superseded** by [the ceiling](ceiling.md). Members now write a shared word, and ties are gone. Markers still carry a date.

## The problem

After a counter jumps back, the page cannot tell what readers last saw. In 0.2.0 each handle kept a high-water mark in a file, and whoever was in
doubt read them all. That made one reader depend on every other:

| Seen | Cause |
|---|---|
| An application with no descriptor left read 250 ms ahead, and a healthy one then read earlier | It could not open the others' files, so it guessed high |
| 1.7 s backwards, with readers that were not root | Other users' marks counted only up to a limit |
| After 4,000 handles, opening took 53 s and the first read after a marker 47 ms | Files outlived their handles |
| A marked jump of +5 s cost 10 s of HOLDOVER | Readers followed the counter ahead, and order then kept the clock there |

Each could have been patched. The kind could not: any record that readers share needs a right to write, and has to be found by the others.

## The idea

The host knows a time that is later than every reading: its own, when it raised the marker. So the marker carries a date, and the clock stands at a
value that depends on the page and that date alone. What was left to decide is how far above the date to stand.

| Stand at | Outcome |
|---|---|
| The date | Goes back whenever the clock was ahead by more than the pause had lasted, as it is on a running guest or during a slew back. Spin: `NO_REACH`. |
| The counter's value, clamped between the date and the date plus the bound | Exact for a frozen counter, with no overshoot. Rejected on paper: a jump back after an early mark falls from one end of the clamp to the other. |
| The date plus a constant | Too little for a dead agent, or too much for a live one. |
| The most that the model can have shown by the date | Chosen. About the bound: 0.1 µs with a live agent, 50 µs for a mark at the end of a 30 s pause on an own oscillator. |

The bound of an own oscillator reaches six minutes after a day, and a guest that was saved overnight must not come back that far ahead. So the allowance for
drift stops at 100 ms. That gives up order for a clock that has really drifted further with no agent, which takes days at ordinary rates.

A model without a bound has no such line. It is tied to the host's published time instead, whenever that has just moved. A test on drawn histories found the
hole in that at its sixteenth seed: the first model after a marker had no tie yet, so a second marker counted as undated, and the clock fell by 22 ms.

## Every lowering store can be late

The same trap came back three times.

- **Dating the marker.** Reading the host's time and then raising the marker is wrong for a running guest: if the marking process is preempted in
  between, readers run past the date. So the marker goes up first, flagged, and a read waits for the date. Spin: `DATE_FIRST`.
- **Leaving the stairs.** A stair that lands just before the flip is 8 ms ahead of a model that starts from the last one, more than readers wait for.
  So the first model with evidence starts at its own estimate. That also removed the catch-up from recovery. Spin: `NO_LAST_STAIR`.
- **A flip after the marker.** A newer entry has a narrower bound, so it stands lower, and a clock that stands cannot be waited for. No page can close
  this: the knowledge that the agent was alive later is exactly what lowers the value. The writer's last look at the markers is therefore inside the
  restartable sequence. What is left is a VM paused within those few instructions. Spin: `BLIND_FLIP`, `NEW_ONLY`.

## Markers without a date

vmclock's marker has none. A guest that finds its counter 5 s past the host's last time cannot tell a leap from 5 s in which both the agent and the daemon
were dead and applications read on. Holding near the host's time would recover from the leap in 3 s, and go back by 5 s in the other case. The other
case is the one that really happens, since QEMU restores the counter with the memory, and order is the stronger promise. So the clock follows the counter.
Waiting in the read for the daemon's next publication was also considered; handles that timed out differently would disagree.

## What was given up

0.2.0 kept each thread in order even across an unmarked jump back. A mark for each thread would cost a store in every read, and needs a compare-and-swap of
time and epoch together if a signal handler may read too. It is kept, for each handle, only for readings without a bound. Those are the only kind on a guest
that nobody vouches for, which is where unmarked jumps are expected.

## Sandboxes and deleted pages

| Problem | Tried or considered | Chosen |
|---|---|---|
| `PrivateDevices=yes` hides vmclock and the region | A node beside the page: the device policy still refuses to open it. A copy of the marker by the agent: too late by definition. | The agent lends descriptors. |
| A container has a boot id of its own, and `ProcSubset=pid` hides it | | A page on tmpfs is not checked, since it cannot outlast the boot. |
| Two threads map a replaced region at once | A lock, which a signal handler or a fork could deadlock on | Each change gets a new, constant view, published by compare-and-swap. |
| The page is deleted | Linking the open file back, which Linux refuses once its last name is gone | A copy. |

Readers first moved to the copy and the old page was left behind. A reader that could not open the copy then drifted from the others: 315,824 of 1.5 million
reads were out of order in a test that slews hard. Keeping the old page current, and letting readers move at leisure, gave 13,812 of 5.7 million, since two heads
cannot move together. Readers now move at their next read, and the old page is kept current only for those that cannot: 0.

## A reader without its region

Such a reader runs on where the others stand at a marker. We first listed that as a limit, guessing that it took three faults at once. The
independent check met it on 3 of 10 machines in its first run, and a user's trial met it with no fault at all.

| How it came about | Seen | Chosen |
|---|---|---|
| A process's region is private, and the agent lent only public files | A container read HOLDOVER for ever, with no error | Lend it. Making it public would show it to users who cannot even reach the page. |
| A handle opened a new page before its first entry | 1.53 s backwards | The page is born with its files named. |
| The agent lent by path, and the file was deleted | 5.5 ms backwards | It lends the descriptor that it mapped. With no agent, opening fails. |
| No descriptor to spare when the region was replaced | 13 to 42 ms ahead of the others | Map it from a child with its own table. A reserved descriptor is lost to `closefrom` and to races. Standing still would put it out of order with no marker at all. |
| A loan took over 2 ms, at a resume that replaced the region | 3.7 s backwards | The agent publishes that pause's stairs. A longer wait would make a read wait for the agent. |

What is left needs a further marker while the loan is outstanding. A lent descriptor also lets a hostile reader lock a process's region, and
so keep the next agent from starting; only the permissions of the page's folder prevent that.

## The model

A reader that remembers nothing can stand for all of them, which took the search of a marker during a publication from 33 million states to 1.2 million.
The largest clean search adds a death of the agent: 33.6 million states. Two markers take 5.1 million, and stairs 9.4 million. All at once were not searched.
