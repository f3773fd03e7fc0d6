# Guests that had long left made those beside controllers drop out

**Found by** the tester of crowds.

**How it showed.** After 4,060 guests that were processes had come and gone, 24 guests beside controllers of 85% had about 30 dropouts in 10 s. With no controller, the idle regions kept the daemon at 0.8 to 1.0 of a core.

**Cause.** Such regions stay in the folder. Each wake-up of a responder walked over all of them, and each tick wrote the time and a translation to all.

**Fix.** Once 64 regions are silent, the main thread asks the kernel which of them nobody has open or mapped. Those leave the responders' lists, and get only the alarms and the main thread's announcements. A watch on each file brings it back when it is opened, by any name.

| also weighed | why not |
|---|---|
| Leave out every region that has been silent for some seconds | A paused VM needs the host's time as it resumes, and applications need UTC while their agent is dead |
| Visit a few silent regions in each tick | The same, for up to 0.5 s |
| Bring a region back at every opening | We built that first. Something on the shared test machine kept opening all of them, probably other hosts' searches for lost regions, and the daemon took up to 76% of a core. It now asks again whether the file is still open |

The question is a lease, which fails an opening that meets it. So our programs now try such an opening again, for up to 20 ms. Those of 0.8.0 do not.

**Result.** The tester's script has no dropout and no lapse of UTC. The four responders take 13 to 15% of a core for 24 guests, with or without 4,060 idle regions. The whole daemon took 14.3% without them and 18.7% with them in a quiet spell. While the regions were being opened, its main thread took up to 20% more; it has since been spared the rest of its pass then.

**What is left.** A standby that serves still visits every region. `status` and `mark --all` have every region open for a second, and so bring the old cost back for a few.

**Test.** The cases of `Departures` in tests/daemon/region_folder_test.cpp count the regions that are visited.
