# A margin of about 14 ms or less lapses while the agent waits for a controller's gap

**Found by** the author of [the fix that restored that wait](rescuer-interrupts-a-controller-that-yields.md). **Fixed** by [the rescuer's deadline](../rescue-deadline.md), which ranks a dropout above a controller's hold-up. A margin of 8 ms now holds on scripted time, in `RescuePolicy.ARoundComesWithinTheMarginWheneverAControllerStopsYielding`.
In a crowd the deadline is at most three quarters of the margin. The rest of this file describes 0.8.0.

**How it shows.** When a controller on the agent's core stops yielding, 11 to 14 ms pass between two rounds. A shorter margin runs out, and the guest says HOLDOVER. It takes an `envelope_step_ppm` of about 60 or more.
Each further guest of the host adds 1 ms, so with ten or more it is about 25 ms. [Quicker rescuers made one another drop out](rescuers-of-a-crowd-cause-dropouts.md).
In the first 40 ms of SYNCED the gap can be as much longer, since the rescuer learns of the margin only at its next look.

**No fix is possible for a margin of 8 ms.** For its first 8.5 ms, a controller that never yields looks just like one of 100 Hz that takes 85%. A round in that time would interrupt both, and not to harm a controller matters more than SYNCED.
The rest is the period of 2 ms, 1 ms to notice, another if the controller began in the middle of a round, and the round.

**The wait is now cut to fit.** On the shortest margins it is 9 ms, after the slack of 1 ms. We first tried 8.5 ms, on scripted time. Beside a controller of 100 Hz and 85%, whose gaps other tasks filled,
one phase in 40 ended the wait just as the gap began. Short waits then followed, and interrupted the controller 68 times in 0.2 s.

## Why a margin of 17 ms lapsed now and then

In 0.7.0 it lapsed at about one start of a sampler in a hundred, with no stall long enough to explain that. The sampler's test allowed two such starts.

We first guessed that the sampler had begun in the middle of a round, whose progress the rescuer took for health. Ignoring progress (`experiments/scheduling/first-look.patch`) left 5 lapses in 446 starts, against 4 in 500.
Our second guess, that the daemon had given up on the late round, was wrong too.

We then preloaded a library that noted each sleep, wake-up and change of priority in the agent. This lapse is typical. Its times are in ms from the controller's start.

| time | what happened |
|---|---|
| -12.4 | The last round that was answered |
| -10.3 | A round spun for 1.2 ms, and the daemon did not answer |
| -7.6 | The agent woke, and sent nothing. It then slept for 8.8 ms |
| 1.2 | The next round fell due, under the controller |
| 6.1 | The margin ran out |
| 12.4 | The rescuer lifted the round |

**Cause.** After one unanswered round, the agent took the daemon for dead until it next published its time, and looked for that only once a tick. But a daemon that lives publishes only once a tick too.
So a stall of 1.2 ms on the daemon's core left up to 13 ms with no exchange, and the rescue came on top of that.

**Fix.** The agent goes on asking until a whole tick has passed since the last answer. At the default rate that changes nothing, since the next round is further away.

| 400 starts of a controller, one run each, on a busy VM | lapses | of those, with under 3.5 ms of stalls | the longest gap of a start: median; p99 |
|---|---|---|---|
| 0.7.0 | 5 | 1 | 12.9; 17.2 ms |
| both changes | 2 | 0 | 12.1; 14.6 ms |

Another 200 starts with both changes had 2 lapses, each beside over 10 ms of stalls. These runs are too short to prove a rate of 0, so each cause has a test on scripted time.

**Tests.** `AgentMachine.AFastGuestMakesUpAMissedRoundWithoutWaitingForTheDaemonsTick`, and `RescuePolicy.*` in tests/agent/rescue_policy_test.cpp. `ARoundComesWithinAMarginOf8Ms` is expected to fail, and asserts the 14 ms.
In the sampler's test, any dropout that no stall explains is a failure again.

**In a crowd** longer margins lapse too. The tester of the fixes saw 42 ms lapse in 16 of 24 starts of a controller among 25 guests, and never with no other guests. 0.6.0 had 36 lapses there. That was not traced.
