# `cotime run` kept an ignored stop, and a jump left a thread uncancellable

**Found by** the tester of the rebuilt `cotime run`, by reading.

**How it showed.** If the program ignored SIGTSTP, the command stopped with it at a much later SIGSTOP, and stayed stopped. And after `siglongjmp` out of `syscall(SYS_nanosleep)`, a thread could not be cancelled.

**Cause.** Neither state was ever taken back.

**Fix.** A SIGSTOP counts as the program's answer only within 3 s. The state of cancellation is restored by a cleanup of the C library's that a jump runs too.

**Test.** `test_a_signal_to_stop_that_the_program_ignored_does_not_stop_the_command_later` and `test_loops_that_sleep[jumps_out]`.
