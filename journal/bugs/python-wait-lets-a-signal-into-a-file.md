# After a Python wait, a signal's byte lands in one of the program's files

**Found by** the tester of the clients. It came with the fix of [python-wait-misses-a-signal](python-wait-misses-a-signal.md), so 0.4.0 does not have it.

**The promise.** A handle writes no file, and the program's wake-up descriptor gets every byte that was meant for it (docs/reference/library.md, docs/reference/python.md).

**How it showed.** On one core, a second thread took `SIGUSR1` in a loop. The main thread waited for 200 µs, opened two empty files, and wrote nothing.
After 4 of 21,920 waits, a file held the byte 10, which is that signal's number. With `time.sleep` in place of the wait, none of 6,969 did.

**Cause.** `SignalRelay` makes a pipe for each wait, and closes it afterwards. Python's handler loads the wake-up descriptor and then writes to it, with no lock.
If the main thread preempts it between the two, the number is closed and given to another file before the write.

**Fix.** Keep one pipe for the life of the process, and never close it. A late byte then stays in the pipe, and the next wait passes it on.
A program that closes every descriptor could then give our numbers to its files, so each wait first checks that both ends are still that pipe.

**Test.** `test_a_wait_lets_no_signal_write_into_a_file` and the last test in tests/library/python/test_signals.py.
