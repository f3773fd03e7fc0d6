# A VM that has never been let run counts as a broken guest

**Found by** the tester who read the sources of outside software.

**How it shows.** The guide for Proxmox makes a real launch only to print its arguments. For the next 10 minutes the doctor says BROKEN, and the metric that `CotimeGuestHasNoAgent` watches is -3. So it is all through the backup of a VM that is shut off, for which Proxmox runs the hookscript and a paused QEMU.

**Cause.** The daemon and the tools take every region for a guest that should have an agent.

**What is left to try.** Nothing was tried. The watcher now writes to the region when its QEMU comes, so a spare word there could say that none has, and the tools could show such a guest as `off`. The backup needs more, since its QEMU does come.

**Test.** `test_a_vm_that_has_never_been_let_run_is_no_broken_guest` in tests/packaging/test_launch.py, expected to fail.
