# The simulator fell far behind a crowd that reboots, which looked like a herd

**Found by** a review of 0.6.0, with 480 guests on 32 cores, of which 80 reboot in each second.

**How it showed.** Faults landed 14 to 24 s late, and the agents seemed to take 1,900% of a core.

**That was no herd.** No guest dropped out, readers got 97% of their readings, and 23% of the machine was idle.

**Cause.** The simulator's one thread could not keep up. It forked itself for each boot, and it grows as it records. In a profile, a third of its time went to `fork`, and another third to waiting for such copies to die.
The run then lasted 45 s, but its CPU was divided by the scenario's 30. Of what was left, over half was agents that spun for a responder, at the scenario's fixed 128 Hz.

Our first guess came from 240 guests on 4 cores, where that thread waited 6 s for a core and ran for 1.5. A real-time priority while it deals a fault helped there, and is kept. On 32 cores it changed nothing.

**Fix.** A guest that is ever killed gets its processes from a small parent of its own, as on a full host. CPU is divided by the time that the run really took.

Faults then landed at most 0.25 s late, and the agents took 1,320%.

**Again, in the full tests,** a fault came 1.1 s late. Samples of the thread's stack showed two more causes, which together took half of its time.
It killed the roots of 120 guests one after another, and waited for each to get a core and die. Between faults it had normal priority, among 2,000 threads.
Now all are killed before any is waited for, and beside a crowd the thread keeps its priority. With other work on the machine, faults came up to 2.8 s late before, and up to 0.64 s after.

In the same run, test_scale.py took 3.8 s to launch its guests, and not the usual 0.7 s, so its first fault cut 27 boots short. No promise broke, and the same seed did not repeat it. Sixteen busy loops on its cores made it 1.8 s.
Two possible causes are removed, though neither is proved: each launch made a log on the disk, and three other tests began beside it, on all the other cores.

**A third time,** it fell up to 60 s behind on a VM that lost a third of its time. [A crowd's reboot](../crowd-that-reboots.md) has those causes and their fixes.

On time, the churn showed [a real herd](rebooted-guests-flood-the-daemon-with-questions.md), which a later fix had brought.

**Test.** tests/sim/live/test_churn.py. It needs many cores to fail without the fix.
