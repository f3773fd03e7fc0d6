# A ptp4l that is a transparent clock passed our questions on, and is called silent

**Found by** the tester of the time sources.

**How it shows.** 3,093 management frames reached the grandmaster in 15 s. The host was locked to it, but the source was `silent`.

**Cause.** A transparent clock answers nothing, and forwards whatever comes to its socket, whatever the boundary hops. After each silence, the daemon tried all 512 domains again.

**What is fixed.** The questions carry the unicast flag. Both of linuxptp's transparent clocks drop such a message (e2e_tc.c and p2p_tc.c), with a line in their log every ten minutes, and its other clocks answer it as before. No frame leaves the host. Searching ever more rarely would still have sent some.

**What is open.** The state is still `silent`, and raises a warning. We tried `unknown` for a ptp4l that reads every question and has never answered. But an ordinary one whose replies cannot arrive looks the same, and a tester then got `healthy` with no grandmaster. A false warning is the lesser harm.

No question can tell them apart. In linuxptp 3.1.1, `e2e_event` also serves the socket, and has no path that replies. A management message is forwarded or dropped.
Even a daemon that knew the clock's type could not say whether it has a grandmaster, so it would still have to warn that it cannot tell.

**Test.** `test_no_question_gets_onto_the_network_through_a_transparent_clock` in tests/daemon/utc/test_ptp4l.py. `test_a_transparent_clock_is_no_fault` is expected to fail.
