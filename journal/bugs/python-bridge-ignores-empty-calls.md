# In Python, a bridge's call with no stamps took no pair

**Found by** the tester of unchanged programs and the library.

**How it showed.** Events that were SYNCED in C came back in HOLDOVER, with bounds of 4 µs.

**Cause.** The code that all array methods share skipped the C call for a count of 0.

**Fix.** It makes the call for a bridge. The other array calls have no such effect.

**Test.** `test_a_bridge_takes_a_pair_in_a_call_with_no_stamps`, in tests/library/api/test_loops.py.
