# `cotime run` did not say that its signal had ended the program

**Found by** the tester who played a newcomer, before the command's first release.

**How it showed.** Under `--on-untrusted TERM`, a marker ended a program that had no handler. The report said "172 of 179 ticks on time, 7 late, 0 untrusted", so nothing named the clock as the cause.

**Cause.** The signal is sent before the tick is waited for, and a tick is counted only after that.

**Fix.** The library counts each signal before it sends it. The report has a line for them, and `signals` in JSON.

**Test.** `test_the_report_names_the_clock_if_its_signal_ended_the_program`, in tests/library/run/test_lost_trust.py. It failed before the fix.
