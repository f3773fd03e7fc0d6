# One round, written once

## The problem

In 0.2.0 the agent's round was written three times: in the agent, in virtual time and in the rig of the unit tests. The copies had drifted apart.
Virtual time had a model of the clock page to itself, and drew the daemon's plan beforehand. So the run of 400 hosts said nothing about
the shipped loop's windows, retries or rate limit, which is where the live dropouts had come from ([sharing-cores.md](sharing-cores.md)).

## Options

Only the last was built.

| option | judgement |
|---|---|
| Keep the copies, and test that they agree | Agreement would be tested only where somebody had thought of a difference. |
| One loop, with the clock, the sleep and the page behind an interface | The loop keeps control, so a test that kills an agent in mid-round has to unwind it. |
| A machine that is given an event and returns an action, as in statime | Chosen. A driver can stop, stall or kill the agent between any two steps, and the machine needs no interface to anything. |

The exchange itself is one action, not four messages. Its stamps must sit next to the stores and loads that they time, and a
dispatch between them would be hidden delay. Its logic is shared all the same, in `ptp::Exchange`.

## What came of it

The round and the schedule took 916 lines in 0.2.0's two programs, with the copies on top. They now take 1,016, of which 564 are
`src/servo/rounds` and the rest are the two programs' drivers. So the gain is no saving in code, but that the schedule can be tested: `tests/servo/rounds` runs both machines against
each other in about 25 ms. A missed round that kept being missed was reproduced there in a ten-line test ([sleeping-daemon.md](sleeping-daemon.md#a-crowd-on-a-busy-host)).

What is still modelled and not shared: the memory and races of the page, the ring's queue, the watch on the reference, and the kernel's scheduler. In
virtual time each guest has a `DaemonMachine` to itself, so guests never queue behind each other, and only a live run can say how many one daemon serves.
