# Any user can hold up `cotime mark` and the sleep hook

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** A plain user mapped a file of its own in /dev/shm 4,000 times, under a name like the alias of a guest, and kept 900 descriptors. `mark --all` and the sleep hook were each ended after 20 s. Under another name each took 0.04 s.
Present regions are told first. But a VM is resumed only after an exit code of 0, and a deleted region is reached only by this search.

**Cause.** `Search::mapped_by` lists all descriptors of a process for each mapping, and keeps each list, before it looks at the owner of the file. `examine` also lists the folder again for each.

**Open.** Take each file once for each process, and list the descriptors once. Reading the maps of a process also waits for its lock on them, so the search needs a limit in time.

**Test.** `test_many_mappings_of_a_namesake_do_not_hold_up_a_mark`, in tests/host/test_names_that_move.py.
