# A forked child's check takes the notice of its parent's watch

**Found by** the fifth tester of the clients.

**How it showed.** Two forked children checked the one watch that they had inherited, with a notice of 400 ms and an interval of 1 s. The daemon was killed. One child got its whole notice, and the other 6 ms in one run and 50 ms in the next.
With a watch each, both got 400 ms.

**Cause.** A watch is a `timerfd`, which a fork shares. Each check sets that timer again, and so makes it unready for the other process. `cotime.h` gives a watch to one thread at a time, but the manual lets a child keep a handle and a cycle, and said nothing of a watch.

**What lost.** The manual tells a child to open its own watch.

| option | outcome |
|---|---|
| At a fork, put a new timer under the same number | Tried. An `epoll` set goes on watching the old timer. A program that set up its loop and then forked to become a daemon got 0 of 20 wake-ups, where it gets all 20 now |
| Do that at the child's first check, if the parent still has the watch | The same, whenever that check comes before the parent's exit |
| Have the child set the old timer as well, until the parent checks | A parent that is slow looks like one that will never check again, and loses that notice |
| Refuse the child's check | It stops that daemon too |
| Make the descriptor an `epoll` set, with a timer for each process | On paper, no notice is lost. But a parent that keeps the watch and never checks leaves it ready for good, and the child spins |

An `epoll` set that was made before the fork shows both processes one timer, whatever the library puts under its number. After the child's check, that timer must stay ready if the parent is only slow, and must not if the parent has left the loop to the child. At that moment the two look the same.
The last option also leaves a dead parent's timer ready for good while any idle child has it open, so a daemon with a helper process would spin too.

**A bounded spin was built, and taken out again.** Somebody must spin, but perhaps not for long. In commit 83df4e0f only a *new* result left the descriptor ready, and only while another process that had used the watch was alive.
That lasted for the whole notice after ENDING, and otherwise for 100 ms. These loops ran for 2 s on one core, with a notice of 400 ms, an interval of 100 ms and the agent dead:

| program | 0.7.0 and today | with the spin |
|---|---|---|
| `SCHED_FIFO`, forks helpers that never check, or opens a watch in each process | 1 ms of CPU, the whole notice | the same |
| `SCHED_FIFO`, the child checks and its parent only waits | 1 ms of CPU, the whole notice | 598 ms of CPU in 125,080 checks |
| `SCHED_FIFO`, both check | one gets no notice | one still gets none, and the other spins for 601 ms |
| ordinary priority, both check | notices of 397 and 197 ms | notices of 400 and 393 ms, and 250 ms of CPU each |

A real-time loop that spins keeps the other process from the very notice that it spins for. It also starves all else on its core, just when the program must begin to stop. So the spin cured only ordinary processes, and harmed a program that had worked.

**Giving the timer to the first process that checks was built too.** In experiments/inherited_watch/first_checker.patch, each later process puts a timer of its own on the descriptor, and one takes over if the owner dies.
`two_checkers.py`, beside it, counts each process's checks in one second, where ten are due:

| parent and child wait with | today | with the patch |
|---|---|---|
| `select` | 5 and 6 | 10 and 10 |
| an `epoll` set from before the fork | 6 and 5 | 2,026 and 10 |
| the same, and the child stops checking but lives | 10 and 1 | 162,251 and 1 |

The set goes on showing the owner's timer, which the other process no longer sets. So it spins, in a program that works today. It also loses the wake-up that the owner's first check takes.

**Nothing is left to try.** Through such a set both processes see one state. If a check clears it, the other process can miss it. If a check leaves it, the checker spins. The library cannot reach the set, and cannot tell whether there is one.

**Tests.** `test_a_forked_childs_check_leaves_its_parent_the_wake_up`, in tests/library/api/test_watch.py, is expected to fail. The two after it check that an inherited watch does not spin.
