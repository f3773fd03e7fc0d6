# A handle stayed in the shared epoch though its marker's date was gone

**Found by** drawn histories on the library, once they drew changes of timescale: 2 of the first 3,000.

**How it showed.** One handle stood at a dated marker. The host then took another timescale, and the guest was marked again. An idle handle read below the first one in the same epoch, by 1 µs in one history and 49 ms in the other.

**Cause.** The date that held both up was gone. In one, the region had been cut and made whole before the idle handle looked, so it met no `SIGBUS`. In the other the page was lost, and the next agent had told the host that it followed the new timescale, which frees the old one's date.
A handle took a foreign claim in its region for a loss only once that page had evidence.

**Fix.** A claim that says "cut short" is a loss, and so is any foreign claim while the host is on another timescale. The handle then follows, or takes a private epoch.

**Test.** `Order.AHandleThatSleptThroughACutOfItsRegionLeavesTheSharedEpoch`, `Order.SoDoesOneWhoseSuccessorHasSeenAnotherTimescale`, and `Histories.WithDatedMarkersAllHandlesOfAnEpochAreInOrder`.
