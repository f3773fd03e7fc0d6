# The hook vouches for a VM whose `invtsc` was edited away

**Found by** the tester of the operator's tools.

**How it showed.** An attached KVM definition lost the feature and the fixed frequency by an edit of `<cpu>` and `<clock>`. The hook vouched for it, though it refuses the same loss by an argument `-cpu`.

**Cause.** The check looked only at QEMU's arguments, and took the elements for granted.

**Fix.** The hook and `cotime vms` also require both elements of a VM that `attach` has edited, unless its own `-cpu` gives them.
The tests' stand-in for KVM now adds the two to what the hook reads.

**Where else.** A VM that was attached as emulated, and then changed to KVM, lacks them too and is caught alike.

**Test.** `Hook.VouchesForNoGuestWhoseTscWasEditedAway`.

**Cost.** Such a VM has no bound from its next launch until it is attached again.
