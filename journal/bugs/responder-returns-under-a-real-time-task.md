# A responder returns to the core on which a real-time task starved it

**Found by** the hunter of flaky tests.

**How it showed.** The daemon had two cores. A real-time task filled one, and a niced loop ran on the other. After 0.8 s a responder was under the task in 8 runs of 12. Without the loop it was in none of 25.

**Cause.** `Responders::place` moves a starved responder, and then allows it every core of the daemon's. The kernel's balancer sees no ordinary load on the filled core, and puts it back. It is moved again once it has starved again. The other responder serves meanwhile.

**Open.** No fix has been tried. The core on which it starved could be left out while it roams.

**Test.** `test_nor_does_one_return_there_from_a_busy_core`, in tests/guest/test_scheduling.py, may fail.
