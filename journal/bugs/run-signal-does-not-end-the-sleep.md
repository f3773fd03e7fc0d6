# The signal of `--on-untrusted` did not end the sleep

**Found by** the tester of `cotime run`, before its first release, by reading the code.

**Promise.** Each process that has a loop gets the signal when the clock stops being trusted.

**How it showed.** In a program whose main thread is the loop, the handler ran, but `clock_nanosleep` slept on and returned 0.
A loop that looks at its stop flag after `EINTR` would thus wait out the period, and fire once more. A child that was forked while the clock was untrusted got no signal.

**Cause.** The library sends the signal from inside the sleep, between two system calls, so the kernel has nothing to interrupt.
The child inherited its parent's note that it had been told.

**Fix.** The sleep returns `EINTR` if the sender is the main thread, and handles that signal. A fork clears the note.
To block the signal and take it in `ppoll` would need no such test, but the kernel would then give it to any other thread.

That left out a loop's thread which takes the signal because the main thread blocks it. Such a thread now finds that in `/proc`, and sends the signal to itself.
`test_the_signal_ends_the_sleep_of_a_thread_that_takes_it_for_the_main_one`, in tests/library/run/test_lost_trust.py, shows it.

**Test.** `test_the_signal_of_lost_trust_ends_a_sleep_as_any_other_does_in_each_process`, in tests/library/run/test_lost_trust.py.
