# A forked child's check takes the notice of its parent's watch

**Found by** the fifth tester of the clients.

**How it showed.** Two forked children checked the one watch that they had inherited, with a notice of 400 ms and an interval of 1 s. The daemon was killed. One child got its whole notice, and the other 6 ms in one run and 50 ms in the next.
With a watch each, both got 400 ms.

**Cause.** A watch is a `timerfd`, which a fork shares. Each check sets that timer again, and so makes it unready for the other process. `cotime.h` gives a watch to one thread at a time, but the manual lets a child keep a handle and a cycle, and said nothing of a watch.

**Open.** docs/reference/holdover.md now tells a child to open its own watch, but the library is unchanged.

| option | outcome |
|---|---|
| At a fork, put a new timer under the same number | Tried. An `epoll` set goes on watching the old timer. A program that set up its loop and then forked to become a daemon got 0 of 20 wake-ups, where it gets all 20 now |
| Do that at the child's first check, if the parent still has the watch | The same, whenever that check comes before the parent's exit |
| Have the child set the old timer as well, until the parent checks | A parent that is slow looks like one that will never check again, and loses that notice |
| Refuse the child's check | It stops that daemon too |
| Make the descriptor an `epoll` set, with a timer for each process | On paper, no notice is lost. But a parent that keeps the watch and never checks leaves it ready for good, and the child spins |

**Why every option costs a program that works today.** An `epoll` set that was made before the fork shows both processes one timer, whatever the library puts under its number.
After the child's check, that timer must stay ready if the parent is only slow. It must not if the parent has left the loop to the child. At that moment the two look the same.

**Test.** `test_a_forked_childs_check_leaves_its_parent_the_wake_up`, in tests/clock/library/test_watch.py, is expected to fail.
