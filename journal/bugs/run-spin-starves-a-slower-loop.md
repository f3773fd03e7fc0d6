# Under `cotime run`, a fast loop's spin halved the rate of a slower one

**Found by** the tester of applications.

**How it showed.** Loops of 4 kHz and 1 kHz shared a core, and took 72% of it. Alone the slower missed nothing. Under `cotime run` it missed every second deadline.

**Cause.** A loop spun whenever it had 150 µs of its own to spare, though the slower loop needed that time.

**Fix.** A loop that keeps overrunning says so for its CPU, and faster loops there do not spin. That lasts for 1 s, and eight times as long whenever the overruns come straight back, up to 512 s.
That alone changed nothing. The slower loop was starved from its first period, so it passed for a punctual one of 2 ms. So a loop that starts with under half of its period to spare stops the spins too.
The first form also counted each period that a loop caught up after a stall. A tester showed that one pause of 1.5 s then stopped a servo's spin for 7 s. Only lateness that grows counts now.
Never to spin beside a slower loop is simpler, but would make the fast loop late in every program that has room for both.

**Cost.** Each try at spinning costs the slower loop about three periods. A slower loop that overruns for another reason stops the spins for about three of its periods, at the same rising intervals. At first it stopped them for good, as a tester showed with a poller that blocked on a slow device.

**Test.** `SleepingLoop.AFastLoopDoesNotSpinWhileASlowerOneOnItsCpuOverruns`. Scripted threads never wait for each other, so it tests the rule and not the starving.
