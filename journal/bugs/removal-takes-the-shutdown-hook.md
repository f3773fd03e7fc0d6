# After the packages are removed, a real-time guest cannot shut down

**Found by** the tester of the roll-out, by following the guide.

**How it showed.** A restored guest was still running 45 s after `systemctl poweroff`.

**Cause.** The removal deleted the hook that [ends such a guest](restored-real-time-guest-hangs-at-its-end.md). The kernel still had the disk that makes it necessary, and unbinding that hangs as well.

**Fix.** If the guest has a pmem disk, `prerm` leaves a copy of the hook and of `power-off`, which the next boot deletes. The copy does nothing if the package has come back.
One more step in the guide would not help whoever just runs `apt remove`.

**Where else.** 0.5.0's packages replace these files on the way back, and do not only delete them.

**Test.** `test_a_restored_real_time_guest_shuts_down_after_the_removal`, in tests/packaging/test_guide_steps.py.
