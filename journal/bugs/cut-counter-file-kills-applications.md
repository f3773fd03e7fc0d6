# Cutting the counter file short kills every application

**Found by** the tester of the clients and connectors.

**How it showed.** A guest had a `counter` file, and the file was cut to nothing. The application died of SIGBUS at its next read. The agent lived, and so did an application whose page was cut.

**Cause.** `map_counter` maps that file outside the range that `guard_against_loss` covers, so the library's handler passes the fault on.

**Fix.** That mapping is guarded too, and its loss counts as the page's. Zeros give a counter of 0, so the handle stands at its mark, unbounded.

**Test.** `test_a_program_survives_its_counter_file_being_cut_short`, in tests/clock/page/test_hampered_readers.py.
`Damage.AHandleOutlivesItsCounterFile` checks the reading.
