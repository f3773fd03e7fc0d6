# Commands exited 0 when their output could not be written

**Found by** the tester of the operator's tools.

**How it showed.** To /dev/full, 6 of 8 commands exited 0.

**Cause.** The output stayed in stdio's buffer until `exit`.

**Fix.** Every program flushes and checks its output once, and exits 3 with a message that says that the command itself was carried out.

**Tests.** `test_output_that_cannot_be_written_is_a_failure`, in tests/daemon/test_inherited_state.py.
