# The cost of a read

The goal is 1.1 times `clock_gettime` through the shared library, with a bound, a status, three markers, the host's time and two marks.
Figures are from `bench_reads` on one thread, against a real agent, on an AMD EPYC (family 26) VM. An ordered `rdtsc` costs 19 to 21 ns there,
and `clock_gettime` 29 to 31.

| Version | ns | × `clock_gettime` |
|---|---|---|
| Copy the entry, read the counter, evaluate the whole course in 64-bit sums | 44.8 | 1.51 |
| Load the entry after the counter; no vectorizing | 36.4 | 1.25 |
| Two straight legs worked out by the writer | 33.8 | 1.08 |

The first guess was that a few more multiplications would vanish beside `rdtsc`. They do not: each read's fence waits for the whole of the read
before, so what counts is the longest chain of dependent instructions. The disassembly showed two more causes. The compiler had packed time and
error into one vector through the stack, where a load cannot be forwarded from two stores; and sixteen loads with their spills stood before the
fence, where nothing overlaps them. Both were changed at once, so their shares are not known.

The legs need one multiplication after the counter's, with the error's beside it, and a foreseeable branch in place of a minimum. Their time is
exactly the course's, which order depends on, because rounding down keeps the order of two lines. A property test agrees on 100,000 random courses.
The price is an error about 4 ns wider, and a slower read once the agent has been silent for 250 ms. The whole course is still what those reads
and stamps use.

A stamp was first meant to be 16 bytes. But an unmarked pause shows only in the host's time *at the stamp*, so it holds every input of a read,
32 bytes, and conversion is the same judgement made later. It costs 12 to 14 ns, within 1 ns of a bare `rdtsc`.
