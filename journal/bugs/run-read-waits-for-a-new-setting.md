# A read that may not block waited for an expiry an hour away

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, an event loop hung when another thread put its timer off.

**Cause.** A setting came between the kernel's read and the lock, so the old expiry passed for the new one's first.

**Fix.** [The kernel's timer is only a bell](../replaced-calls.md). No read waits in the library for over 600 µs.

**Test.** `test_timers[put_off_within_a_read]`, in tests/library/run/test_timers.py.
