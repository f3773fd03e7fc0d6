# Under `cotime run`, a deadline that bypasses the C library is not translated

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** An absolute time-out of `io_uring`, or of a program's own system call instruction, ends early or late by the run's whole offset. That grows with the drift.

**Cause.** The program works it out on its moved clock, and the kernel takes it on its own.

**Open.** Not tried. liburing's calls could be replaced where it is a shared library. A ring that the kernel polls, or a bare instruction, passes through nothing that a preloaded library can replace.
The test uses the instruction, since a kernel may have `io_uring` turned off.

**Test.** `test_other_waits_keep_their_contract[direct]`, in tests/run/test_open_bugs.py, is expected to fail.
