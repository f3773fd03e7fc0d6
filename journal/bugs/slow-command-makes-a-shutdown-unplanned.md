# A clean move was logged as `region_deleted` if a command on the host was held up

**Found by** [the independent check](../reviews/soak.md), and shown with a script by the tester of the soak. **Fixed.**

**How it showed.** A `cotime status` was stopped for 3 s while a VM moved away. The old host logged an unplanned `region_deleted` before its `guest_stopped`. On a busy host a slow `mark --all` did the same with no signal.

**Cause.** A lease tells the daemon only that somebody has a deleted region. It [took anybody who kept one for a second](deleted-region-passes-for-a-shutdown.md) for a guest that runs on.

**Fix.** A command locks one byte far beyond the region's end, and the kernel keeps that lock for as long as the mapping. While a deleted region has such a visitor, the daemon leaves the question open, and the second counts from when the last one left.
A guest that still reports, or whose launch has not ended, is a running guest as before.

| option that lost, on paper | why |
|---|---|
| Allow more than a second | No time is long enough for a stopped command, and each second hides a real deletion for longer |
| Log `guest_stopped` while a visitor is there | A paused guest whose region was deleted would be called planned meanwhile |

**Cost.** One system call for each region that a command maps. The `guest_stopped` is dated when the visitor leaves, and the time until then is unknown. If that outlasts the guest's margin, the log has an `agent_silent` first.
A command of 0.8.0 takes no lock, and still counts as a holder.

**Test.** `test_a_command_that_is_held_up_makes_no_shutdown_a_deletion`, in tests/tools/cli/test_true_causes.py.
