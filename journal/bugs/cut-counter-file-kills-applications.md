# Cutting the counter file short kills every application

**Found by** the tester of the clients and connectors.

**How it showed.** A guest had a `counter` file, and the file was cut to nothing. The application died of SIGBUS at its next read. The agent lived, and so did an application whose page was cut.

**Cause.** `map_counter` maps that file outside the range that `guard_against_loss` covers, so the library's handler passes the fault on.

**Open.** Guard that mapping too. Zeros in its place give a segment count of 0, which `Counter::mapped` must not use as an index, and the reading must then be unbounded.

**Test.** `test_a_program_survives_its_counter_file_being_cut_short`, in tests/clock/test_hampered_readers.py.
