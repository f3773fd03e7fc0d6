# A program hung in `dlopen` if a module waited for its own thread

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, the thread's first sleep never began.

**Cause.** Each replaced call ran `dlsym` at its first use, and that waits for the loader's lock.

**Fix.** All are looked up together, no later than our constructor. A call that is not on the list does not compile.

**Test.** `test_a_module_may_wait_for_a_thread_as_it_is_loaded`, in tests/library/run/test_other_calls.py.
