# Checks were skipped in silence

**Found by** a reading of the tests against the promises.

**How it showed.** About 30 tests skipped themselves for want of root, a namespace, real-time priority, a compiler or the old packages, and nothing counted them.
On under four cores, the tests of emulated VMs dropped their assertions about SYNCED and passed. The slowest path skipped its SYNCED checks in 11 runs of 72, uncounted.

**Fix.** One rule, in tests/support/prerequisites.py and `cotime_test`: in CI every skip fails. The only exception is a claim about time that could not be judged, and `scripts/test` counts those.
A test that has to leave out part of its checks ends as a skip. Replacing each skip with a call that knows about CI was the other option, but the next plain skip would have been silent again.

The first run under the rule found that [the Rust sample did not build](rust-sample-does-not-build.md).

**Test.** tests/support/test_marks.py.
