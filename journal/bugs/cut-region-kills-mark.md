# A region that was cut short killed the command, and left other guests unmarked

**Found by** the tester of the guards.

**How it showed.** Beside a region that was cut again and again, 12 to 22% of `mark --all` runs died of SIGBUS. One cut killed `status`.

**Cause.** Only the daemon and the agent had the handler for lost pages.

**Fix.** The tool and the hooks have it too. `regions::change_region` makes the file whole and repeats its change if a page was lost meanwhile, and fails for that guest alone after three tries.

**Tests.** `test_a_region_that_keeps_being_cut_short_leaves_no_other_guest_unmarked`, in tests/daemon/test_marking.py.
