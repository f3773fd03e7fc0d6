# Streamed legs

## The problem

A guest's bound is half the width *R* that its exchanges prove, and after a marker its margin grows in inverse proportion to *R*. So *R* sets both the bound and the time to SYNCED.
A plain message costs two cache misses: the sender takes the line, and the receiver fetches it back. A [hurried](exchange.md) one saves the first, but only if the receiver does not look in between.

Trials made beforehand, on a Xeon VM with no wire format, had each sender rewrite its stamp while the receiver read it a few times. *R* fell from 430 to 185 ns.
One cache line for both directions gave 385 to 430 ns. One multicast Sync gained nothing clear, and a neighbour could have forged it. Fewer exchanges in a round saved nothing.

## What is streamed

| option | outcome |
|---|---|
| the whole frame, with a new checksum each time | Not built. It is four stores, so a look can find it torn. On uncached memory each look would be four accesses |
| a bare timestamp, as in the trials | Not built. Nothing ties it to its exchange, so a responder that wakes from a stall, or a stamp from before a marker, could be believed |
| **one word: the message's correction field, scrambled with that message's checksum** | Kept |

- **A foreign word passes once in 2^48.** That is not rare enough if each exchange begins by looking at the last one's word: 400 hosts of 512 guests would see it about monthly. So a sender writes its own zero before its message.
  A daemon of 0.5.0 writes none, and the guest at first used the word all the same. It now does so only if the Sync says that it is streamed.
- **The two corrections are not added.** IEEE 1588 would have the host add the request's correction to its own residence. But one counts the guest's nanoseconds, and over 65 µs at 500 ppm the sum is 32 ns wrong. The Delay_Resp returns the guest's alone, with the look's own t4.
- **No handshake was needed.** The Sync ends the guest's stream, and the Follow_Up ends its looks. The Follow_Up was already withheld after an alarm, so it now vouches for the whole stream. A marker in mid-stream voids the round, as it always did.
- **Nothing is negotiated.** The request is a hurried one with a flag that 0.5.0 ignores, and the two words lie in spare room of the region's first page. Against 0.5.0's daemon the new agent's streamed exchange proved 260 ns, and its hurried one 240.
- **A lane with floors is not streamed.** A floor that was true of 0.5.0's messages may be false of a refreshed stamp, and an upgrade must not make a bound wrong.
  We first streamed there too, and took no floors off that exchange. That lost more than it gained: on the path of `ferrowind.toml` the median bound was 211 to 255 ns in four live runs, against 195 to 219 before.
- **The injector gives a refreshed stamp its message's delay,** and no new draw. Otherwise a stream would be thirty tickets in a lottery, and the gain on jittery paths would be the simulator's. A stall lands on the first, second or third stamp.

## What it gains

`experiments/streams` runs the real exchanger against the real daemon. These are medians of 1,000 rounds on three pairs of cores of a busy AMD EPYC VM, in ns.

| exchange | *R* | its 90th percentile | it takes |
|---|---|---|---|
| plain | 590 to 612 | 841 to 902 | 1,330 to 1,380 |
| hurried | 220 to 231 | 321 to 350 | 1,080 to 1,130 |
| streamed for 250 ns each way | 141 to 220 | 301 to 430 | 1,850 to 2,550 |
| ... 500 ns | 181 to 191 | 201 to 221 | 2,370 to 2,470 |
| ... 1,000 ns | 180 to 181 | 190 to 200 | 3,400 to 3,500 |

**We had expected the bound to halve. It did not,** because on this processor hurrying already gets most of the way. What is left, 90 ns a leg, is one cache miss between dies.

We first chose 500 ns each way. On a full host the guest's caches are cold, and over a tenth of the streams had ended before it looked. With 12 busy guests on 4 cores, one run each:

| the host looks; streams | *R*: median, 75th and 90th percentile |
|---|---|
| none, hurried | 270, 461, 811 |
| 500; 500 ns | 240, 320, 490 |
| **500; 1,000 ns** | **220, 251, 300** |
| 1,000; 1,000 ns | 221, 250, 300 |
| 1,000; 2,000 ns | 220, 230, 250 |

Streams alone, at 500 ns each way and with the old rules of entry:

| | before | streamed |
|---|---|---|
| the worst guest's median bound, 12 idle guests on 4 cores, three alternating live runs beside 0.5.0 | 121, 117, 111 ns | 99, 103, 105 ns |
| ... 12 busy guests | 151, 147, 147 ns | 127, 151, 139 ns |
| the median recovery from a pause, idle | 181 to 187 ms | 182 to 187 ms |
| CPU of the daemon, idle | 9.5 to 10.6% | 9.5 to 10.4% |
| dropouts under the [three harsh loads](entering.md), in virtual time | 39, 178, 45 | 14, 113, 23 |
| late recoveries on the [lucky path](bugs/lucky-path-enters-late.md), in virtual time | 69 | 1 |

Recovery gained nothing until [the fixed waits](entering.md) went.

**Streams do not feed the estimate.** They are even and steady, so we tried it. The worst guest's p99 error was 109, 97 and 103 ns with them, and 97, 111 and 93 without; most of that is the reader's bracket.
The bound was 6 to 12 ns less. But on 200 drawn paths the median host's worst error rose from 298 to 314 ns, since a sender that is delayed also refreshes less often.

## The emulator

QEMU 7.2 [drops `LFENCE`](bugs/emulator-reads-the-tsc-early.md), so a receive stamp can be taken while its look still misses the cache. A plain message was stamped before that miss began. A refreshed one was not.
We ran the experiment under `qemu-x86_64`, with the true offset from a native calibration. Three runs of 2,000 rounds:

| least delay to the guest, ns | plain | hurried | streamed |
|---|---|---|---|
| as it was | 38 to 104 | **-58 to -86** | **-58 to -85** |
| with `PAUSE` before the stamp | 220 to 228 | 162 to 184 | 235 to 263 |

So 0.5.0 had this fault too, hidden by a slow request. With a quick one, *R* fell to 20 ns around a wrong time.
The agent now pauses before the receive stamps of hurried and streamed exchanges, if CPUID names the emulator. Hardware keeps the fence, and would only lose precision.

A whole emulated VM, on ivshmem and on pmem, gave 8 million readings through stops and restarts, and none was wrong. Its least bounds were 81 to 257 ns, and 82 to 226 before.

## Uncached memory

No access of a stream is locked, and a streamed exchange whose replies are there at once makes at most 23. While it waits, the guest adds one store to each look that it made anyway.
We could count accesses, but not time them: we have no hardware that maps a region uncached. A stamp that comes late there loses to the message's own, so the exchange is then a hurried one.
