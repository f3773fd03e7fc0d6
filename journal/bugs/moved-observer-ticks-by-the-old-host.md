# After a move, an observer's TAI ticks were off by the difference of two hosts

**Found by** the tester of long runs.

**How it showed.** With hosts whose references differed by 1,000 s, each move gave an observer's cycle UNTRUSTED ticks that lay 1,000 s in the past or the future.

**Cause.** A private epoch names no timescale, so any host's line was used to translate it. The reading was still on the old host's reference.

**Fix.** The cycle remembers the guest's last epoch, and translates a private one only by a line of that timescale. Otherwise it gives no tick, as a member's does. To put the timescale into a private epoch's id was weighed, but would leave 16 bits to tell handles apart.

**Cost.** A cycle that is opened in a private epoch gives no tick until that ends. `cotime_to_tai` still translates such a reading, with no bound, as the manual says.

**Test.** `CycleOnScale.GivesNoTickInAPrivateEpochByAnotherHostsTranslation`.
