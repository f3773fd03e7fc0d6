# Publishing the clock without going backwards or waiting

**Superseded** by [the ceiling](ceiling.md). Readers no longer wait for a model, and members now leave a record. The timed store of a late update stays.

## The problem

The agent may stall or die between any two instructions, readers may not wait for it, and the clock may not fall. A store that *lowers* a
model can land at any later moment, by when readers of the old model are ahead of the new one. So with a read-only page, either readers
wait for the new model to catch up, or they leave a record of what they saw. Only a model that is nowhere lower is safe to publish blind.

## Options

| Option | Outcome |
|---|---|
| Two copies, flip, nothing more | Goes backwards: 77,836 of 6.8 million reads in the stress test, against none. Spin finds it in 9,078 states (`page.pml`, `NAIVE`). |
| Unsettled readers take the greater of both models | No wait, but settling is then the same late store again. |
| One shared maximum, or one shared file of slots | Not built. Any application could write a huge value, or truncate the file and kill every reader with SIGBUS. |
| A mark for each thread, in a file for each handle, read with `pread` and only when in doubt | Shipped in 0.2.0, and withdrawn: see [order-without-marks.md](order-without-marks.md). |
| A reader of an unsettled entry waits until the new model passes the old one's present value | Chosen. |

The wait was first rejected on arithmetic. It is tiny for slews of ppm, but an 8 ms stall while ending a 1000× catch-up leaves the old model
8 s ahead, and behind a dead writer the gap grows without end. Three things made it usable:

- The writer never publishes a model that loses ground on the last faster than real time. The catch-up runs to its end without a bound, which
  takes tens of milliseconds and only follows a contradiction.
- The gap that matters is the one at the flip, and the flip is [tied to time](#the-late-flip-that-shows-as-a-step). So the wait is capped at 2 ms of gap,
  a hundred times what a timed flip can leave.
- A handle waits once for each generation.

A model starts at the moment that it is made, with no future switch point, so a lowered bound shows at once.

## What the checks found

- A handle remembers that it has waited. The first version loaded that note *after* reading the counter, so a thread stopped in between could use it
  for an older counter value. The stress tests passed with this fault. It was noticed while writing the model, which then confirmed it
  (`LATE_OUTWAITED`), in 0.2.0 only with three ticks of the counter: with two, 1.6 million states were clean. Small bounds hide faults.
- A stamp taken after an unmarked pause was trusted once the host's time had gone stale, though readings on that handle were not.
- A new model was allowed to start 2 ns below the old, since the wait covers that. Virtual time runs the same rule with no wait, and went back
  in 1,107 of 89,894 readings. The rule is now exact.

The ring's model is clean for three senders on two slots, and for two senders with a rogue that writes twice. Three senders with that rogue did not
finish in 40 s on a busy machine. Serving tickets in order, stamping before copying and skipping the checksum are each found within 7,000 states.

## The late flip that shows as a step

One fleet run saw a leap of 6.4 µs, half of what a 1% slew had left to correct. The writer looked at the counter, found its spare fresh, and
was then held up before the store. The injector could not aim there. A test that interrupts the writer every 50 µs, at whatever instruction,
and moves the counter 8 ms, found 500 steps in 20,000 stalls.

**No page can close this whole while readers keep no shared state.** A reading is a function of the page and the counter. A store can land at
any later moment, so it makes no step only if the function is the same before and after at every later moment; then the clock is never steered.
What is left is to tie the store to time, or to let readers agree on when it landed.

| Option | Outcome |
|---|---|
| Cap what one publication can add | Rejected on arithmetic: 30 s in steps of 1 µs is 30 million publications, in a recovery of 100 ms. |
| Start the slew in the future | Rejected: a longer stall steps all the same, and released readers take a counter below the start for a jump back. |
| Readers work out the flip's moment from each other's marks | Not built. It could close the gap, but each handle would read the folder whenever it met an unsettled entry, a liar could void any correction, and released libraries would not take part. |
| A restartable sequence (rseq) | Ends the steps in the test: 0 in 20,000. But the kernel does not know when the hypervisor takes the processor away, and on a VM that is most stalls. |
| That, and a timer of 20 µs whose signal abandons the sequence | Chosen. A timer that ran out during the stall interrupts as soon as the processor is back. |

`experiments/late_store` widens the window to 3 µs and counts this VM's own stalls in it, for 12 s, while other cores were building.

| Stores that landed late | of | over 5 µs | over 30 µs | over 100 µs | worst |
|---|---|---|---|---|---|
| plain, on a core of its own | 344,618 | 328 | 272 | 113 | 265 µs |
| sequence | 345,992 | 204 | 165 | 63 | 340 µs |
| sequence and timer | 342,920 | 6 | 0 | 0 | 7.5 µs |
| plain, beside an endless loop | 154,913 | 170 | 139 | 99 | 8,065 µs |
| sequence | 155,441 | 74 | 41 | 3 | 870 µs |
| sequence and timer | 152,382 | 5 | 0 | 0 | 15.6 µs |

The timer costs six system calls, so a model that could add 50 ns at most goes without. The old loop also gave up after three rewrites and
flipped whatever the time; now each attempt doubles the allowance. The holding model after a disruption had no last look at all, and goes the same way now.
