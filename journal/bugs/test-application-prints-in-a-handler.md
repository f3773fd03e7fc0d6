# A test's application lost its last line

**Found by** CI, once, in `test_an_app_and_its_children_are_paused_killed_and_restarted_with_their_guest`: the "term" line was missing.

**Cause.** The application wrote that line from its handler for SIGTERM. Python runs handlers inside a buffered write, and there a second write raises `RuntimeError: reentrant call`. With the ticks 0.2 ms apart, 9 runs of 200 ended so. The simulator's grace of 5 s was the other suspect, and is not the cause of those.

**Fix.** The application blocks the signal and looks for it between ticks: 0 of 200. No assertion or limit changed.
