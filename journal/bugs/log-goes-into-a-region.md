# A program with closed standard descriptors logged into shared memory

**Found by** the tester of the operator's tools.

**How it showed.** The daemon's lines went into `daemon.lock`, and the agent's into its region.

**Cause.** The first file that was opened got descriptor 2.

**Fix.** Each program first opens /dev/null on any of the three that is closed.

**Tests.** `test_closed_standard_descriptors_become_no_file_of_the_programs`, in tests/daemon/test_inherited_state.py.
