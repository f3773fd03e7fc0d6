# Measuring chrony and ptp4l beside cotime

Clients and servers share one clock, so a peer's true error can be had without steering anything: whatever offset its client believes
in is wrong by just that much. cotime's guests are read through the library, between two reads of the reference.

| question | choice | why |
|---|---|---|
| At once or in turn? | in turn, in one command, on the same cores | 75 or more processes at once would measure each other |
| chrony's error | the "remaining correction" in its tracking log | asking `chronyc` would add to its CPU. The tuned client updates about 10 times a second, so it has fewer samples: 61 in 6 s |
| ptp4l's error | its latest offset, asked for 50 times a second | free-running it has no servo, so this is a raw sample and flatters cotime. Its CPU is taken afterwards, while nobody asks |
| cotime's error | from the middle of the bracket, with the far end beside it | the peers' figures carry no bracket. The far end added about 35 ns |
| Time to sync | launch to the first claim of sync that is within 1 µs, for the last client | it includes up to 20 ms of polling. The peers start with no offset or frequency error to find; cotime starts with no time at all |

The first runs, on 6 cores of a busy machine with 24 clients. Errors are the worst client's, over 6 s for the peers and 8 s for cotime, and the
two groups were separate runs.

| | p50 / p99 / worst, ns | time to sync | CPU in all |
|---|---|---|---|
| chrony, plain | 102 / 767 / 2,388 | 0.26 s | 65% |
| chrony, tuned | 45 / 134 / 139 | 3.29 s | 57% |
| ptp4l, raw | 285 / 21,447 / 39,974 | 1.23 s | 111% |
| cotime, polling | 23 / 43 / 46 | 0.10 s | 124% |
| cotime, windows | 11 / 44 / 57 | 0.16 s | 32% |

Time to sync is the close one: with windows, cotime did not reach half of plain chrony's.
