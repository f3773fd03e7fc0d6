# Closing a Python cycle left a backup thread waiting for ever

**Found by** the tester of the clients.

**How it showed.** One thread held a tick, a second waited as its backup, and a third closed the cycle. The holder then called `done()`, and the backup was still inside its 10 ms wait 5 s later.

**Cause.** `close` dropped the object's pointer to the cycle. The waiting thread kept the cycle alive, but the holder could no longer reach it to give its tick back.

**Fix.** The object keeps a weak pointer through `close`, and `done`, `wait` and `close` all give the tick back through it. Ending the waits under way was the other option, but `close` promises that they go on.

**Test.** `test_a_tick_can_be_given_back_after_another_thread_has_closed_the_cycle`, in tests/library/api/test_cycle.py.
