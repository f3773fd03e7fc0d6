# Beside loops of 4 to 8 kHz, guests needed over 6 s after a pause

**Found by** the tester of the exchange.

**How it showed.** Twelve idle guests on four cores, beside staggered 5 kHz loops of 80%, took over 3 s in 10 trials of 12. The same load at 1 kHz cost 0.14 s.

**Cause.** A responder took a task to be in its way only if it woke 200 µs late. Such a loop never works for so long, so no responder rose or called.

**Fix.** A responder also asks the kernel how long it was ready and waiting, in `/proc/thread-self/schedstat`. From 25 µs on, that counts as a wait.
A lower limit for lateness would not do, since an idle core of a VM can wake 100 µs late. Nor would going by unserved guests alone: in a crowd they are common, and calls would then replace the long turns that a crowd needs.

**Test.** `test_marked_guests_are_back_within_3_s_beside_staggered_loops`. The tester's load now needs 0.73 s at worst, in 12 trials.

**Cost.** One more system call in each turn of a daemon that may take a priority.
