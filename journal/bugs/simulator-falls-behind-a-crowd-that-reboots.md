# The simulator fell far behind a crowd that reboots, which looked like a herd

**Found by** a review of 0.6.0, with 480 guests on 32 cores, of which 80 reboot in each second.

**How it showed.** Faults landed 14 to 24 s late, and the agents seemed to take 1,900% of a core.

**That was no herd.** No guest dropped out, readers got 97% of their readings, and 23% of the machine was idle.

**Cause.** The simulator's one thread could not keep up. It forked itself for each boot, and it grows as it records. In a profile, a third of its time went to `fork`, and another third to waiting for such copies to die.
The run then lasted 45 s, but its CPU was divided by the scenario's 30. Of what was left, over half was agents that spun for a responder, at the scenario's fixed 128 Hz.

Our first guess came from 240 guests on 4 cores, where that thread waited 6 s for a core and ran for 1.5. A real-time priority while it deals a fault helped there, and is kept. On 32 cores it changed nothing.

**Fix.** A guest that is ever killed gets its processes from a small parent of its own, as on a full host. CPU is divided by the time that the run really took.

Faults then landed at most 0.25 s late, and the agents took 1,320%.

On time, the churn showed [a real herd](rebooted-guests-flood-the-daemon-with-questions.md), which a later fix had brought.

**Test.** tests/sim/live/test_churn.py. It needs many cores to fail without the fix.
