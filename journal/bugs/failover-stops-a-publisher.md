# A failover between two sound grandmasters took `smp_synch` to 0 for seconds

**Found by** the tester of outside software.

**How it showed.** It was 0 for 2 to 6 s, while the host stayed within 27 µs of a limit of 300. IEC 61850-9-2 counts a publisher in holdover as synchronized.

**Cause.** The library gave no quality unless the source was `following`.

**Fix.** For 8 s after ptp4l has lost its grandmaster, the daemon goes on publishing the last quality, and widens the estimate at the steering limit's rate. With no limit it takes NTP's 15 ppm. The source still says `lost`, so a library of 0.8.0 ignores the rest.

**Cost.** It is an estimate like the rest. A crystal that wanders faster than the limit can be outside it for those 8 s.

**Test.** `SourceModel.AFailoverStopsOnlyAPublisherWhoseErrorNoLongerFits` and `SourceModel.AHoldoverEndsAfter8sWhateverTheLimit` in tests/daemon/utc/source_model_test.cpp.
