# On a busy host, an own oscillator is wrong for longer than is promised

**Found by** the tester of the exchange. **Open.**

**How it shows.** After an unannounced jump of 1 ms, a guest with `oscillator = "own"` read SYNCED and wrong for up to 84 ms beside 350 others. The manual promises 9 ms. The regions of 400 guests that had left gave 66 ms on an idle host.

**Cause.** Only an exchange shows such a jump. By default an own oscillator slows to 32 rounds a second on a busy host, and further in a crowd. A guest also rests after a slow round, and a full host wakes it late.

**What was tried.** We took out both slowdowns for own oscillators. Rounds were then booked 7.8 ms apart. On four cores of a busy machine, 10 jumps of 20 were still wrong for over 9 ms, and the longest for 49 ms. With no neighbours the longest was 6.2 ms.
That is [a patch](../../experiments/own_rate/usual-rate.patch), and not applied: three tests ask for those slowdowns, and we have not measured what it does to 512 such guests. That, and a trial with a real-time agent, are left to try.

**Test.** `AgentMachine.AnOwnOscillatorIsCheckedEvery9MsInACrowd` is expected to fail.
