# After a pause on a crowded host, a clock overshot by milliseconds

**Found by** CI, in the live test of 256 guests on four cores: one guest, by 2.6 ms, in honest HOLDOVER.

**How it showed.** With six pauses in a run, and each round's proof traced, one run of three showed it again, by 0.9 ms. That clock stood 10 ms ahead at its marker, and its first exchanges were stalled, so they proved only ±7 ms.

**Causes.** The trace showed two.

- The first round found the clock ahead, and noted that side. Its publication was dropped, so the clock stood on, and the truth passed it. The next round found it inside the proof, still took it to be ahead, and moved it up to the upper edge.
- A clock inside a young proof keeps its own frequency, as far as the proof allows. One that stands has none, so it got the slowest, 1% slow. If it was ahead, it then drifted through the truth. The 2.6 ms fit that, but were not traced.

**Wrong guess.** A model of such a host in virtual time overshot too, so we took it for the same bug. That was [another](two-stalls-settle-a-frequency.md), and far too small. Virtual time seldom drops a publication.

**Fix.** A clock that stands has no side, and starts at the known frequency. Twelve runs with six pauses each then had no overshoot.

**Test.** The `StandingClock` tests in tests/servo/sync/recovery_test.cpp.
