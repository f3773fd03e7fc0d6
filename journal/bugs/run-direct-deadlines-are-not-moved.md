# Under `cotime run`, a deadline that bypasses the C library is not translated

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** An absolute time-out of `io_uring`, or of a program's own system call instruction, ends early or late by the run's whole offset. That grows with the drift.

**Cause.** The program works it out on its moved clock, and the kernel takes it on its own.

**Why no fix is possible.** No code of ours runs between the program and the kernel, so only the two clocks' being equal could help.
The kernel's cannot follow ours: a time namespace's offset is fixed once a process is in it, and it has no rate. Ours cannot stay the kernel's: the loop's ticks would drift from its deadlines without end, until it skipped or doubled one.
Trapping the calls by seccomp would end setuid children, and a ring that the kernel polls makes none. Replacing liburing's calls would help only programs that link it dynamically.
The test uses the instruction, since a kernel may have `io_uring` turned off.

**Test.** `test_a_deadline_that_bypasses_the_c_library_is_kept`, in tests/library/run/test_stated_limits.py, is expected to fail.
