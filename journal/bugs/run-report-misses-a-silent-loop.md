# The report of `cotime run` called a loop on time that had stopped sleeping

**Found by** the tester of applications.

**How it showed.** A loop overran 1,990 deadlines in a row, and so made no call. The report had 99% on time. A loop that hung looked as good, and `--report` always exited with 0.

**Cause.** Skipped ticks were counted only at the loop's next call.

**Fix.** Each loop notes its last tick, and its last trusted tick on the schedule. Every 10 ms the command checks that an overdue loop's thread or timer is still there, and the report adds the ticks up to then. It also says which loops have left the schedule, and `--report` exits with 1 for that.
A destructor for each thread was weighed, but sees neither a timer that is closed nor a process that is killed.

**Cost.** A loop that finishes while its thread lives on counts as one that hangs. In a PID namespace of its own, the command cannot look for it, and hears only of a thread's own end, from a destructor. The first form took such a loop for ended, and a tester showed that a hung servo then passed. It also counted a loop as hung after its process had executed another program.

**Test.** `test_the_report_counts_the_ticks_of_a_loop_that_makes_no_more_calls_unless_it_has_ended`, in tests/library/run/test_command.py.
