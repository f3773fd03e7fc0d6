# The simulator blamed the product for a reader that it had confined

**Found by** CI, in `live_random_faults` with seed 184660147.

**How it showed.** A guest had "no lasting SYNCED" for 6.9 s after a rogue's reboot, and again after a pause. The seed did not repeat it, on either release.

**Cause.** In a scenario that loses a file, one reader of three may open nothing, so it cannot follow to a new page. The judge excuses it from the first loss in the schedule. But a rogue that scribbles loses a page too: the daemon mends the region at its next tick, and that ends a page which the rebooted guest has made by then. That loss is in no schedule, and depends on the tick's phase.
Sixteen such reboots and one late loss broke 7 of 48 checks with 0.8.0, and 8 with this release. With no loss in the scenario, and so no confined reader, none broke.

**Fix.** No reader is confined in a guest that scribbles. To excuse it from the scribble on would have asked less: now all three readers owe the 3 s.

**Cost.** Those guests no longer test a confined reader. All others still do.

**Test.** `test_a_later_loss_of_a_file_strands_no_reader_at_a_rogues_reboot` in tests/sim/live/test_random_faults.py.
