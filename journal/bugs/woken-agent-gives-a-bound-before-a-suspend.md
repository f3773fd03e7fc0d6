# A hung agent that woke after the sleep hook gave readers a bound again

**Found by** CI, in which `test_a_guest_that_suspends_itself_is_unbounded_first_and_disrupted_after[hung]` failed once.

**How it showed.** The agent was stopped, the guest's sleep hook gave up on it and raised the marker, and the agent went on. For a moment, readings had a bound. A suspend at that moment would have left them wrong at the resume. The hook for vCPUs had the same gap.

**Cause.** The timing thread recovers from a marker by itself, but only the main thread finds the hook's notice. The timing thread went by the main thread's last look, from before the hook, until the main thread had its turn. Usually that came first.

**Fix.** After a guest's own marker, or a disruption that may hide one (several markers, or another region), the timing thread requests a look. Nobody vouches for the counter until a look that began after the request. The hook's command requests one too, so an answer never rests on an earlier look.

Two options lost. Waiting for a look after every marker puts a second thread into each recovery. Having the timing thread look by itself makes it allocate, since it would list the CPUs.
At first it asked with `access()` whether the notice exists, but that waits if the clock's folder is on a disk that hangs.

**Test.** `test_a_hung_agent_whose_timing_thread_wakes_first_gives_no_bound_before_the_suspend`, in tests/daemon/test_machine.py, holds the main thread back, and fails every time without the fix.
With five copies side by side on 2 cores, the test that CI ran failed 3 times in 50 before the fix, and never in 50 after it.
