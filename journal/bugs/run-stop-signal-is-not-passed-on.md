# SIGTSTP stopped `cotime run`, and its program fired on

**Found by** the tester of unchanged programs and the library.

**How it showed.** The program had 100 ticks in the second after the signal. SIGSEGV and its kin, from `kill`, ended only the command.

**Cause.** The command did not wait for those signals.

**Fix.** It passes them all on, and stops once it has been asked to and the program has stopped. It does not follow a stop of the program alone, since nobody would continue it.
SIGBUS is open for the microseconds in which the command reads the clock, so one that is sent just then still ends it.

**Test.** `test_a_signal_to_stop_stops_the_program_and_then_the_command` and `test_signals_reach_the_program_and_its_death_is_the_commands`, in tests/library/run/test_command.py.
