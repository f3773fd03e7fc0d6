# A program's own handler for SIGBUS lost its mask and SA_NODEFER

**Found by** the tester of the clients.

**How it showed.** After `cotime_open`, a program that leaves its handler by `longjmp` survived one fault of its own, and died at the second.

**Cause.** The earlier handler runs inside the library's, which had fixed flags. So SIGBUS stayed blocked.

**Fix.** The library installs its handler with the earlier one's mask and SA_NODEFER.

**Tests.** `test_a_programs_own_handler_for_sigbus_keeps_its_mask_and_flags` in tests/clock/page/test_hampered_readers.py.
