# The simulator gives no report if an application exits 126 or 127 in mid-run

**Found by** the tester of the clients and connectors.

**How it showed.** With `--app 'sleep 3; exit 127'`, `cotime sim` stopped at 3.06 s, exited 2, wrote no report and said that the shell could not run the command. With `exit 5` it ran to the end, exited 1 and wrote its report. A script whose last command is missing ends in this way.

**Cause.** `GuestMachine` takes those two codes for a bad option whenever they come.

**Fix.** Those codes mean a bad option only in the run's first second. Later they fail the run, as any other does.

**Test.** `test_an_app_that_fails_late_with_the_shells_code_fails_the_run`, in tests/sim/live/test_output.py.
