# On a crowded host, a booting clock overshot by tens of microseconds

**Found by** CI, in the live test of 256 guests on four cores. Release 0.4.0 does not show it.

**How it showed.** In the first second after a boot, a few guests caught up from behind and ran 15 to 52 µs past the reference. Their readings were honest HOLDOVER. With 192 guests on three cores, it showed in three runs of three, by up to 275 µs.

**Cause.** A clock that is set from a stalled exchange runs 1% slow, so it is milliseconds behind at its next round. Since [another fix](first-round-leaves-the-clock-fast.md), it then caught up to 10 µs short of its edge, and ran on at the "known" frequency.
In a boot that is a guess from two stalled exchanges, hundreds of ppm off. On a crowded host the next round can be half a second away.

**Fix.** The agent notes whether its frequency has settled, and forgets that when a proof excludes it. Until then a clock that is behind runs at its edge's frequency, which cannot pass the truth. Being slow costs it no order. The same three runs then overshot by 96 ns at most.
A clock that is ahead is left as it was. It can get there in a boot only by running too fast, and the proof of that also limits its frequency.

**Test.** `Boot.ACatchUpAtAGuessedFrequencyDoesNotOvershoot`, in tests/servo/sync/recovery_test.cpp, overshoots by 180 to 314 µs without the fix. It must stall one direction only: with equal stalls the guess is right.
