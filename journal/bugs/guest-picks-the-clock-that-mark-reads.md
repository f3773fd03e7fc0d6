# A guest chose which clock root's `mark` read

**Found by** the tester of the guards.

**How it showed.** By reading the code.

**Cause.** The number of the reference's clock came from the region, which its guest can write.

**Fix.** Only the clocks that a daemon can serve are read. Any other leaves the marker undated, and `mark` exits 1.

**Tests.** `test_a_guest_does_not_choose_which_clock_is_read`, in tests/daemon/test_marking.py.
