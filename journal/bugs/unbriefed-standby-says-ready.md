# A standby with an old list of guests said that it was ready

**Found by** the testers of the standby and of crowds, each with a limit on open files of under twice the regions. The independent check of 0.8.0 had seen the reverse.

**How it showed.** After a restart of the daemon, the standby never finished another briefing. One guest left and one came, and the newcomer dropped out at the daemon's death, though every tool had said `ready`. In the reverse case, a `status` that was held up while guests left called a ready standby `incomplete`.

**Causes.** The standby kept the last daemon's descriptors until the whole new briefing had come. And the state compared two counts, which were taken at different times.

**Fix.** A descriptor now takes the place of the old one for the same file as soon as it comes. Each process notes a digest of its files and ports, and the standby is `ready` only if the two agree. If they differ, the tools wait up to 0.4 s for a briefing to end.
We first meant to number the lists. A digest stays the same through a restart, so a standby that has every guest is not called incomplete in a crash loop.
The digests lie in the padding of the notes, so the layout is that of 0.8.0. Beside a program of that release, the counts still decide.
The first version took a digest of 0 for such a program. A tester then put 0.8.0 back on the same notes, where it left the last digest standing, and a ready standby was `incomplete` for good. So each process now writes its time twice, and its digest counts only while the copy keeps up.

**Tests.** `test_a_restart_of_the_daemon_needs_no_second_descriptor_for_each_guest` in tests/daemon/test_standby.py, and `GoesByTheListsOfGuestsAndNotByTheirLengths` in tests/monitor/standby_test.cpp.
