# The cost of a read

**Superseded in part** by [the ceiling](ceiling.md), which rebuilt the read. [The last section](#members-that-share-a-word) describes today's.

The goal is 1.1 times `clock_gettime` through the shared library, with a bound, a status, three markers, the host's time and two marks.
Figures are from `bench_reads` on one thread, against a real agent, on an AMD EPYC (family 26) VM. An ordered `rdtsc` costs 19 to 21 ns there,
and `clock_gettime` 29 to 31.

| Version | ns | × `clock_gettime` |
|---|---|---|
| Copy the entry, read the counter, evaluate the whole model in 64-bit sums | 44.8 | 1.51 |
| Load the entry after the counter; no vectorizing | 36.4 | 1.25 |
| Two straight legs worked out by the writer | 33.8 | 1.08 |

The first guess was that a few more multiplications would vanish beside `rdtsc`. They do not: each read's fence waits for the whole of the read
before, so what counts is the longest chain of dependent instructions. The disassembly showed two more causes. The compiler had packed time and
error into one vector through the stack, where a load cannot be forwarded from two stores; and sixteen loads with their spills stood before the
fence, where nothing overlaps them. Both were changed at once, so their shares are not known.

The legs need one multiplication after the counter's, with the error's beside it, and a foreseeable branch in place of a minimum. Their time is
exactly the model's, which order depends on, because rounding down keeps the order of two lines. A property test agrees on 100,000 random models.
The price is an error about 4 ns wider, and a slower read once the agent has been silent for 250 ms. The whole model is still what those reads
and stamps use.

A stamp was first meant to be 16 bytes. But an unmarked pause shows only in the host's time *at the stamp*, so it holds every input of a read,
32 bytes, and conversion is the same judgement made later. It costs 12 to 14 ns, within 1 ns of a bare `rdtsc`.

## Sixteen threads

From 16 threads the ratio was 1.22, and a stamp cost 0.51 of a read. They share physical cores here: a loop of additions slows from 15 ns to 28.
A thread alone hides spare instructions behind the fence and `rdtsc`; two on one core compete for them. The ordinary path had about 140.

| Try | Outcome |
|---|---|
| Counter files out of line, results stored as they are made, one comparison to find a thread's mark | Slower: 1.06 against 1.04 on one thread. The compiler still spilled the 128-bit product and laid the usual path out as taken branches. |
| That, with each of a leg's words loaded where it is used, every check marked rare, and the TSC's scale shifted so that the counter is a product's upper half | Chosen: about 115 instructions and no spills. |
| A copy of the entry for each thread, with the checks folded in | Not built. It might reach 55 instructions, but a signal handler that reads the clock could rewrite the copy under its thread. The target was met without it. |

The stamp had a fault of its own: four 8-byte stores to the stack, copied out by two 16-byte loads, which cannot be forwarded. It now goes straight
to the caller. Storing its first words before `rdtsc` gave 0.46 to 0.50 of a read; storing all four afterwards gave 0.45 to 0.47.

| `bench_reads` on an idle 32-vCPU VM | before, 5 runs | after, 6 runs on another such VM |
|---|---|---|
| `cotime_now` ÷ `clock_gettime`, 1 thread | 1.07 | 1.04 to 1.06 |
| the same, 16 threads | 1.22 to 1.24 | 1.06 to 1.08 |
| stamp ÷ `cotime_now`, 1 thread | 0.39 | 0.41 to 0.43 |
| the same, 16 threads | 0.51 | 0.45 to 0.47 |

On one thread a stamp got dearer, from 11.1 ns to 12.0; that was not traced. The page did not change, and the released library reads a new agent's.

## After trust has lapsed

Timing every call in every state showed one gap. The page's summary ended where the bound changes its form, so in HOLDOVER with no agent each read took the careful path: 104 ns against
`clock_gettime`'s 22, and a stamp 74. A second summary now takes over there, which gives 25 and 9 ns. Trying it as a second attempt would have read the counter twice, so the read picks its summary once.

The first version picked it in a lambda that the compiler did not inline, and the ordinary path spilled its address. The development machine, of family 26, showed nothing. A VM of family 25 showed 31 ns against
0.2.0's 29, and we blamed the spill. With it gone the ordinary path is as it was before the second summary, yet that machine still shows 31. So the guess was wrong. The likelier cause is that the
bound is now a curve, with two multiplications in a row, and that the host's time is loaded after the counter; we have not measured either. The ratio there is 1.10 to 1.16.

An unbounded read stays on the careful path, at about 330 ns, and 1 µs from 16 threads: it must raise the handle's high-water mark.

## UTC beside a busy hardware thread

A read with its UTC took 1.51 times `clock_gettime` with one thread, and 1.92 with 16. The threads write nothing that they share, so we took the cause to be cores that run two threads, where each instruction counts.
The usual path of `cotime_to_utc` had about 135 instructions. It loaded the whole segment before its checks, so it saved six registers and spilled five words, and it converted the same constants at every call.

The handle's copy now holds those constants, and each word is loaded where it is used. That leaves about 100 instructions, and the very same results.

| over `clock_gettime` | before | after |
|---|---|---|
| the median batch | 1.59 (1.55 to 1.65) | 1.47 (1.43 to 1.53) |
| the batch at the 90th percentile | 1.86 (1.70 to 2.06) | 1.63 (1.51 to 1.80) |

Those are the median and range of nine processes, three at a time in alternating runs on a busy EPYC VM. Each timed 601 batches of 10,000 calls. The VM does not show which of its CPUs share a core, so the cause is still an inference.

## Members that share a word

Exact order makes each member's read fetch a word that another core wrote last. The read loaded it before the counter's fence, so the miss and the counter came one after the other. The aim was 110 ns for four members at 50,000 reads a second.

The variants were loaded into one process, and took turns in short batches on four vCPUs of a busy AMD EPYC VM. `clock_gettime` took 24 to 27 ns. The host moved those vCPUs between near and far cores, so each pair of cells is from two runs, one of each kind.
A paced read's time is a mean, and includes 21 ns for timing it.

| variant | four paced members, ns | four that only read, ns | one thread, over `clock_gettime` |
|---|---|---|---|
| 0.7.0 | 126, 185 | 99, 164 | 1.42 |
| Prefetch the word and the ceiling, and still load the word before the counter | 121, 179 | 97, 161 | 1.43 |
| **Prefetch them, and load the word after the counter** | 98, 144 | 107, 206 | 1.42 |
| A model with only the word and the counter, in 0.7.0's order | 80, 127 | 92, 135 | 1.09 |
| The model in the new order | 60, 104 | 99, 146 | 1.09 |

We had guessed that a prefetch for writing would spare a second miss at the swap. Alone it gained nothing (168 against 168 ns, and 209 against 199).

A word that is loaded late may hold a later time from a read that overlaps this one. The quick read cannot tell that from a jump back, so it leaves both to the careful read, which keeps the old order. It therefore never lowers the word.
The price falls on threads that do nothing but read, which is what observers are for.

The first version loaded the word after the read's last look for a lost file. A cut at that instruction gave zero, which hides a jump back within the quantum, so a member could have read below another.
20,000 histories with both faults did not find it. A review did, and `tests/model/latest.pml` confirms it. The load now comes just before the ceiling's, and 20,000 fresh histories of each of the 34 kinds then passed.

An observer was slower than a member, 1.58 against 1.42, and we had not known why. With no member reading, the ceiling stays low, so each of its reads took the way that is meant for once in a quantum. It now costs 1.44.

**One thread still misses its goal of 1.25 on that machine.** The limit is the locked swap, which waits for the whole read before it. With a plain store in its place a read cost 1.29, and 1.21 with the rare calls taken out too. Taking out only those calls gained nothing.
A plain store would lose the order among an observer's threads. A word of its own for the first thread would keep it. That has not been tried, since it would need a second word in both kinds of read, help no member, and by that figure still miss the goal.
