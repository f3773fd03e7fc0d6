# `qualify` passes a guest that it hardly saw

Found by the tester of the operator's tools, on the programs with the pausing process.

## How it showed

Each watch of a process guest took 10 s.

| during the watch | verdict |
|---|---|
| The guest was in unbounded HOLDOVER for the first 8 s, with the daemon down | PASS, and "SYNCED throughout", in the guest and on the host |
| The agent was dead for the last 8 s | PASS, with no warning |
| The daemon was dead for the last 8 s | PASS, with no warning |

The manual promises a failure for a round that is 0.4 s late or unserved, or a warning if the guest is SYNCED in the end. By the code, the first row would also earn a KVM host its pass, on 2 s of evidence where a run with `--seconds 19` earns none. That was not run.

## Cause

`GuestWatch::add` (src/tools/qualify/guest_watch.cpp) counts a look that is not SYNCED only after one that was. It also takes the pairing from before the watch into its line. `judge_fitness` takes the doctor's link `scheduling`, which is "unknown" without an agent or a daemon, and drops the doctor's broken links if the clock has stayed SYNCED.

## Fix

The watch begins when the guest is SYNCED, or after 3 s. From then on every look that is not SYNCED fails the check `clock`. So does an agent or a daemon that the doctor finds broken at the end, since the guest was then SYNCED only on its margin.

The first two tests of tests/tools/qualify/test_verdicts.py show it.
