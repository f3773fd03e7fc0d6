# Under memory pressure the programs' code was evicted, and every guest dropped out

**Found by** a stress test of 0.7.0.

**How it showed.** A neighbour thrashed the page cache, of which about 20 MB were left. All 24 guests dropped out in 7 of 9 spells of 6 s, and SYNCED took up to 7.4 s after a marker. No bound was false.

**Cause.** A timing thread makes no call that touches a disk, but its page faults did. Neither program locked its memory.

**Fix.** Both [lock their code, and their data beside swap space](../locked-memory.md). A refusal is the shortfall `memory_lock`.

**Where else we looked.** The watchdog and the mover are forks, and run the pages that their programs lock. Locking the library is up to its application, as the manual says.

**Test.** tests/agent/test_memory_lock.py.
