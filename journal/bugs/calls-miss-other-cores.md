# The responders' calls never reach a guest on a core that the daemon may not use

**Found by** the tester of the responders. **Fixed.**

**Promise.** No guest leaves SYNCED for a fault that is not its own, and SYNCED returns within 3 s.

**How it showed.** Real-time loops of 1 kHz took 80% of each of four cores, and no two rested at once. `taskset` then kept the daemon to two of those cores.
Within 2 s, 10 of the 12 guests on the other two had dropped out. They came back only when the loops ended. No reading was wrong.

**Cause.** A [call](../calls.md) is answered at once, which is in the gap of the caller's core. Nobody listened in the gaps of a core that had no responder.

**Fix.** If a guest stays unserved for 125 ms while the responders call each other, every third answer of the next 5 s is put off by up to 1.4 ms, each by another time.
That adds no call, though an answer that is put off interrupts its controller once more. No greater loss was measured. No other share or delay was tried.

24 guests on their own oscillators were marked, in three alternating runs on a very busy VM:

| | all SYNCED again, s | a controller on the daemon's cores is held up, % of the time |
|---|---|---|
| before | 2.7, and twice not in 3 | 2.8 to 5.1 |
| after | about 1.3, 1.0 and 0.9 | 2.7 to 3.9 |

Four guests were back in 0.3 to 1.2 s, after each of 24 markers.

**What is left.** Only loops of 1 kHz were tried. Slower ones may have their gaps beyond the delay's reach.

**Test.** tests/daemon/test_real_time_loops.py, with the daemon on two cores.
