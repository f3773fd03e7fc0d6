# Root follows a link that takes the place of the folder of regions

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** The owner of the folder swapped it with a link, again and again. At the third try, `cotime provision` made `ring` and a region in a folder that only root may enter. A link that stood still was refused.
The same user also hung the `cotime events` of root with a pipe for a log. By holding `turn.lock` it made `mark` wait 2 s and exit 1, and `provision --group` wait 4 s.

**Cause.** `require_honest_path` looks at the path once, and every later step resolves it again. In /dev/shm the owner of the folder may rename it. `lines_of` in src/monitor/event_files.cpp opens whatever is there, and `read_from` in src/host/timescale.cpp follows a link too.

**Open.** Open the folder once, check that descriptor, and use `openat`, `linkat` and `unlinkat` from there. Read logs and the timescale through `open_entry`.

**Test.** `test_root_follows_no_link_that_takes_the_folders_place` and `test_events_waits_for_no_pipe`, in tests/host/test_names_that_move.py.
