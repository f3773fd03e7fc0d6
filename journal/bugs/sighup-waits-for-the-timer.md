# After a SIGHUP the daemon stays down for over a second

**Found by** the tester of the operator's tools. The next start began after 1.6 s in an emulated host, and 0.26 s after a SIGKILL.

**Cause.** systemd counts death by that signal as a clean end, so only the timer for refusals brought the daemon back.

**Fix.** Both units restart at once after it. That also reads the settings again, which is what the sender wanted. Ignoring the signal would not.

**Test.** `test_the_units_bring_back_a_crashed_or_hung_program`, in tests/packaging/test_units.py.
