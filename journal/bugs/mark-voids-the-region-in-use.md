# On an overlay, `mark` voided the region in use

**Found by** the tester of the clock's files.

**How it showed.** Nothing was deleted, but each call raised three markers, and said that a VM had no bound until its restart.

**Cause.** /proc gives the mount's device there, and `stat` gives the layer's. The search compared one with the other, and so found no mapping among the present regions.

**Fix.** The folder's file system goes by both numbers, and a candidate by its own `stat` once that can be had. The search for renamed regions had the same mistake, and found none on such a file system. btrfs has two numbers too, and was not tried.

**Test.** `test_a_region_in_use_on_an_overlay_is_marked_once` in tests/daemon/test_hidden_holders.py.
