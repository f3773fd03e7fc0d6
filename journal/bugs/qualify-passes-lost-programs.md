# `qualify` passes a guest whose daemon or agent was dead for most of the watch

**Found by** the tester of the operator's tools.

**How it showed.** Either was dead for 4 s of 6. The check `clock` passed, and a warning blamed the CPUs.

**Cause.** [An earlier fix](qualify-passes-what-it-did-not-see.md) asked only at the end of the watch, by when a successor ran.

**Fix.** Each glance notes the daemon's process and the agent's id, and any change fails `clock`. The warning about scheduling can still stand beside that failure.

**Where else.** In a guest, a lost agent already ended the watch. A daemon that stops serving for a while now fails it too.

**Test.** `test_a_program_that_is_lost_fails_the_watch_though_it_comes_back`, in tests/qualify/test_verdicts.py.
