# A dead standby kept its place (fixed)

**Found by** [the independent check of the standby](../reviews/standby-check.md). Once, a standby that began just after the last one had been reaped exited with "another standby has" the folder.

**Cause.** The standby's lock belongs to an open file, and it mapped the notes through that same descriptor. A mapping keeps its file open. A dead process's mappings last for as long as another program is inside a read of its `/proc` entry, as `ps` may be, and a starved reader stays there for long.
With such a reader at idle priority, the lock outlived 15 of 16 standbys, and 4 of 20 starts were refused. Nothing shows who the reader was in the first case.

**Fix.** The standby opens the notes twice, and maps the descriptor that holds no lock. The lock then outlived none of 20.

**Test.** `test_a_dead_standby_gives_up_its_place_while_a_starved_monitor_reads_its_memory_map` in `tests/daemon/test_standby.py`.
