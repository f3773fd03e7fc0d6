# A sleep hook that was held up made every guest log right readings as wrong

**Found by** the tester of the soak. **Fixed.**

**How it showed.** The host's sleep hook was descheduled between its notice and its warnings. All 8 guests counted a wrong stretch, whose alert is critical, although nothing had been suspended. It took 2 of 12 such hooks with a daemon that polls.

**Cause.** The daemon saw the notice first. Its main thread told the responders of the trouble, and only then held a warning in each region. A responder that ran in between raised a plain alarm, which counts as a finding wherever no warning is held yet.

**Fix.** While the suspend is still ahead, the main thread holds all the warnings before it tells the responders. Nothing has happened to the reference yet, so they may go on serving for that moment.

**Test.** `SuspendNotice.GivesEachGuestAWarningBeforeAnyResponderHearsOfIt` traps the first write to the region, and asks whether the responders had been told by then.
A first test ran the race on a real daemon with 200 regions. It took 20 to 30 s and missed the fault in one run of three, so it was not kept.
