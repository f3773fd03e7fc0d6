# The order of the exchange, and hurried messages

**Superseded in part** by [bookings](sleeping-daemon.md), which replaced the daemon's windows. The order of the messages and the hurried ones stay.

## The guest's Delay_Req comes first

The textbook order needs a fifth message to ask for the Sync. With Delay_Req first, one request draws all three replies, the daemon keeps no state for an exchange,
and t4 and t1 are one clock read. We did not build the other order.

A neighbour can read a request from the ring and replay it. That only makes t4 later, which is safe. But it also draws a second Sync with the same nonce, and joining
the first Sync's arrival to the second one's Follow_Up would prove something false. So the sequence id is given as each Sync leaves, and the Sync carries t1 as well.
For a like reason the nonce is written only after t3 is taken.

## A crossing has two speeds

The first live runs had a p99 error of 340 to 370 ns for the worst guest. Recording true one-way delays showed Syncs of 174 ns (p5) beside requests of 321 ns,
where the medians were even. `experiments/crossing` found why. Least of 8 crossings, median, between dies, on three pairs of cores:

| the sender | one watched line | ring slot |
|---|---|---|
| stamps, then writes | 240 to 273 ns | 301 to 331 ns |
| reads the line, stamps, writes | | 305 to 333 ns |
| writes the line, fences, stamps, writes again | 101 to 110 ns | 131 to 145 ns |

A plain message pays for taking the line from the reader and for the reader fetching it back. If the sender already owns the line, only the end of the reader's
fetch is left. The CPU's prefetcher was doing that by accident, for the Sync alone, because the daemon had just written the frame next to it. Giving timed frames
pages of their own took the p5 of the Sync from 174 to 375 ns, and the worst guest's p99 in short runs from 343 to about 155.

## Using the fast speed

| option | outcome |
|---|---|
| never | Median bound 327 ns with no injected delay. |
| always | Not run live. The line stays ours for only about 100 ns, so 150 ns of hidden delay after the stamp defeats it in one direction only: 80 ns of error on the Ferrowind scenario. |
| for the last two exchanges of a burst, which feed the proof and never the estimate | Chosen. Median bound 151 to 167 ns with no injected delay, and about 320 against 385 on Ferrowind. |

The first version chose with an `if`. We suspected that a mispredicted branch fetched the line for plain messages too, since their p5 fell to 220 ns, and made the choice
branch-free. Later traces showed that most of those quick rounds were a guest sharing the daemon's die, quick in both directions, so the gain from that change is unproved. It stays because it costs nothing.

## The daemon's windows

With 24 guests on one core, the last ones missed a window of fixed length, spun 320 µs for their replies, and made the rest late in turn: SYNCED took 2.1 s after boot. The
daemon now stays while requests keep coming, and says when it has gone to sleep so that a late guest skips its round. That gave 0.4 to 0.5 s, for 11% of a core against 7%.

## The floor under the bound

The bare round trip was at first the median over all pairs of cores, taken before the run. It was 461 to 534 ns in five runs and 128 ns in a sixth, since the hypervisor
moves cores between dies, so the target could belong to another placement than the bound. Now the agents have one core and the daemon another. Every 27 ms the benchmark reads the
bounds, and then measures the round trip on those two cores. On a busy VM the worst guest's median ratio to half the round trip was 0.42 to 0.43 in four runs,
with bounds of 144 to 150 ns and round trips of 672 to 693 ns. It is under 1 because of hurried messages. No run had both cores on one die.
