# A poller that had ended kept a later controller off the schedule

**Found by** the tester of applications.

**How it showed.** A start script ran a Python poller, and then a controller that was half busy. The controller fired off its ticks for good.

**Cause.** The poller's wavering deadlines passed for a servo's, and that verdict ended the steps for the whole run.

**Fix.** The verdict ends with the process that earned it. Each of the loop's sleeps also renews it for 100 ms, since the command may not know that process, as after a fork or in a container.
A poller that runs on [still stops the steps](run-takes-jitter-for-steering.md).

**Test.** `test_a_steady_loop_gets_its_step_once_the_process_of_such_a_loop_has_ended`, in tests/library/run/test_alignment.py.
