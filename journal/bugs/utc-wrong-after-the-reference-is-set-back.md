# Old readings got the wrong UTC after the reference was set back

**Found by** the tester of the connectors.

**How it showed.** A PTP device was set back by 0.8 s, which is too little for a new timescale. Then 436 of the last 1,000 readings translated 800 ms wrong, with a bound of 2.3 ms, for good.

**Cause.** The new segment covered a stretch of the reference that an older one covered too, and the library takes the newer.

**Fix.** A stretch that came twice has no bound. When a fresh segment follows one of the same timescale, the region's page notes how far the old one may have claimed. It publishes that as the start of the unbroken time, which every library already respects.

| where to do it | outcome |
|---|---|
| In the daemon's model | Simplest, but a daemon that restarts within the step knows nothing of the old segment |
| In the model, seeded from the regions at the start | One guest could forge its page, and take the bound from all the others |
| In the library | Each call would read all 27 segments, the old one can be pushed out first, and loaded libraries would stay wrong |
| In each region's page | Chosen |

**Cost.** Readings that are taken while the reference passes that stretch again have no UTC bound either: at most 1 s.

**Test.** `Reference.AStretchThatCameTwiceHasNoBound`, in tests/daemon/utc/steering_test.cpp, with and without a restart.
