# The bridge pairs the two clocks around each batch

## The problem

Samples often come with a timestamp of the guest's kernel, and release 0.5.0 had no way to use it. Trials made beforehand took 50,000 real datagrams a second, in batches of 1 ms, with the steering mocked:

| option | result |
|---|---|
| Read the clock on receipt | 580 µs late at the median |
| `cotime_from_utc` of the stamp | SYNCED within 371 ns, and 3 ms wrong, as the guest's system clock was |
| **Read both clocks at each batch, and interpolate** | 13 ns wrong at p99, within a bound of 310 ns, for 1.5 µs a batch. It needs a limit on the rate: with the kernel's own, 0.14% were SYNCED |

## The bound

| option | verdict |
|---|---|
| What the limit allows between two pairs | True while the limit is kept. But a slew of 500 ppm hides in the pairs' errors for a batch |
| **That, and at least as far as either pair's offset** | It also covers a hidden breach while the offset moves one way. It costs the true rate times the batch, such as 40 ns |
| Cover a hidden breach against the direction of the steady rate too | Rejected on paper. It about doubles the limit's share, so at 100 ppm a program that stalls for 6 ms would lose SYNCED with nothing amiss |

A pair keeps stamps, not readings. So a stretch that the agent later finds wrong takes its pairs' bounds with it.

## Steps

Comparing the pairs is not enough. With the kernel's limit, a step of 200 µs in a batch passes for steering. And after a step back, a new stamp looks like an old one.

| sign | sees | misses |
|---|---|---|
| The difference of the two coarse clocks | A step's exact size, at once | Steps that cancel |
| A timerfd that is cancelled when the clock is set | Those too, for one system call a batch | The moment between the step and the kernel's word of it |

The bridge uses both. At a step it gives up every earlier time, since it cannot know what the clock showed between two steps. It also gives up the times that come twice.
That lasts as long as the step, which may be hours. Letting it lapse with the old pairs was rejected, since a late stamp could then get a wrong bound. A new bridge ends it.
One case remains: a stamp from between a step forward and a step back, both within one batch, that is held until the clock reaches it. Converted with its batch, it is unbounded.

A deadline has no bound, for the same reason that a stamp needs a pair after it.

## How many tries make a pair

**A wrong guess:** that the best of three would do, and that the stamps which were not SYNCED in an emulated VM were due to the busy machine. Counting the batches that nothing had held up showed otherwise.
The clock's own bound was 300 ns, while these stamps had 1 to 2.5 µs. More tries cured it.

| tries | SYNCED in the VM, in 3 s at a steady 40 ppm with a limit of 100 |
|---|---|
| 3 | 87%, 90%, 97%, 98%, 98%, 88% |
| 10 | 99.91%, in one run |
| **From 2 to 16, until one is within twice the usual width** | 99.95%, 99.92%, 100%. Each stamp that was not lay in a batch that took over 4 ms |

## Checks

`BridgeProperty` draws rates, steps, stalls and pauses, also inside a pairing. Seven defects were planted, one in each term or check, and the tests caught each.

`utc_bridge_in_vm` has a real chronyd slew an emulated VM's clock gently and at full speed, and step it both ways. The VM is also paused. No stamp was outside its bound in any run.
Emulation limits what that shows. The host's bracket around a stamp is at least 0.5 µs wide, so a smaller excess may pass. A datagram is so slow there that only one stamp in 50 is a real one; the rest are reads of the same clock.
The share that is SYNCED depends on the machine's load, so the test prints it and asserts only that SYNCED returns.
Outside a VM, `examples/controller.c` had all of 1,499,020 real stamps SYNCED in 30 s.

## Cost

Three runs of the programs of the benchmark's row `loops`, with a load of 70 to 110 on 32 cores:

| stamps in a call | C | C++ | Python |
|---|---|---|---|
| 1, in µs | 0.76, 0.84, 0.85 | 0.78, 0.84, 0.84 | 1.26, 1.30, 1.25 |
| 50, in µs | 1.09, 1.21, 1.20 | 1.07, 1.19, 1.21 | 1.58, 1.60, 1.49 |
| a million, in ms | 5.2, 6.9, 4.1 | 4.3, 5.6, 3.5 | 5.0, 4.7, 7.0 |

A million stamps shuffled over 1,000 pairs cost 160 ns each, since each has its pairs checked afresh. Real stamps come nearly in order, so that was left.
C++ hands its arrays to the library as they are. Copying them in pieces of 256, as its translations do, would use up a pair for each piece.
