# A child's clock went back between its libraries' constructors and `main`

**Found by** the tester of unchanged programs and the library.

**How it showed.** After a minute under `cotime run` at 80 ppm, `main` read 3.8 ms below a constructor.

**Cause.** The ledger was mapped in our own constructor, which runs after those of the program's libraries.

**Fix.** The first replaced call maps it, with no allocator and no lock. `-z initfirst` serves only one library in a process, so we did not use it.

**Test.** `test_loops_that_sleep[executes]`, in tests/library/run/test_sleeping_loops.py.
