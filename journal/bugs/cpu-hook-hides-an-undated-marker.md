# The hook for a CPU that comes online exited 0 for a marker with no date

**Found by** the tester of the fixes to `cotime mark`, by reading. It came with [the hook](cpu-rule-misses-moved-regions.md), and was never released.

**How it showed.** Under a held alarm, `cotime mark --all` named each guest and exited 1. `cotime-host --mark-guests` raised the same markers, and udev's log got nothing. The guests lost their bound either way.

**Cause.** The hook had a copy of the command's steps, without its verdict.

**Fix.** Both call `vm::mark_region`.

**Test.** `test_so_is_it_for_the_hook_of_a_cpu_that_comes_online`, in tests/daemon/test_marking.py.
