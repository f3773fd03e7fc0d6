# A signal that comes as a Python wait begins is handled only at its end

**Found by** the fifth tester of the clients.

**Promise.** A signal ends the main thread's wait (docs/reference/python.md).

**How it showed.** A timer sent a signal 1 to 30 µs after it was set, just before a wait of 20 ms. Its handler raised, as that of Ctrl-C does. The table counts those of 1,500 that were handled only at the deadline.

| the wait | one thread | two threads |
|---|---|---|
| `wait_until` | 13 and 14 | 430 and 498 |
| the same in release 0.4.0 | 27 | 92 |
| `time.sleep` | 10 to 14 | 6 to 13 |
| `wait_until`, with the signal 200 to 400 µs into it | 0 | 0 |

So the window is about 0.3 µs with one thread, as for Python's own sleep, and about 9 µs with more. No verdict is wrong, and the handler does run.

**Cause.** The binding runs the handlers that are due, and only then starts to listen. A signal in between is noted by Python, and nothing tells the wait. With threads, [lending the wake-up descriptor](python-wait-misses-a-signal.md) puts several system calls into that gap.

**Fix.** Python cannot say whether a signal is due without running its handler. So the handlers run once more after the descriptor is lent, and programs with one thread lend it too.
None of 150,000 such signals was then late, with one thread or with two. Just before, 32 and 574 of 1,500 had been.

A handler that runs at that moment may wait, fork or call `set_wakeup_fd`. One rule covers the three: if the pipe is no longer in place afterwards, it is lent again, and the handlers run again.
A descriptor that a handler has set is the one that stays, and it gets the bytes.

| option | verdict |
|---|---|
| Block signals while the handlers run | Another thread still takes them, and a handler's children would inherit the mask |
| Give the descriptor back every 50 ms, and run the handlers | Each time opens the same gap, in which a handler that only sets a flag would not end the wait |
| Lend it only in programs with threads | Spares the others the cost, but leaves them their 0.3 µs |

A handler that only sets a flag gains nothing. Its signal looks like one that came just before the call, and the program must cope with that anyway.

**Cost.** A program with one thread now pays what the others did: two descriptors, and about a dozen system calls for each wait. Its median wait of 0.5 ms ended 4.2 µs late, where it was 0.3 µs.
If a handler runs in those microseconds and calls `set_wakeup_fd`, it is told that our pipe was there. A program that puts that number back after the wait is left with no descriptor of its own.

**Tests.** tests/library/api/test_early_signal.py.
