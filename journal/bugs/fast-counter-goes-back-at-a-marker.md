# A fast counter outran its tie, and went back at a marker

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** A counter was 5,000 ppm fast. After a marker and a restart of the agent in one outage, another marker 15 s later set the clock back by 7 ms.

**Cause.** The restarted agent ran the clock at the nominal rate, and the tie went along as if that were right to 0.1%.

**Fix.** The measured frequency is kept in the page. A rate that was never measured does not carry the tie, so that readers allow 1%.

**Test.** `Leads.KeepOrderOnAFastCounterThroughARestartOfTheAgent` and `Leads.KeepOrderOnAFastCounterThatWasNeverMeasured`, in tests/servo/sync/leads_test.cpp.
