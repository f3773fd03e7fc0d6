# A ring with no cursor

## The problem

Any guest can write all of the ring, may stall for 8 ms between claiming a slot and filling it, or may die there. The
daemon must still stamp each request within about 250 ns of its arrival, because time that a request waits unseen is hidden
delay, and half of it becomes clock error.

## Options

| option | outcome |
|---|---|
| Head and tail, served in ticket order | One unfilled slot blocks everybody. The Spin model finds this at once (`tests/model`). |
| The same, with a list of holes and a timeout for each | Not built. It needs a rule for a slot filled after its timeout, and another for a tail full of rubbish. |
| 64 slots, each with a checksum; the daemon compares all 64 with what it last saw | Chosen. The daemon keeps no state in shared memory, so jams, holes and scribbles need no code at all. |

The price is the scan. In a two-thread trial the least of 8 crossings was 300 to 330 ns by the ring and 240 to 275 ns by a
single watched line (`experiments/crossing`). The queue moves into the daemon's private memory, where a neighbour cannot
change a message after its stamp.

A checksum, not a sequence lock, guards each frame. It refuses torn writes, scribbles and the ABA of a replayed request by one
rule, and it does not depend on the order of stores, which a write-combining device mapping would not keep.

## What went wrong

- **Stamping once after the whole scan.** With neighbours, the scan takes in several frames, each a cache miss. Median of each round's
  least delay under 4 µs of queueing, less the declared floors: 331 to 448 ns to the host against 170 to 402 back, a clock error of about +30 ns. We
  first corrected that in the estimator, from the spacing of a burst's least delays. Stamping each request the moment it
  is found removed the cause (402 against 403 ns), and then the two fixes together gave an error of -35 ns. The estimator's one went, [for a time](precision.md).
- **Validating at service time.** It seemed right to keep the look-ahead lean. But one guest's flood of well-formed requests then filled the queue, and
  on the ring alone 28 of 77 recoveries took over 3 s, up to 9.8 s. Requests are now checked against their sender's allowance as they are found. The same
  scenario recovers in 228 ms, at 32 Hz.
- **The ring before the lane.** Under a flood, a guest's two ring exchanges used up the daemon's window, and its lane exchanges came too late: 3 or 4
  dropouts in 14 s with lossy messages. With the lane first there were none in 4 runs.
- **Trusting the header.** A scribbled magic kept a rebooted agent from starting while the daemon was down. Refusing bad files and surviving scribbles
  conflict unless something outside the guests' reach remembers which files were good. The daemon's lock file now lists them. At first only the daemon added to that list. The fleet test then found regions that agents had made during an outage, and a rogue had scribbled on, locking out all 23 innocent guests. Whoever makes a region now lists it, before the file has a name.

## Lanes

A lane is one frame in the guest's private region. A thousand of them cannot all be watched on every pass, so the daemon sweeps them a few dozen at a time,
and watches a lane closely only during its burst. The first exchange of a burst is therefore slow (p90 about 1.3 µs), and the estimator's least-of-the-round
ignores it.
