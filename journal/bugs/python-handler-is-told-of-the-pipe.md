# A Python handler that runs as a wait begins is told of cotime's pipe

**Found by** the developer who fixed [the early signal](python-wait-misses-an-early-signal.md), as a cost of that fix.

**How it shows.** A signal comes in the first few microseconds of a wait on the main thread. Its handler calls `signal.set_wakeup_fd`, and gets back the number of our pipe, not that of the program's own descriptor.
If the program later puts that number back, it has no wake-up descriptor until its next wait.

**Cause.** Python cannot say whether a handler is due without running it. So the binding runs the due handlers while its pipe is in place. Otherwise there is a moment at which a signal is neither handled nor heard.

**Open.** These were weighed, and not built:

| option | why not |
|---|---|
| Run the handlers only with the program's descriptor in place | That is the earlier bug: up to a third of early signals waited for the deadline |
| Between waits, make our number a duplicate of the program's descriptor | The program could no longer close its socket, and a stale number would outlive it |
| Wrap `signal.set_wakeup_fd` | A library may not replace a function of another module, and callers that hold the original would be missed |

**What is fixed.** The harm. The binding remembers the descriptor that its pipe hid. If the program puts our number back, the next wait restores that one, and passes on the signals that came meanwhile.

**Why the rest stays.** Python has one slot. While the program's descriptor is in it, a signal that another thread takes is unheard, and only running the handlers shows that one came.
So either they run once with our pipe in place, or the wait must come up at intervals to look. Each look needs the interpreter's lock, which a busy thread keeps for 5 ms, so any wait could then be that late.

**Test.** `test_an_early_handler_is_told_of_the_programs_own_wake_up_descriptor`, in tests/library/api/test_early_signal.py, is expected to fail. `test_the_next_wait_mends_a_descriptor_that_such_a_handler_has_put_back` shows the fix.
