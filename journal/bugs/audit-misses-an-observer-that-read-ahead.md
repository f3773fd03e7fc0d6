# `audit` says good while an observer that had read ahead has no bound

**Found by** a reader of the manual's limits, who held them against "every application's clock was SYNCED". **Open.**

**How it shows.** The counter leaps by an hour with no marker, an observer reads, and the counter is back before the agent's next round. That handle may not go back, so it stays in a private epoch for the hour.
The agent is SYNCED, and `cotime audit` calls that hour good. Each of the handle's readings says truly that it has no bound.

**Cause.** The record is of the clock that the agent publishes. The handle's mark is in its own memory.

**Tried.** Most observers leave a trail. [A patch](../../experiments/witnesses/trail.patch) has the agent's main thread remember the furthest time in any trail, and call the time unknown until the clock has reached that. Each case was run once, on the real programs.

| after the leap | `audit` |
|---|---|
| nothing else happens | unknown, which is right |
| another observer of that user reads | still good. A trail is one word for all of them, and gives way to any reading of a later round |
| another reads later, and the agent restarts | good again |
| the observer exits | still unknown, though no handle is ahead. That lasts for the length of the leap |

So it fails for any user who has two programs, and one short-lived observer in a leap of years would take the audit away for the rest of the boot. Any user could also do that on purpose.
A second word that never falls would mend the two middle rows, but not the last. One store by any user would do it, so the patch is not safe to keep.

**What is left is a new mechanism in the trails,** which are a finished part: a count of the handles that stand, or a word that each writes at every reading. Neither was built, since neither could make the verdict right.
The agent cannot check such a word, because an honest one and a false one follow the same rounds. If it believes it, any user can take the audit away for as long as it likes. If it does not, this bug stays. So the manual says that `good` speaks for members.

**With no trail, no fix is possible.** Take two histories with the same two jumps, in one of which the observer reads between them. It can write none of the clock's files, so the agent sees the same in both.

| option that lost, on paper | why |
|---|---|
| The handle tells the agent through its socket | A sandbox may forbid that, which is often why it is an observer. It would narrow the bug, and not close it |
| No time is good after a leap that the agent saw, until the clock has passed it | That misses this case, and makes years unknown after a leap of years |

**Test.** `test_a_reading_of_an_observer_that_had_read_ahead_is_not_good`, in tests/storage/events/test_old_handles.py, is expected to fail.
