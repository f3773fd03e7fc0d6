# `qualify` passes a pause that never happened

**Found by** the tester of the operator's tools.

**How it showed.** A `--pause` command named another guest and exited 0. The verdict was that the counter "ran on through a pause of 2.00 s", though it does freeze in one.

**Cause.** The pause's length was only the time that the tool had slept.

**Fix.** Just before the resume, the agent's booked round must be overdue by the 400 ms that count as silence. Otherwise `pause` fails.
A count of rounds would blame a command that takes a moment to act.

**Where else.** `--vm` takes the same path.

**Test.** `test_a_command_that_pauses_nothing_does_not_pass`, in tests/tools/qualify/test_pause.py.
