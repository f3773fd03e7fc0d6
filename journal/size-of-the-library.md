# Making the library smaller

This goes on from [making the product smaller](size.md). It covers `src/library/api`, `src/library/run`, `src/protocol/records`, `src/protocol/transport`, `src/protocol/ptp`, `src/common/base`, and the daemon's watch on its clocks.
Much of that was written since 0.5.0, a feature at a time. So we expected pairs of designs for one job, worth some hundreds of lines.

**That guess was wrong.** We took out 31 lines, and a split and new names put 16 back. Each larger duplicate that we removed had been buying speed.

## What changed

| change | lines |
|---|---|
| `cotime_wait_step` no longer passes its arguments on to a function in another file | −16 |
| Two functions that only tests called left the product. One of them, the reader of the daemon's account, is now in its test | −15 |
| The arithmetic of UTC and TAI has its own header, `scales.h`, apart from the translator | +14 |
| `Bell` is now `TickTimer`, `OpenSegment` is `SegmentCache`, and `SocketLeave` is `SocketPermit` | +2 |

libcotime exports the same symbols. The last two changes left its count of each instruction as it was.

## What was built and lost

These are three alternating runs on two shared cores of a very busy VM, in ns. So only large differences mean anything.
The patches are in `experiments/smaller_library`. The benchmarks checked their answers, but we did not run the tests on them.

| `bench_calls` | lines | `cotime_to_utc` | `cotime_now` |
|---|---|---|---|
| Before the changes above | | 5.3, 8.4, 5.6 | 27.4, 27.2, 30.1 |
| After them | | 5.2, 5.3, 7.9 | 28.8, 28.7, 27.7 |
| `no-cache.patch`: every call makes a translator | −126 | 96, 106, 86 | 30.1, 30.6, 29.3 |
| `plain-cache.patch`: the cache is a checksummed segment, and uses the translator's arithmetic | −55 | 45, 54, 45 | 32.0, 29.5, 29.8 |

A read with UTC may cost 1.7 times `clock_gettime`, which took about 27 ns here. The plain cache would cost nearly 3 times, and no cache over 4 times.

A translator also keeps the past segments that it has read, for the length of one call. `no-history.patch` walks the region's page for each reading instead, and saves 24 lines.
For readings spread over a full history (`history.cpp`), each then took 356, 281 and 267 ns, against 20, 25 and 25.

One helper for the argument checks of the four calls that open something saved 2 lines, and turned each condition inside out. We did not keep it.

## What the rest buys

These were weighed by reading, and not built.

| what looks doubled or idle | about | why it stays |
|---|---|---|
| The daemon's account of its reference, which no program of this release reads | 95 lines | Agents of 0.5.0 read it, and may stay on a newer host. Without it [a fixed bug](bugs/late-seen-alarm-leaves-a-lead.md) returns to them. It can go when that support ends |
| A cycle's `Course`, beside the translator | 200 | A translation claims nothing for a time that no daemon watched, but [a cycle must run on](cycle-on-utc.md) through it |
| `Hold`, beside a robust mutex | 100 | The mutex would stay locked in a forked child, and cannot be freed while it is held |
| Two ways to see that the system clock was set | 15 | The daemon compares it with `CLOCK_BOOTTIME`, so that a suspend is no step. The bridge needs the exact sum of the steps, which the coarse clocks give |
| Two loads of a shared date | 5 | The reader's goes through the hooks by which the drawn histories switch threads |
| Our own messages to ptp4l and chronyd | 190 | To call `pmc` or `chronyc` would start a program twice a second |

Nothing went from `bench` or `scripts`. The manual or a test uses each script. Each benchmark belongs to a row of the suite or a page of the manual, except `bench_calibration`, which gave [figures of this release](size.md).
